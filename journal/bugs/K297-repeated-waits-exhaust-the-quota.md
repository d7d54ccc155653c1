# K297: the Go client's repeats of `WaitFleet` fill its own quota of waiting reads

**Found by** an independent model tester of the clients. The fix of K257 caused it.

**How it showed.** One replica was paused under a `max-staleness` of 30 s, and one client had 4,000 waits pending. After 10 s it held the node's limit of 10,000, and 100 further waits failed.

**Cause.** A wait without an answer is repeated after 4, 8 and 16 s, and the earlier calls continue. Such silence is normal for a wait.

**Fix.** A client runs at most 500 repeats of waits at once. A repeat that has run for 4 s passes its slot to one that is queued, so repeats that reached a paused backend cannot hold every slot.

**Rejected.** Cancelling a call's earlier repeat would restart its wait for a fence, also in a client with one wait. Skipping a repeat at the limit would leave a call on a paused backend.

**Cost.** With more than 500 repeats, a wait on a paused backend of an HTTP/2 load balancer leaves it later.

**Limit.** Repeats still take up to 500 of the client's quota. Those of unary reads and of `PlanRevert` have no such limit. The tester saw a plan of 5 MB take up to twice as long
over a link of 4 to 8 Mbit/s, in single runs, because its repeats fetch the same pages. K257 accepted that cost.

**Test.** `client.TestRepeatsOfWaitFleetAreLimited`. With real processes the client held 4,500 waiting reads, and no wait failed.
