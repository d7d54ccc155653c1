# K520: the Go client restarts a confirmation on a node of the previous release

**Found by** a model that read the client's silence timeout. A second one reproduced it.

**Symptom.** During a rolling upgrade, `WaitFleet` is cancelled and sent again after 4, 12 and 28 s. Each new wait counts a silent
member's `max-staleness` from its own start, so a wait that would have succeeded can reach its deadline.

**Cause.** The client repeats a unary call that gets no heartbeat for 4 s, because an HTTP/2 load balancer may have routed it to a
paused node. A node of the previous release sends no heartbeats.

**Fix.** A silent `WaitFleet` keeps running beside its repeats, and the first result counts. The client needs no knowledge of the node's release.
Other calls are still cancelled, since two large responses would share a slow link.

**Test.** `client.TestLongWaitOnANodeWithoutHeartbeatsContinues`.
