# K37: one client blocks others, or causes an election

**Found by** a model's stress tests of release 0.2.0.

**Cause and fix.** See [call accounting](../call-accounting.md) and [the TTL clock](../ttl-clock.md#keep-alives) for what commit 6146573 changed, and its costs.

| Case | Real processes, one run each | Test |
|---|---|---|
| Idle gateway watches | Both scripts pass | `serving/server.TestIdleGatewayWatchesHoldNoMemory` |
| 10,000 overlapping range watches | Passes: another watch is delayed by 47 ms | Only the benchmark's case `overlapping-watches` |
| Keep-alives of a large lease | Passes | `serving/service.TestKeepAliveChecksTheKeysOfALargeLeaseOnceForEachPolicy` |
| Cancelled scans | Both scripts pass | `serving/service.TestScanEndsWithItsCaller`, `voter/sequencer.TestAbandonedWritesAreNotScanned` |
| Eight concurrent deletes of 200,000 keys | **Fails** | `voter/sequencer.TestLargeDeleteWaitsUntilThePreviousOneIsApplied` covers only their pacing |

**Open.** During those deletes the writer still hands over, because its "disk or CPU is slow". With five voters on three cores at 10,000 writes/s, that happened in three of four rounds, in both of two runs.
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

Ordering one such delete takes 33 to 43 ms of processor time, in `executeDelete` and `Builder.AppendEntry`. A fix must split that step across cycles while no other write is ordered, or send reports without the voter's lock. Neither was tried.

**Test.** `voter/sequencer.TestLargeDeleteIsAppliedInBoundedSteps` is expected to fail. It shows an unbounded step, not the handover: one call of `Store.Apply`
deletes all 65,536 keys of a range, and every later batch waits for that call.
