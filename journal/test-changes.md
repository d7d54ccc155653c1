# Test changes that may have weakened a check

A model that had written none of these changes read each, restored the stricter form, and ran it on four cores of a busy machine. Nothing here ran with `-full`.

## Before release 0.2.0

| Commit | Change | Verdict |
|---|---|---|
| dc3ffa8 | The simulator wipes a retired disk during its check of recovery | Weakened: that check had allowed no operator, and the wipe hides [K34](bugs/K034-cold-start-waits-for-operator.md). The rest of the commit added faults and tightened two checks |
| 0cd659b | 10 seeds of the transport, not 20 | Weakened, without a reason given. Restored; 20 seeds pass in 1.6 s |
| 96414d2 | F1 accepts `writer_changed` in place of `storage_failed` | Weakened: every failover gives that code. Restored; see below |
| 96414d2 | Half as many reads; joiners complete after the restart of all nodes | The reads had been restored already. The new order is stricter for P2, since joiners stay incomplete through the fault and the restart |
| 27c48e9 | The security tests repeat a put that an election refused | Weakened: it would hide an election that a revocation or a renewal causes. Removed; six tests pass 10 of 10 runs each |
| 788ae57, 9c646c5 | Random faults for 10 s, not 15 s, and with `-full` for 1 minute, not 2 | Weakened. Both restored; the 15 s pass 4 of 4 runs |
| 788ae57 | With `-full`, 4,000 writers of 256 bytes, not 2,000 of 1 KiB | Kept. It has twice the writers and half the bytes, so neither is stricter |
| fed18a1 | Shorter packet drops, with pauses between them | Nothing to restore. The test covered second subscriptions over TCP, and was deleted with them |

F1's old assertion failed in 2 of 4 runs, with no promise broken. Only a first attempt is refused with `storage_failed`, half of the
checker's writes are marked as such, and the failed batch holds only a few. The test now fails the next writer's sync too, until such a write was
in the batch, and then makes the old assertion. The checker covers every one of those faults. It passed 6 of 6 runs, and 4 of 4 with eight failed syncs forced.

## In 6146573

The commit is a squash, so a test that is new in it could be read only in its final form. Changes that are not listed here were not reviewed in detail.

| Change | Verdict |
|---|---|
| The heap of an unread gateway range is sampled once the node is idle | Kept. The limit is still 16 MiB, for 64 MiB of values, and a baseline that varied by 33 MB could also have hidden a leak |
| The other tests of memory | `TestIdleGatewayWatchesHoldNoMemory` requires exactly 0 accounted bytes. `TestEveryRouteStaysWithinAMemoryCap` only logs the heap and limits the resident size, which is a real check only with `-full` |
| A lease's renewals use the test's context | Kept. The old context ended them before the test did |
| `TestExpiryStepsAreBounded` adds 1 ms to its TTLs | Kept. TTLs and the lease still end in one step, and no bound has changed |
| The store's concurrent test skips cursor 0 | Wider than its cause. It now skips only if the head has moved during the scan. The cause of the one failure remains a guess |
| The simulator's limit for recovery grows by 8 s for each move | Kept. A move waits for a reservation by design, and a stall still fails. With a flat 60 s, 10 of 2,666 schedules failed, and each of those also failed with the longer limit |
| The race run starts four tests at a time | Kept. No bound or workload has changed, and each test keeps its own goroutines |
| The race run skips two model tests of the store | Kept. They start no goroutine themselves, they run without the detector, and `TestConcurrentUseOnRealDisk` runs with it |
| `TestReplicaStopsOnMismatch` accepts an exit or a wait for `fleet rejoin` | Weakened: a diverged replica that kept running would pass. Each case now requires its own result |

## With the later fixes of K52, K54, K119 and K193

Two model testers who did not write these changes read them. They found the other changes as strict as before, or stricter.

| Change | Verdict |
|---|---|
| The simulator's leases must last for their TTL plus each outage, and no batch may leave one overdue | Stricter, except that a deadline is confirmed up to 200 ms later |
| The simulator lets the lease clock stall after a gap unless every voter worked | Looser than the fix needed, and now restored. One absent voter excused a stall although a quorum worked, and so did a slow sync on the writer. The check now compares with a majority, and a follower that has every shipped batch counts as working. The system passed unchanged, and each gap has a mutation. Seed 4192 showed that the majority must be that of the writer's latest membership, saved or not. Seed 4294975952 showed that a voter must not count once another process has reported under its name, and a direct comparison with the writer's classification showed the same for a voter that is catching up |
| The simulator accepts a repeated close of a request ID | Kept. Only the process that sent the ID may repeat it |
| K119's test has an archive that answers "expired" | The assertions are stricter, but no test runs the original fixture |
| The mutation that ignores a migration's conflict log names K217's test | Narrower. The history lookup may now hide that branch for absent keys |

`TestEveryRestoreKeepsVersionsAndRefusesOldCursors` failed once on an overloaded machine. Its expected export included the source's correct notice on standard error that it had had no batch for 1 s.
The comparison now omits that one line, and still covers every record. A model tester who did not write it found it as strict about the records.

## With the fixes of K21, K170, K177, K225 and K243

A model tester who did not write these changes read them. No limit, seed or workload was lowered, and the changes that are not listed are as strict as before, or stricter.

| Change | Verdict |
|---|---|
| `TestUnsavedChangeOfPolicyRefusesTheNextWrite` omits the revocation of the forwarding node | Its replacement covered only a write with a request ID. A test without one is restored |
| The history of two forced quorums clears the admission proof | As strict for a disk of an earlier release. It now also runs with the proof |
| The Compose test checks `--idle-if-retired` and the wait separately | Nothing checked that the command connects them. `TestReplacedMachinesThatBootAgainLoseNoWrite` now runs a retired voter with the flag |
| The simulator excuses a stall of the lease clock only without a working majority | Stricter overall, and kept. A voter that is catching up, has no batch of the epoch or was superseded does not count, because it cannot acknowledge. The two memberships that the check reads have the same number of slots |
| The mutation "resume without the watermark" names a new test | Slightly weaker: the new test checks only the admission |
| K177's test calls `CopyGaps` itself | Stricter, but it does not cover the start of the background copy |
| Two tests of streamed backups replace K21's expected failure | As strict. A source with neither spool is no longer tested |

## With the fixes of K10, K270 and K280

Model testers who did not write these changes read them, and found no test weakened.

| Change | Verdict |
|---|---|
| `TestArchiveStaysWithinItsSizeAndLeavesSpaceFree` expects `ErrNotArchived` instead of `ErrExpired` | The earlier expectation was K280. Three other checks still require `ErrExpired` |
| `TestFileLevelCopyOfADataDirectoryServesNoStaleStart` starts its members as a node does | The same assertions |
| `TestMigrationFollowsResumesAndKeepsOtherKeys` expects a compacted delete to stop the migration | The earlier expectation was K270. It asserts both the copied put and the stop |

## The simulator's record of echoes

Seed 410020518 stopped the lease clock 1.7 ms longer than the simulator allowed. A follower had taken the restarted writer for a duplicate for 300 ms, and kept echoing its previous process.
The writer rightly saw no quorum. The simulator counted each alternation of the two echoes as a new one, and so saw a working majority. It now counts only an echo of the writer's own process.
The first guess was a flag left over from the writer's previous epoch. The system is unchanged.
A model tester who did not write the change replayed the seed, and agreed. At its suggestion the check no longer requires that the follower's latest report has such an echo, which is stricter.

`TestBackupAndExportAreCurrentUnlessStaleIsAllowed` required that a backup moves to the restored cluster among its endpoints, which was K281. It now requires the refusal, and the same cursor with `--cluster-id`. That tester found it as strict.

## The simulator's catch-up source

A model reviewer who did not write K304's change replayed its seed, and accepted it. The bound is unchanged, and a ranking that puts an unreachable source first still costs time.
After the random faults end, the simulator no longer has a reachable best source that fails while the next is unreachable.

## Mutations that were no longer caught

A run of all 477 on daddcc4 left five uncaught. Each is caught now. No product code and no mutation's edit changed.

| Mutation | Why its test passed |
|---|---|
| Trim changes that are not archived durably | The archive finishes a file once the store has trimmed past its start, and the model test's seeds crashed only after that |
| Take every key for a copy after a compaction | By reading, K270's guard has a message that the test accepted too |
| Measure a bound on the wall clock | By reading, the 200 fleet seeds no longer step a clock just at a bound |
| Forget a divergence in a restart | The test often stopped the replica before it had written `confirmed-index`. It now waits for that file |
| Write to a directory that has replaced the data directory | By reading, K249's check of each sync returns the same error. The mutation names the guard's own test |

## The simulator's last timer

A model reviewer found the old check wrong ([K305](bugs/K305-simulator-waits-for-its-own-timer.md)), and its first replacement less strict: with all disks hung across the limit, 10 of 10 seeds passed.
It accepted the replacement on condition of two windows of 1 s, which it wrote, and three further test cases. A third model read that amendment and added the cases.

## Mutations that a second check hid

The check of an unfinished migration against etcd's history ([K270](bugs/K270-migration-follows-restored-etcd.md)) also detects what one older mutation lets through. That mutation now names a new test, in which etcd has compacted that history.

## Two repairs of test harnesses

A model that wrote neither reviewed and accepted both.

- The [handover test](flaky-tests.md#a-handover-under-the-race-detector) uses smaller log segments. Its load, timeouts and assertions are the same, and the stall that it no longer has by accident has a test in virtual time.
- The simulator's exemption follows the seed's delays ([K346](bugs/K346-simulator-leaves-no-time-for-its-write.md)). Writes must still succeed within the limit of 60 s, and again after the timer. It now applies to timers that end up to 600 ms earlier.

## Thirteen mutations that were not caught
The first full run after format version 4, on 8b812ca, caught 692 of 705.

| Mutations | Why they survived | Change |
|---|---|---|
| Three on replacing the grants | Their tests had moved to format version 4, and the rules are those of version 3 | The released assertions run again in version 3. They found [K673](bugs/K673-permissions-unchanged-in-format-version-3.md) |
| Acknowledgements of any epoch; a watermark without a matching log; a vote without syncing batches; a handover that the quorum cannot afford | A second rule now prevents the same fault: the comparison of hashes, the second comparison of logs, or the check of the successor | Each removes both rules |
| Refusing a shipped write | A refusal now waits for the next epoch, so the simulator sees no wrong outcome | It names the test of consensus that checks the aborted batches |
| A fenced node confirms an administrator's revocation | The test's replica now leaves the roster when it stops, so it was never fenced | The test cuts the replica off |
| A voter's key copies a fenced replica | The mutated code panicked, and the runner needs a failed test | It removes the whole condition |
| Keeping the TTL of an overwritten key | The migration no longer has a condition on each key, so its special case was dead code | The case is deleted, and the mutation keeps the TTL explicitly |
| Removing a member that can serve stale | The simulator has no such members any more | It names the roster's test |
| Encoding every write on arrival | The assertion failed under a lock, so the test hung instead of failing | It asserts after the lock |
