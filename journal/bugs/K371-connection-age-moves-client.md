# K371: `--max-connection-age` moves a client to its fallback endpoint

**Found by** a model tester who repeated public bug reports of similar systems.

**How it showed.** A watch moved from its replica to a voter and stayed there. With one endpoint it was marked stale at each age.

**Cause.** The client took a GOAWAY for a failure of the endpoint.

**Fix.** After a GOAWAY whose streams still run, the client connects to the same endpoint first. A watch gets a notice only if that takes longer than its usual timeout.

**Test.** `client.TestMaxConnectionAgeNeitherMovesAClientNorMarksItsWatchStale`.
