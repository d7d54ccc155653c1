# K37: one client blocks others, or causes an election

**Found by** a model's stress tests of release 0.2.0.

**Cause and fix.** See [call accounting](../call-accounting.md) and [the TTL clock](../ttl-clock.md#keep-alives) for what commit 6146573 changed, and its costs.

| Case | Real processes, one run each | Test |
|---|---|---|
| Idle gateway watches | Both scripts pass | `serving/server.TestIdleGatewayWatchesHoldNoMemory` |
| 10,000 overlapping range watches | Passes: another watch is delayed by 47 ms | Only the benchmark's case `overlapping-watches` |
| Keep-alives of a large lease | Passes | `serving/service.TestKeepAliveChecksTheKeysOfALargeLeaseOnceForEachPolicy` |
| Cancelled scans | Both scripts pass | `serving/service.TestScanEndsWithItsCaller`, `voter/sequencer.TestAbandonedWritesAreNotScanned` |
| Eight concurrent deletes of 200,000 keys | Failed, until the fix below | `voter/sequencer.TestLargeDeleteWaitsUntilThePreviousOneIsApplied` covers only their pacing |

**What was left.** During those deletes the writer still handed over, because its "disk or CPU is slow". With five voters on three cores at 10,000 writes/s, that happened in three of four rounds, in both of two runs.
With three voters on one core each at 2,000 writes/s, it happened in one of four. Every delete succeeded. Other work shared the machine and its disk, and no run left out the deletes,
so the cause is not established.

**A failed attempt.** A build that logs long cycles showed that the writer spends 85 to 200 ms in one cycle about once for each delete, holding the voter's lock. Three late cycles
in a row count as a lack of CPU, so the attempt exempted cycles that build a batch of over 2 MiB. With five voters on four cores of a busy machine, the writer changed in one of four rounds
without it, and in one of five with it, that time by an election. It was dropped: the log of the first run has no three late cycles within 200 ms of each other before its handover.
That leaves the rule for slow syncs, although the data was on tmpfs. A sync's measured duration includes its wait for that lock.

**A second failed attempt.** A build subtracted each cycle of over 20 ms from the duration of the outstanding sync, and named the rule behind each handover. Five voters shared four cores of a machine with a load average of about 70.

| Build | Rounds | With a handover for slowness | With an election |
|---|---|---|---|
| Without the subtraction | 8 | 2 | 1 |
| With it | 10 | 0 | 3 |

The first handover of both rounds had only one late cycle, which points to the rule for slow syncs. The one whose log was read followed a cycle of 175 ms. But the writer changed about as often, and the attempt was dropped.
Two of the elections came during a cycle of about 320 ms, in which the writer sends no report; its neighbor gives up after 250 ms. An election also refuses the pending deletes, which a planned handover does not.
One election followed no cycle of over 50 ms, so the machine's load explains some.

Ordering one such delete takes 33 to 43 ms of processor time, in `executeDelete` and `Builder.AppendEntry`.

**The cause of the elections.** Both attempts assumed that the long cycle silences the writer. But its links already repeated the last report without the lock, from a goroutine that slept.
A build that logged the gaps between reports, the overshoot of a sleep of 10 ms, and each garbage collection showed that this goroutine stalled too. A sleep took 208 ms during a collection that marked for 381 ms,
and the followers had no report for 165 ms during another. The scans of the deletes make those collections long. We infer that the timer belonged to a processor that was marking, while no other was idle to take it.

**Fix.** The event loop's timer, which is the kernel's, repeats the report. It already did so after a datagram, so the goroutine is gone. The first repeat follows after 60 ms instead of up to 100.
In the same build the writer then had cycles of up to 289 ms and sleeps of 146 ms, and no follower logged a gap of over 150 ms in the last two rounds, whose logs were read.

**Result.** Three alternating runs had three rounds each, with five voters on four cores at 5,000 writes/s. Before, 2 of 9 rounds had an election, which refused the deletes and 2,000 other writes. After, none had a change of the writer.
So few rounds do not prove it. The deletes took 6.1 to 9.0 s against 5.2 to 7.3 s, and the slowest other write 1.1 to 2.1 s against 0.9 to 1.4 s. The builds also differed by other fixes, and that slowdown was not traced.

**What remains.** A writer that is short of CPU time still hands over, as it is meant to. That refuses no write, and it happened while the keys were being imported.
Later writes still wait while each node applies a delete, as [the manual](../../docs/fairness.md#bulk-writes) says.
That is this bug's title, so a reviewer restored `sequencer.TestLargeDeleteIsAppliedInBoundedSteps`, which is expected to fail, and the known issue. Nobody has tried to apply a delete in steps.

**Test.** `voter.TestReportIsRepeatedWhileTheTimersOfTheRuntimeAreStalled` opens a link in a `synctest` bubble whose time stands still. Without the fix it gets no repeat.
It does not show that a garbage collection spares the event loop. Only the scenario `K37` of `experiments/overload` does.
