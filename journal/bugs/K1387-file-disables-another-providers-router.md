# K1387: a file's invalid middleware disables another provider's router, and the change is confirmed

**Fixed in part.**

**Found by** a tester, on 10bfdb47. It is a part of [K838](K838-traefik-skips-a-confirmed-definition.md), so bde1430 has it too.

**How it showed.** A router of the HTTP provider named the middleware `office@file`. A put with a mistyped CIDR exited with 0, Traefik disabled that router, and a catch-all router served `/admin`.

**Cause.** `reload-traefik` read only the errors of the file provider's routers.

**Fix.** It also reads those of every router that names an object of the files, which includes a deleted one.
A reviewer found that invalid default TLS options disable a router that names no such object (K1445), and that a mere warning failed every confirmation. So such a router counts only if it is disabled, and then also for its TLS options.

Another reviewer found two errors that the pattern missed (K1471): a second definition of the default TLS options, and a file's service in another provider's failover. It now matches both.

**Cost.** Such a router fails the confirmations even if its error has another cause: [K1450](K1450-unrelated-router-fails-confirmations.md).

**What remains.** A router that reaches a file's middleware only through its own provider's chain does not name it. The same holds for a service's `middlewares`, an `errors` middleware and a weighted TCP service (K1474). The failed attempt at K1450 covered the chain. Of a reviewer's 50 cases, these four are wrongly confirmed.

**Test.** `test.TestFileThatDisablesAnotherProvidersRouterFailsTheConfirmation` and `test.TestSecondDefaultTLSOptionsFailTheConfirmation`. `test.TestFileThatDisablesAnotherProvidersChainFailsTheConfirmation` is expected to fail.
