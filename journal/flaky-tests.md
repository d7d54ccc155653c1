# Flaky tests

## Problem

A CI run failed because a stopped local cluster started again and found a saved port taken. A test that fails once in
50 runs is either a wrong test or a rare fault of the product, and only its cause tells which. So the suite ran in a loop,
and single packages ran repeatedly on 14 cores at load averages of 40 to 195.

## Ports

A node keeps its address while its cluster is stopped, and no socket holds the port then. New clusters searched from a
point that moved with the time of day, by 50 ports a second. Clusters that start together use 22 ports each and push each
other ahead of that point, so a later cluster could walk over a stopped one.

| Option | Result |
|---|---|
| A random starting point | About 0.2% for each pair of clusters. Rarer, not fixed |
| New ports for a node whose own are taken | Breaks the promise that a node keeps its address |
| An address in 127/8 for each cluster | The least code, and no state. But `localhost`, forwarded ports and `no_proxy=127.0.0.1` would no longer reach a node |
| **A registry of cluster directories** | Chosen. One symbolic link for each cluster; a new node skips the addresses in their layouts. It cleans itself |

The registry does not cover other users or other programs. `dev` then names the address and stops.

Test helpers, and the etcd and NATS drivers, found a port by closing a listener, after which the kernel could give it
to anyone. They now hold a bound socket that does not listen (`internal/dev/loopback`), beside which a Go server can still bind.

## What the loop found

| Failure | Rate | Cause | Fix |
|---|---|---|---|
| A handover was refused with "voter c is admitted" | 2 of 62 | Product. The successor had not yet acknowledged a batch of the new epoch | The error names that cause, and the caller retries |
| A copy finished before the journal was trimmed | 1 of 7 | Product. Eight workers each stored a response and only then waited for the rate limit: 26 MB in 0.54 s at 5 MB/s. The first guess, that the voter had not yet applied the keys, was wrong | The wait comes before the values are stored |
| Stale notices after 2.0 to 4.1 s, and once a timeout during a handover | 4 of 18 runs of the suite, all at load averages near 100 or more; two of them with `-race` | Probably CPU starvation, which is not proved. Injecting the fault alone took up to 1.4 s. With less load the notices take at most 1.2 s, and the same tests pass with `-race` on 18 idle cores | The bound stays, and [K1170](bugs/K1170-replicas-miss-the-notice-of-an-election.md) later widened the margin. The tests log how long a fault took to inject |
| A relay never subscribed twice after packet loss | 2 of about 7 | Test. Its packet drops followed each other so closely that they formed a partition | Connections recover between two drops; 115 of 115 runs pass |
| An embedded replica that discarded its data could not lock its own directory again | Once | Product. `flock` belongs to the open file, which a child process shares between its fork and its exec, and other tests were starting processes. Any service that embeds a replica and runs commands could see it | The lock is released before the file is closed; the same for the resume file |
| Probes of 1 s timed out in the replica's tests, under the race detector | 2 to 6 of 29 tests in each run, at a load average near 100 | Test set-up. 29 clusters ran at once in one process, at five times the CPU cost of a run without the detector | The race run starts four at a time, with every bound unchanged; 87 of 87 pass at a load average of 170 |
| `fleet remove` found no live voter | Once, under load | Product. Unlike the other admin commands it did not outlast an election | It repeats for 5 s |
| The store's concurrent test failed | Once in over 1,000 runs; the output was lost | Probably the test: it compared a scan at cursor 0 with the empty state, but 0 selects the moving head | It skips that cursor |
| Voters "reported corruption on an intact disk" | 2 of 71 tests with `-full` | Product. After a power loss the archive can be ahead of the store, and removing that file logged the warning for a corrupt one | A separate message |
| A relay's old subscription ended at once | 1 of 120 under `-race` and load | Test. It took the relay's first upstream, which lasts a few milliseconds, for its choice. Delaying the relay's start did not help | It waits until the relay subscribes to the faster voter; 300 of 300 pass |
| A failover ended a require-leader watch on a voter | Once, at a load average of about 100 | Probably CPU starvation, which stretched the failover past 1.75 s; the logs were not kept | None. It passed in the next run, on cores of its own |
| A renewed lease was lost, with `-full` | Always | Test. The context of the renewals ended after 60 s, just before the test did | It uses the test's context |
| An unread range of the gateway held 18.6 MB, for a limit of 16 MiB | Once in three runs of the race suite | Test. The baseline was sampled while the store still flushed, and varied by 33 MB | Both samples wait for an idle node; 28 runs lie within 5 MB |

The checker's values were all random, so no test with real processes stored a compressed value. A third are now compressible.

## A run with `-full`

Each test ran alone on 5d4468e, on 8 or 14 cores of a busy machine, where the flag asks for 16. 69 passed, the soak was skipped, and four failed.

| Test | Cause |
|---|---|
| `TestFirstReleaseIsRefusedByNameAndUpgradesAfterAFullStop` | [K320](bugs/K320-retry-refused-during-the-first-upgrade.md) |
| `TestEveryRouteStaysWithinAMemoryCap` | [K335](bugs/K335-keep-alive-retains-request.md). Without `-cgroup` the node knows no limit, so its combined loads still reach 2,538 MiB |
| `TestOverloadIsRefusedWithinAMemoryCap` | The replica exited at 1,883 MB, perhaps through [K325](bugs/K325-stale-gc-percent.md). Eight more runs had no exit, and failed because they offered at most 174,000 of 180,000 writes/s |
| `TestStalenessBoundFencesOnlyMembersThatHaveAdoptedIt` | A slow replay, below |

## Under a load average above 200

A run of `.ci/run` on d4116c9, beside other clusters, failed five tests of `./test` and once `TestUpgradeFromFormatVersion1ForgetsNoReplica`. The causes were not established.
The guesses are the 5 s limit on a connection's first request, and a port that another cluster had taken. The next run, with less load, passed.

## A joiner's watch with `-full`

`TestStalenessBoundFencesOnlyMembersThatHaveAdoptedIt -full` failed on 8 cores of a busy machine: 60 s after the workload ended, a watch was at cursor 397,624 of 481,714, and not stale.
Its node had joined an isolated region from a snapshot. The checker watches from the start of the run, so once the region reconnected, that node had to replay the whole run from a voter's archive.

A page holds about 3,640 cursors of this workload. Over a round trip of 190 ms it takes 0.32 s, which is the [documented rate](../docs/history.md#resume-a-watch-from-the-archive), and 0.4 to 1.1 s while the CPUs are busy.
Three runs on four cores traced the watch:

| Run | Replay | Result |
|---|---|---|
| The test's own workload | 180,053 cursors in 16 s | Passed |
| More writes before the second isolation | 604,998 cursors in 59 s, of which 16 s came before the workload ended | Passed |
| The same, with ten busy loops after the last fault | 539,606 of 567,462 cursors in 59 s. It advanced until the deadline, with at most 1.3 s between pages | The same failure |

So the watch is slow, not stuck. For the original run that is an inference, because it has no trace. It needed 132 pages and received 109, and a wait of 1 s for its last page would have marked the watch stale.

Nothing was changed, and the test can fail again. At that rate, 60 s suffice for about 680,000 cursors, so a machine that saves more can fail with idle CPUs too.
A later start of the watch, or a deadline that moves with its progress, would weaken the check. A faster replay would remove the failure: the node asks for one page at a time, and chose a voter at 190 ms although another was at 120 ms.
It is not a known issue, because the replay meets its documented rate.

## One package at a time

`go test -p 1 ./...` changes no bound, workload or seed. It only keeps 40 packages, some of which use every core, from
running beside the tests that check the 2 s bound of I9. The late stale notices show what starvation does to those.

## A handover under the race detector

`TestHandoverThroughAnyVoterRefusesNoWrite` failed in a run of `.ci/run` on cc464d9, with `b became the writer, not c`. No voter logged anything for 1.15 s after the previous handover, epoch 5 had no writer, and b won epoch 6.

**Cause.** The test's disks. A log segment grows from 1 to 4 MiB after about 256 writes, which all three voters reach together, near the last handover. A real file is sparse, but
`faultfs.Memory` allocates 12 MiB for it. Under the race detector that stalled all three disks for 0.7 s in an undisturbed run. If no vote is durable within 600 ms, the successor's election
times out, and the slots take turns: after epoch 5, b is first. The product behaves [as documented](../docs/replication.md#handover), and its error is true.

For the original run this is an inference, because it has no trace of the disks. There each voter took 0.31 s to start, which allocates a third as much. The usual time is 0.06 s.

| Forced at the last handover, under the race detector | Result |
|---|---|
| SIGSTOP of the process for 1.1 s | c wins, 8 of 8. A pause adds only 100 ms to the timeouts |
| c's disk stalls for 0.8 s | c wins, 8 of 8 |
| c's core blocks for 1.2 s, so it misses the announcement and the timeout of 1 s | a wins epoch 5, 8 of 8 |
| c's core blocks for 1.1 s once it stands | b wins epoch 6, 7 of 8. The original log does not exclude this, but no cause of such a block is known |
| All disks stall for 0.8 s at the vote | b wins epoch 6, 7 of 8 |
| The handover begins near the growth | c wins, 60 of 60 |
| The same, and each MiB that `faultfs` allocates takes 60 ms more, as those start times imply | b wins epoch 6 in 7 of 100, and 4 more refuse writes |
| The same, with segments of 64 KiB | c wins epoch 5 and no write is refused, 100 of 100 |

By reading, a lost report is repeated within 50 ms, and a handover from a to a only pins the writer.

**Fix.** The test uses segments of 64 KiB. Its load, handovers, assertions and timeouts are unchanged. Any other stall of 600 ms in an election can still fail it.
`voter/consensus.TestHandoverStaysPlannedIfStalledVotesOutlastTheElection` covers the stall in virtual time.

In 3 of the 22 forced stalls that b won, its epoch was unplanned and writes were refused, as in any failover. By reading, b had seen c's epoch before a's announcement, which it then ignores.

## A paused writer that caused no outage

`TestPausedWriterGetsNothingAccepted` failed once on 27dc5a9, with two runs of `./test` on ten cores at a load average near 200. None of 20 watches got a stale notice, no write was refused for a failed writer, and writes continued in a new epoch.
A failover notifies every watch, so the starved writer had probably begun a planned handover just before the pause. The nodes' logs were not kept, so that is an inference.

With four clusters and 12 busy loops on four cores, 2 of 12 runs failed alike. They refused no write for a changed writer, and their later notices named another voter as the writer.

**Cause.** The test's. The voters name the old writer until the next epoch has a saved batch, so the pause hit a follower. That is no outage, and a notice would be false.

**Fix.** The voters log whether an epoch was planned. If the one after the target's was, the test ends the fault and injects it again, and fails after five such attempts. So each test still checks one real failover,
with the same bound, counted from the same instant. The tests that kill the writer, cut it off or fail its sync had the same fault. The steps after the fault now begin once the next epoch has a batch, and the outage is as long as before.

## A large put stalls a disk in memory

`voter.TestWriteWaitsUntilTheArchivesCatchUp` failed once under the race detector: its put of 1 MiB was refused with `the disk of writer a has stalled`.

**Cause.** As in the handover test. That put grows the log to 4.25 MiB, for which `faultfs.Memory` allocates 17 MiB within one disk task, and the writer hands over after 1 s.
For the original run this is an inference, because it has no trace of the disks. The first guess, a write before the writer had sampled the backlog, was wrong.

**Fix.** The test uses segments of 64 KiB. Its writes, assertions and timeouts are unchanged. With a delay of 150 ms for each MiB by which a buffer grows, 12 of 12 runs failed with that error before, and none of 12 after.

## etcd omits `prev_kv` from a watch's first events

`etcd.TestDifferential` failed once on a busy machine: the real etcd sent two deletes without `prev_kv`, and Tidemark sent them with it.

**Cause.** By its source, etcd 3.7.5 starts a watch and only then records that option. A watch from an earlier revision can deliver in between.

**Fix.** For a watch with the option, the test makes the read that etcd omitted, against etcd. Tidemark's events must still equal the result. The race was not forced.

## A confirmation's names miss a timeout of 700 ms

`test.TestFaultOfAnAgentFailsTheConfirmation` failed once in CI. The command exited with status 6, as it must, but printed "no answer within the timeout of 700ms" in place of the agent's name.

**Cause.** A node keeps 1 s of a deadline for its answer, but at most a quarter of it. So the test allowed under 175 ms, on cores that other clusters shared. That the node was late is an inference: the path has no other wait, and the run has no trace.

**Fix.** These tests wait 3 s, which also gives a false confirmation more time to appear. Their assertions are unchanged. No second reader has checked this.

## The client's gets time out under the race detector

`client.TestEveryGetIsAnsweredOnceWhileStreamsBreak` exceeded its 30 s once, in a run in which it and `internal/replica` beside it both took 1.7 times as long as usual. Alone it takes 11 to 15 s and 16 cores.
Its code path had not changed, and the cause of that slow run is not known. The two packages now run one after the other, which adds about two minutes to CI. The test is unchanged.

## An export's stale note counts as a difference

`cli.TestRevertBeyondOnePushNeedsTheFlagAndRestoresEveryKey` failed once under the race detector: the exports before and after the revert differed.

**Cause.** The test compared standard output together with standard error. On starved cores, one of 16 processes repeated the failure, and the difference was the 129 bytes of the note that the node was stale. The original run printed no difference.

**Fix.** The tests of `revert` compare the records alone.

## A scrape that saw its own handshake

`TestEveryRouteStaysWithinAMemoryCap` exceeded its 5 minutes on b8e7f85. After each route it scrapes the node until no pool is in use. The new limit on TLS handshakes is such a pool,
and counts each handshake for 4 ms, so most scrapes saw their own and the test spent seconds on each route.

**Fix.** The check ignores a count of exactly one handshake. A timer releases each one unconditionally, so this hides no leak. The loads and limits are unchanged. No second reader has seen this change.

Behind that timeout, the test had a second failure: its request for the new method `StreamJournal` had no position, so the node refused it. The request now has the node's head.

## Three failures on a machine with a load of 100

- `client.TestReadConnectionIsProbedAfterAGoAway` failed 1 of 30 runs. The cause was in the fix of [K891](bugs/K891-clients-never-finish-their-handshakes.md).
- `test.TestWriterFailoverMakesNoMirrorRefuseARead` saw three stale notices after 2.1 to 2.3 s, once. A mirror's own timer gives that notice, and left it 50 ms ([K1171](bugs/K1171-mirror-of-a-paused-node-has-no-margin.md)).
- `node.TestStatusWarnsWhileUDPIsBlocked` failed once, because another process had the UDP port of one voter. That is fixed as [K1172](bugs/K1172-reserved-port-is-taken-for-udp.md).

## Notices after a failed sync, beside a compiler

Two clusters and a build of the tests shared four cores. `TestWriterSyncFailsDuringBootstrapWithEdits` saw the notices of one node after 2.4 s, and `TestWriterSyncFailsBesideMirrors` [that of one mirror](bugs/K1171-mirror-of-a-paused-node-has-no-margin.md) after 4.9 s.
In the first, two watches of one voter got the same notice 1.1 s apart, so the delivery was late, not the decision. With one cluster on those cores, both tests had every notice within 0.4 s. Nothing was changed.
A mirror could lose its notice during a move, which is fixed since as [K1290](bugs/K1290-moving-mirror-loses-a-notice.md).

## Six clusters on twelve cores

`TestOnlyTheCommandChangesPermissions` failed once in CI on 9cefe4ac, without other work on the machine. Its etcd watch ended 1.1 s before the others, and the count of denials was not 12.
With 16 copies on two cores, the log of such a run shows 11 denials, and a replica that had lost its upstream just before. That a stale replica ended the watch is inferred from this.

In that run of CI, the load average was 60 to 118 for minutes, while only the twelve cores of `./test` were busy. So those cores were saturated, which probably also added to [K1170](bugs/K1170-replicas-miss-the-notice-of-an-election.md).
The group still runs six clusters at a time, but on sixteen cores, four of which the simulator and the searches had. No test's limit, timing or workload has changed.
