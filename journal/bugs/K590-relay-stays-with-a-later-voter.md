# K590: above 15 MB/s a relay could stay with a later voter for good

**Found by** reading the ranking, after a run of `main-random` in which one replica's median was 79 ms over its floor, and the joiner's 8.
That run was not traced. The 70 ms are what a relay in us-west or eu-west loses by following the other of those regions. A later run logged such a move as its load began.

**Cause.** At a high rate a relay moves only for a gain of 100 ms, or back to the voter that it has followed for most of the last 30 s.
A longer fault, or an import in a young cluster, made a later voter the usual one. Nothing then ended that state while the rate stayed high.

**Fix.** A relay returns to a voter of its own region without that bias. Any other gain counts once it has lasted for a random time of 5 to 15 s, so relays move one at a time.
The [oscillation that the bias prevents](../wire-bytes.md) needs saturated voters on separate machines, and was not measured again.

**Test.** `tree.TestLongFaultAtAHighRateDoesNotLeaveARelayWithALaterVoter`.
