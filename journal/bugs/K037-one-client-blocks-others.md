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
That leaves the rule for slow syncs, although the data was on tmpfs. A sync's measured duration includes its wait for that lock, which is the next thing to try.

**Test.** `voter/sequencer.TestLargeDeleteIsAppliedInBoundedSteps` is expected to fail. It shows the suspected cause, not the handover: one call of `Store.Apply`
deletes all 65,536 keys of a range, and every later batch waits for that call.
