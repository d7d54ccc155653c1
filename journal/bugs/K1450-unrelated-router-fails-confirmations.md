# K1450: another provider's own error fails every confirmation

**Open.**

**Found by** a reviewer of the fixes of [K1387 and K1445](K1387-file-disables-another-providers-router.md), which caused it. No release has it.

**How it shows.** An entry point had the default middleware `office@file`, and a router of the HTTP provider named a missing middleware of its own. Every valid put exited with 6.
A router with invalid TLS options of its own provider had the same effect.

**Cause.** `reload-traefik` counted a disabled router with `@file` in any field, and Traefik copies an entry point's middlewares into every router. It also counted any error in TLS options.

**Failed attempt.** Commit f70dfb9a counted another provider's router only if its error named an object of the files, or if its invalid TLS options were the default or a file's.
The error of an invalid middleware does not name it, so the command also listed the disabled middlewares and services. A reviewer found three bugs in that:

| Bug | What happened |
|---|---|
| K1470 | Invalid default TLS options disabled a TCP router, and the put was confirmed |
| K1472 | So did a weighted TCP or UDP service that named a missing service |
| K1473 | The temporary route to the API now gave every middleware with its credentials. Its path was in the arguments of `curl`, and in an access log with `addInternals` |

A patch of five lines passed all 49 of the reviewer's cases, but left the path in that log and in the marker's file. The attempt was undone, because this bug only fails confirmations that should succeed.

**Rejected.** Excluding known error messages leaves a provider's own invalid middleware, whose message equals that of a file's.

**Test.** `test.TestAnotherProvidersOwnErrorInTraefikDoesNotFailTheConfirmation` is expected to fail.
