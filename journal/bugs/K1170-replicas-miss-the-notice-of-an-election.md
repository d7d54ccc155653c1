# K1170: replicas miss the voters' stale notice in a slow election

**Found by** CI. In one run of `test.TestPausedWriterGetsNothingAccepted`, the watches of two replicas got their notice after 2.04 to 2.10 s. The other nine nodes were in time.

**Cause.** A voter was stale only from its timeout until the election began, often for less than 50 ms. It was then live again on the old writer's last proof.
A relay is live while any voter is, and the paused writer's last report counts for 650 ms. So most replicas missed that period, and heard only from the new writer's first batch.
If the election was slow, their notice came from the timeout of 1 s, which the old writer's last batches restart when they are saved. By reading, the limit of that path is 1.7 s.

For the run in CI this is an inference, because it kept no logs of the nodes. It had a real failover, and a command of the fault layer took 120 ms instead of 15, as it does on starved cores.
No run here reached 2 s in a real failover. The slowest took 1.6 s, so a stall of the processes must have added to it.

**Fix.** A voter that enters an epoch after it has lost its writer stays stale until it has applied a batch of that epoch.
That includes a voter that hears the candidate before its own timeout, if the writer has been silent for 200 ms and has announced no planned handover.

| Time from the pause to the notice, on 4 cores | Runs | Voters: median, slowest | Replicas: median, slowest |
|---|---|---|---|
| One cluster, before | 8 | 0.29, 0.30 s | 0.54, 0.63 s |
| After | 5 | 0.29, 0.31 s | 0.55, 0.66 s |
| Syncs take 250 or 400 ms from the pause on, before | 6 | 0.30, 1.06 s | 1.08, 1.17 s |
| After | 6 | 0.29, 0.30 s | 0.60, 0.74 s |
| Four clusters and 12 busy loops, before | 10 | Slowest 0.68 s | 0.8, 1.60 s |
| After | 16 | Slowest 1.15 s | 0.8, 1.33 s |

The starved runs differ too much to show a gain. The test's own process is starved in them too.

**Cost.** Reads are marked stale for the whole election, about 250 ms, instead of for a part of it. A planned handover still marks none,
unless a voter gets no message of the old writer for 200 ms, the announcement included.

**Not chosen.** A lower limit on the age of a proof, which would mark deep trees stale, and decides no notice of a failover.

**Tests.** `consensus.TestVotersStayStaleUntilASlowElectionSavesABatch` fails without the fix. `TestLateAnnouncementOfAHandoverMakesNoVoterStale` covers the other side.
Two more starved runs failed for [a fault of the test](../flaky-tests.md#a-paused-writer-that-caused-no-outage).
