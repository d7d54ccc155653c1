# K257: behind an HTTP/2 load balancer, `WaitFleet` and `PlanRevert` hang on a paused node

**Found by** an independent model tester of the clients. This is the rest of K205.

**How it showed.** With one of three replicas paused, 12 of 36 calls of `WaitFleet`, `TransactAndWaitFleet` and `PlanRevert` waited for their deadline of 40 s.

**Cause.** Only these calls were not repeated after 4 s without an answer. The session's probes reached healthy nodes.

**Fix.** They use `hedgeRead` too. A repeat that reaches a partitioned node does not end the first call early, because a node that cannot confirm says so only at its timeout.

**Cost.** A confirmation that takes 10 s, as when a member expires, makes three calls. Each counts toward the node's limit of waiting reads. A plan that takes over 4 s is computed again.

**Test.** `client.TestWaitFleetAndPlanRevertLeaveAPausedNodeBehindAnHTTP2Proxy`. With real processes behind Traefik, no call failed.
