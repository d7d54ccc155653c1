# K365: a caching proxy answers a linearizable read with a revoked rule

**Found by** a model tester who put the HTTP API behind ordinary proxies.

**How it showed.** Responses had no `Cache-Control`, so a proxy could answer a later read from its cache.

**Cause.** Only the status page set that header.

**Fix.** The handler in front of every HTTP route sets `no-store`, so no new route can omit it.

**Test.** `node.TestNoHTTPResponseMayBeCached`.
