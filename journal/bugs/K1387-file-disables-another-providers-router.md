# K1387: a file's invalid middleware disables another provider's router, and the change is confirmed

**Found by** a tester, on 10bfdb47. It is a part of [K838](K838-traefik-skips-a-confirmed-definition.md), so bde1430 has it too.

**How it showed.** A router of the HTTP provider named the middleware `office@file`. A put with a mistyped CIDR exited with 0, Traefik disabled that router, and a catch-all router served `/admin`.

**Cause.** `reload-traefik` read only the errors of the file provider's routers.

**Fix.** It also reads those of every router that names an object of the files, which includes a deleted one.
A reviewer found that invalid default TLS options disable a router that names no such object (K1445), and that a mere warning failed every confirmation. So such a router counts only if it is disabled, and then also for its TLS options.

**Cost.** Such a router failed the confirmations even if its error had another cause, until [K1450](K1450-unrelated-router-fails-confirmations.md).

**Test.** `test.TestFileThatDisablesAnotherProvidersRouterFailsTheConfirmation`.
