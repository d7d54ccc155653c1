# K359: `no leader` can take 3 s after a replica's outbound traffic stops

**Found by** a run of K136's case. In one of eight trials the stale notice took 1.30 s as usual, but etcd's `no leader` took 3.02 s instead of 1.85.

**Cause,** by reading; the times match it. A replica measures its lag against the primary upstream, or against another while only that is live. A return to the primary's older report
makes it stale slightly before its newest proof expires. The tracker then dated the outage from the last batch, not from that proof.

**Fix.** An outage for lack of answers always counts from the last proof. That has no known cost.

**Test.** `liveness.TestReturnToAnOlderReportDoesNotShortenTheOutage`. K136's case then passed its eight trials, within 1.87 s.

**Remainder.** An independent model tester cut the outbound traffic of a replica's upstream voter too. The replica then adopts that voter's staleness, but not its date, and `no leader` takes 2.85 s (3 of 3), or 2.2 s if the kernel drops the packets.

**Second fix.** An outage that an upstream reports counts from 200 ms after the replica's own safe time, so `no leader` follows within 1.95 s of that.
The test is `liveness.TestOutageOfAnUpstreamCountsFromItsLastProof`. The tester's case with real processes was not repeated.
