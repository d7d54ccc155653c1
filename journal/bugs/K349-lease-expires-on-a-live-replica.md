# K349: renewed leases expire on a live replica that cannot reach the writer

**Found by** an independent model tester of the clients.

**How it showed.** Stock etcd clients had a replica and a voter as endpoints. Only the link from that replica to the writer was cut. In 3 of 3 runs, 6 to 8 of 12 leases of 10 s expired.

**Cause.** The replica stayed live through another voter, and held each renewal for 15 s without an error. clientv3 changes its endpoint only after one.

**Fix.** A keep-alive stream ends with `Unavailable` once its oldest renewal has waited for a fifth of the shortest TTL on that stream, and at least 2 s, on a node that was live throughout and got no other result.

**Failed attempts.** Applying the forwarder's timeout of 3 s to a resent renewal lost 7 leases in one of two runs: by reading, the connection's failure takes another 2 s to show.
A third of the TTL lost one or two leases in two of four runs, probably because the client's next stream can reach the same node.
The oldest renewal's own TTL let a lease of 60 s hold up one of 10 s, as an independent model tester showed in 3 of 3 runs.
It also showed that without the condition on other results, a saturated link ended all six sessions of a replica. No release has that.

**Cost.** A live node with no other writes, on which every renewal takes longer than that, may answer none, although each is saved. Its clients then give up their leases.

**Limit.** Below about 10 s, a TTL can end before the client has reached another node. Each change of the node's liveness restarts the wait.

**Test.** `etcd.TestLiveNodeFailsARenewalThatWaitsForAFifthOfItsTTL` and `TestNodeThatGetsOtherResultsKeepsWaitingForARenewal`. The tester's case kept all 12 leases in 5 of 5 runs.
So does the case with longer leases. On the saturated link, four runs lost none. A fifth lost four, with puts of up to 7 s, which is over half the TTL.

**Remainder.** A third model tester showed the same on a stale node, which holds a sent renewal for up to 15 s: without require-leader if it is isolated (3 of 3 runs), and with it while only its outbound traffic is lost (4 of 6 runs with injected faults, and 0 of 2 with packets that the kernel drops). On the cut link it lost none of 412 sessions.

**Second fix.** The deadline applies on a stale node too. Slow disks look the same only at first: their result arrives late, and a cut-off node gets none.
So the timeout is at least twice the latency of the last saved renewal, which is measured even after its stream has ended. When disks become slow, a client loses one attempt.
`etcd.TestStaleNodeFailsARenewalUnlessTheLastOneWasAsSlow` has a mutation. It replaces `TestStaleNodeKeepsWaitingForARenewal`, and `forward.TestSentRenewalFailsSoonWithoutAConnection`, which expected the first failed attempt.
The testers' cases with real processes were not repeated.
