# K255: behind an HTTP/2 load balancer, a Go watch ends at its second refusal by another cluster

**Found by** an independent model tester of the clients. This is the rest of K203.

**How it showed.** One of five backends belonged to another cluster, and the others restarted in turn. 9 of 40 watches ended with `ErrClusterChanged`, under 0.1 s after their last update.

**Cause.** A call accepts such refusals for 5 s from the first. A watch is one call for its whole life, so a refusal long ago had started that time.

**Fix.** The 5 s start again if the previous refusal is more than 2 s old. This also covers a read that waited for a session between two refusals.

**Cost.** If each refusal takes over 2 s, a call repeats until its context or its session ends.

**Test.** `client.TestWatchOutlastsSeparateRefusalsByAnotherCluster`. With real processes behind Traefik, none of 40 watches ended.
