# K1450: another provider's own error fails every confirmation

**Found by** a reviewer of the fixes of [K1387 and K1445](K1387-file-disables-another-providers-router.md), which caused it. No release has it.

**How it showed.** An entry point had the default middleware `office@file`, and a router of the HTTP provider named a missing middleware of its own. Every valid put exited with 6.
A router with invalid TLS options of its own provider had the same effect.

**Cause.** `reload-traefik` counted a disabled router with `@file` in any field, and Traefik copies an entry point's middlewares into every router. It also counted any error in TLS options.

**Fix.** Another provider's router counts only if its error names an object of the files, or if its invalid TLS options are the default or a file's.
The error of an invalid middleware does not name it. So if any router is disabled, the command also lists the disabled middlewares and services, and fails for those of the files.

**Rejected.** Excluding known error messages leaves a provider's own invalid middleware, whose message equals that of a file's.

**Cost.** Five more requests for a reload while a router is disabled. The API's temporary route now covers middlewares and services, so its path has a random part that no router's name shows.

**Limit.** Invalid default TLS options fail the confirmations even if another provider defines them.

**Test.** `test.TestAnotherProvidersOwnErrorInTraefikDoesNotFailTheConfirmation`.
