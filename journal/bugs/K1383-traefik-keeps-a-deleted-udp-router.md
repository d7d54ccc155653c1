# K1383: Traefik keeps forwarding for a deleted UDP router

**Found by** a tester, on 10bfdb47. By reading, bde1430 has it too.

**How it showed.** 10 s after the confirmed deletion of an entry point's only UDP router, a new client still reached the backend. Neither Traefik's log nor its API showed that.

**Cause.** Traefik keeps the handler of a UDP entry point for which the new configuration has no router.

**Fix.** While the files have a `udp` section, for one load afterwards, and at the first load in an output directory, `reload-traefik` adds a router without servers to every UDP entry point. Of an entry point's routers Traefik uses the one with the greatest name, and this one's starts with `!`.

**Rejected.** Failing the confirmations until Traefik restarts. That needs state about Traefik's process, and leaves the revocation unenforced.

**Cost.** At each such load, Traefik warns of two routers on an entry point, or logs an error if it has no UDP entry point. It also logs each client of an entry point without a router.
The order of the names is not documented by Traefik, so the test checks it.

**Tests.** `test.TestTraefikStopsForwardingAfterTheDeletionOfAUDPRouter` and `TestTraefikWithoutAUDPEntryPointConfirmsAUDPService`. The tester's case passes.
