# K256: behind an HTTP/2 load balancer, a stream of gets stays on a partitioned node

**Found by** an independent model tester of the clients. This is the rest of K205.

**How it showed.** One of three replicas was partitioned while others wrote. Three of twelve clients still lost a third of their gets after 40 s.

**Cause.** The client's cursor passed that node's, so the node failed every batch. A failed batch has no header, which the client took for a live one. Each get became a unary call, and a third of those waited on the same node.

**Fix.** A failed batch counts like a stale header, so a stream that has had no live answer for 2 s is reopened. This needs no change in the node, and also covers one that is fenced or of another cluster.

**Cost.** A client whose every get is refused reopens its stream every 2 s.

**Test.** `client.TestGetStreamLeavesANodeThatFailsEveryBatchBehindAnHTTP2Proxy`. With real processes behind Traefik, no get failed from 10 s after the partition.
