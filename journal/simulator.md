# The simulator: what it runs, and how its checks were made to fail

## Problem
Real-process tests reach a few schedules a minute. The protocol's risks are in rare orders of elections, restarts and
disk faults, and in the seams between consensus, the log, the store and the bootstrap.

## Scope
| Option | Verdict |
|---|---|
| Whole nodes with goroutines and gRPC, under a fake clock | Covers the shells too, but Go's scheduler and `select` are not seeded, so a failure would not replay |
| The protocol alone, with an abstract disk | The consensus package has that. It cannot see a page cache, a checkpoint or a missing value |
| **The deterministic cores with the real log and store on a simulated disk** | Chosen. About 50 ms and 15 simulated seconds for each seed. The shells' decisions are mirrored by hand, and can drift |

The checker learns what is durable from the disk tasks that succeeded, not from the voters' reports, and evaluates
transactions with a model of its own.

## The first version passed, which proved little
It passed 100 seeds at the first run, and 15,000 with one liveness bug. So I removed safety rules one at a time and counted
failing seeds. Crude mutants failed at once. Election mutants did not: most seeds drew enough restarts to spend their
time in cold starts, and only 6% ever truncated a log.

Changes: outages of single directed links, outages that deliver late or stop only batches, 30% of seeds without any restart,
and checks on the cause (a vote that is not durable, a disk that lost data without a fault) besides the consequence.

| Rule removed | Failing seeds before | After |
|---|---|---|
| Reject batches of an older epoch | 2 of 1,000 | 21 of 252 |
| Vote only for a log that is as advanced | 1 of 1,000 | 13 of 1,500 |
| Report a vote only when it is durable | 0 of 1,000 | 25 of 25 |
| Sync the store before resetting the log | 0 of 1,000 | 12 of 1,500 |
| Discount a sync in flight after a truncation | 0 of 1,000 | 14 of 1,500 |
| One admission at a time | 0 of 1,000 | 0 of 1,500 |
| Honour the lost-data mark | 0 of 1,000 | 0 of 1,500 |
| Count only the incarnation that the membership names | 0 of 1,000 | 0 of 1,500 |

The last three are not caught at this size. The scripted tests in the consensus package have to cover them.

## Bugs found
- **A refused write was applied later (I4).** A retry closed the request ID, the request table evicted that result, and the
  delayed first attempt passed the window check, which let first attempts through at equality. It took a table of 32 entries,
  and showed in 1 of 25,000 seeds. Delaying 5% of attempts on their way to a node made that 3 of 4,000.
- A voter that lacked a value kept asking a replica that was ahead and had trimmed it. The voter could not advance, because the
  quorum needed it, so writes stopped for good. One seed in 15,000.
- The fix for that let a copy pass wait for ever for a value of an index that a newer snapshot had replaced.
- A wiped voter kept catching up from a stale, replaced voter that its configuration still named.
- A follower stayed live on the word of a deposed writer, 2.6 s behind.
- A voter reported no lag to its relays, so their two allowances added up to more than 2 s.
- A writer that missed acknowledgements counted as current while another voter had been ahead for 2.9 s.
- A replica whose reports had stopped passed on its old lag. After that was fixed, the allowance for each hop still added up to
  2.09 s in 2 of 40,000 seeds. Reports now also carry the exact age of the proof.
- A complete but outdated peer set the preferred tier of copy sources, so a voter never asked the writer and never completed.
- A follower counted a saved batch twice in its backlog, dropped the end of every window, and never caught up. One seed in 100,000.
  Counting once passed those seeds, but 50,000 new ones showed the same livelock: the cause was dropping a batch at all, which costs a
  retransmission timeout. Such a batch now waits. The first version of that accepted it in the middle of a step, and one more new seed
  found a nil peer after a voter replacement.

## Wrong guesses
- The first I9 check asked only for a recently applied batch. A real-process test, not the simulator, found a voter that was
  live while it replayed a backlog. The next check asked for a recently *saved* head, and failed 2% of seeds wrongly: with a slow
  disk the newest batch can be old. The right question is the age of the first batch that the node lacks.
- A replica pulled one group of batches for each round trip. When groups began to end at segment boundaries, 1% of seeds
  stopped making progress. Production streams, so the model was wrong, and it now sends the whole tail.
- Replicas could follow themselves or their descendants, which production refuses. Such a cycle renews its own lag reports, and
  failed I9. The model now rejects a path that contains the replica.
- Two seeds in 100,000 left a voter out with `force-quorum` and then wiped two more of five. The protocol counts all three as
  having lost data and rightly refused; the simulator's fault budget had not counted the first.

## Faults that last
The simulator healed every fault before it checked progress, so a cluster that stalled until the healing passed. After their recovery, 30% of the seeds now draw a majority that
suffers only passing faults: pauses, restarts, failed syncs, slow disks and handovers. The other voters may stay down, paused, cut off, or on a full or hung disk. Any link outside the majority
may lose all messages, all batches, or batches over 2 KiB, in one direction. A second process may run under any voter's name. A write through a voter of the majority must then be saved at least every 10 s.

| Option | Verdict |
|---|---|
| Freeze the faults at the end of the random phase | Not built. In the middle of an admission or a cold start, which voters are healthy is what the protocol decides, so the check would have to copy it |
| Require that the journal grows | Too weak. A writer can save its empty batches while no voter of the majority can send it a write, or while every large batch is lost |
| **Begin from a recovered cluster, and submit large writes through the majority** | Chosen. The cluster still has the replaced voters, moved addresses and pinned writer of its seed |

`TestLinkSets` does the same for every set of broken directions among five voters that leaves three of them connected both ways. Only the two voters of the second region are
interchangeable, which leaves 69,572 sets. On the logic of release 0.2.0, 32 of 200 sampled sets stalled, and 24 of 200 when the links lost only large batches.

The phase found four more stalls in the first fixes: a pre-vote that counted a hung disk, two admissions of a clone that the other voters could no longer save, and a failed voter that
gave up its incarnation for a cold start in which it took no part. [Writing on under faults that last](lasting-faults.md) has their fixes. The check first excused two more kinds of stall, after an unsaved admission and after a witness's vote.
[Reservations](lasting-faults.md#reservations) removed both, and the check now has no exceptions.

## Faults aimed at transitions
The I3 check followed batches, so it could not see that a forwarder resent the writes of a failed batch in a new one. The checker now marks each forwarded request in a batch whose sync
failed, and fails if that request is saved, before or after. A client's own retry is another request to the cluster, and is only counted: no node can know of the failed sync, and the client was told no refusal.

`TestTransitionSeeds` runs only voters. Its faults stay in place until a later step ends them, and each of nine transitions has a short list of faults that may follow it at once.

| Version | The fork | The second `force-quorum` | The resent write |
|---|---:|---:|---:|
| One fault after any transition | 0 | 0 | 0 |
| Each seed has a theme of a few faults and transitions, and any subset of a transition's faults follows it | 1 | 1 | 87 |
| The voters that a cold start omits can be cut off | 4 | 0 | 86 |
| A step is a whole power loss, with a minority down or a disk full | about 4 | about 5 | 84 |

The table gives the failing seeds of 4,000 on the logic of release 0.2.0. The first version failed because faults caused transitions and those more faults: 70% of the seeds wiped a disk, whatever their theme.
The lists were tuned knowing these three faults, so the rates overstate what the seeds find of an unknown one. The [search](exhaustive-search.md) has no such weights.

With each fix reverted by a mutation, the first failure comes after this many seeds:

| Reverted fix | Test | First failure | Rate |
|---|---|---:|---:|
| Count the vote of a witness that has resumed | `TestTransitionSeeds` | 1,103 | 1 in 500 |
| Omit a witness that every quorum includes | `TestTransitionSeeds` | 124 | 1 in 1,000 |
| Cancel an announced handover | `TestTransitionSeeds` | 29 | 1 in 40 |
| Take a handover's cause from an earlier epoch | `TestTransitionSeeds` | 812 | 1 in 600 |
| Count every voter that the writer hears | `TestLinkSets` | under 37 | 1 in 7 |
| Count voters that receive no batches | `TestLinkSets` | under 13 | 1 in 8 |
| Append an admission that the others cannot save, without a reservation | `TestSeeds` | 48 | 1 in 165 |

The rates come from three to six failures each. The earlier epoch's cause first had a rate of 1 in 1,300, and after later changes 6,000 seeds missed it. A link that loses
only reports brought it back within reach.

## Two exemptions from the checks
Both were reviewed by someone other than their author.

**A witness's vote is not durable: accepted, with two more checks.** The disk of a witness cannot take the vote, so the check cannot be restored without removing witnesses. The
[proof](voter-identity.md#what-a-cold-start-may-omit) needs that such a vote is part of no majority, and that its incarnation ends. The simulator now requires both: every writer has the votes of a
majority on their disks, and an incarnation that has voted as a witness never reports a working disk. The mutation that elects with a vote which is not durable fails the first.

**The recovery wipes a retired disk: accepted, and narrowed.** It happens only after a test has restored the backup of a disk that was wiped since. There are two cases.

- The voter exits because a saved record has retired its disk. The documented answer is a wipe, and any other exit fails the seed.
- Only an unsaved record retires the disk, and a cold start waits. The voters cannot tell this from two replaced machines and a restored disk, which must not form a cluster. So an operator is needed.

The second wipe used to come at once, on the word of any one voter, and would have hidden a cluster that could recover alone but did not. It now comes only after 20 s without a saved batch, and only if every other
voter names that disk as the reason. `TestRandomSchedules` waits as long, and asks as many.
No seed of the run below needed that second wipe.

## A run of 100,000 new seeds
The run (133,320 schedules with the compressed ones) followed the code as it changed, so only its last 30,000 seeds had nearly the final rules. It found no fork, no lost write and no resent write. Seven schedules failed:

| Failure | Outcome |
|---|---|
| A voter kept choosing a catch-up source that it heard but could not reach | Fixed |
| Two voters that lacked values caught up from each other for ever, while the writer had trimmed those values | Fixed: a voter leaves a source that cannot complete its store |
| A key was served after its TTL | A hole of that kind was fixed meanwhile, and the seed passes. Its schedule may have changed too |
| The simulator took the data of a majority, after a forced first epoch had left a voter out | Fixed in the simulator |
| A second cold start named the original process again, so the check missed the unsaved admission of its clone | The check now reads every record of the phase |
| A hung writer, a catch-up and a failed sync in a row stopped writes for just over 10 s | Open. The cluster recovers by itself |
| A clone was admitted just behind the first large batch, on links that lose only those. Writes stop until the links work | Fixed later by [reservations](lasting-faults.md#reservations), for a voter that returns within 8 s |

Of the 40,333 schedules with lasting faults, 65% had no outage of 1 s, and 0.8% had one of 5 s or more. The check excused 45 stalls after a witness's vote, and 12 after an unsaved admission.
In 241 schedules a client's retry was saved after another attempt's sync had failed.

All 69,572 link sets passed when the links lost all messages, and none stopped writes for 5 s. With links that lose only large batches, we ran a sample of 2,000, whose longest outage was under 8 s.

With reservations, seed 51001688 showed a fault of the simulator's operator. It powered off a voter that had exited on a restored, retired disk, because a `replace-voter` for it was
requested. That replacement was never saved, so the next cold start needed the voter. The operator now wipes that disk, as the voter's message says.

Changes to the checks that came with reservations, each accepted in a model's review of code that it had not written:

| Change | Why the check is as strict |
|---|---|
| The limit of a recovery, 60 s, grows by 8 s for each move that completes during it (after seed 50000214) | A move waits for a reservation by design. The limit grows only in the 30% of seeds that reserve, and by at most 8 s for each voter, so a stall still fails |
| The operator wipes a retired disk even if the voter's replacement is requested (after seed 51001688) | It wipes only a disk that was restored and counts as lost already, and only once the voter has exited with that advice. No other failure is excused |
| The two excused kinds of stall are deleted | The check is stricter |
| The other seeds, and the exhaustive search, reserve no slot | A reservation only withholds an admission or a cold start, and no safety rule needs either to be prompt. It adds no record and no message |

## What the seeds of release 0.1.0 reached

26,666 schedules simulated 111 hours and 286 million events.

| Path | Times | Seeds |
|---|---:|---:|
| Write saved | 2,505,472 | 26,666 |
| Condition failed | 415,099 | 21,237 |
| Write refused because the writer's sync failed | 5,770 | 2,317 |
| Write refused because its epoch ended | 659,898 | 14,271 |
| Outcome unknown | 269,514 | 7,866 |
| Retry answered from the request table | 1,129,513 | 22,921 |
| Request ID closed | 223,803 | 12,158 |
| Retry past the request window | 185,194 | 3,251 |
| Read barrier passed | 605,957 | 26,666 |
| Read checked | 4,713,488 | 26,666 |
| Read below the trim point | 632,048 | 19,139 |
| Read fetched a missing value | 5,792 | 2,753 |
| Failover | 29,460 | 15,126 |
| Planned handover | 13,477 | 7,783 |
| Cold start after the first | 13,974 | 9,953 |
| Admission | 30,457 | 13,179 |
| Voter replaced | 4,547 | 3,757 |
| Quorum forced | 1,924 | 1,924 |
| Batch saved only by a later epoch | 130,103 | 13,470 |
| Log truncated | 14,357 | 7,902 |
| Log reset to the store | 69,716 | 16,795 |
| Voter caught up from a peer's store | 38,730 | 12,736 |
| Batch lost to a failed sync on its writer | 5,071 | 3,786 |
| Voter reopened its disk after a failure | 21,807 | 9,678 |
| Voter started while its disk failed | 6,968 | 3,497 |
| Voter with lost data admitted | 20,641 | 12,145 |
| Snapshot installed | 88,253 | 21,973 |
| Snapshot abandoned | 9,071 | 5,248 |
| Crash between two disk calls | 6,102 | 3,596 |
| Bit flipped | 7,754 | 4,174 |
| Voter's disk wiped | 17,376 | 6,595 |
| Voter's disk restored from a backup | 5,668 | 3,449 |
| Power loss on all nodes | 14,089 | 5,246 |

## The storage fault layer

All file access goes through `vfs.FS`. [`internal/dev/faultfs`](../internal/dev/faultfs) implements it twice, with one set of faults.
`NewMemory` keeps a page cache image and a device image of each file, by 512-byte sector, and enforces the alignment of
direct I/O. `NewOS` wraps the real file system for `tidemark dev fault`, and keeps an undo log of what is not yet synced.

| Call | Effect |
|---|---|
| `FailNextSync` | One sync fails with `EIO` after a complete write. A filter can select the write |
| `FailNextDirectorySync` | One directory sync fails, and its names stay volatile |
| `CutPower` | Unsynced bytes, sizes and names are settled by an outcome |
| `SetFull`, `SetDelay` | Writes fail with `ENOSPC`; writes and syncs stall |
| `FlipBit` | One bit changes durably |
| `SetHook` | A function runs before each changing call, and can fail it |
| `SetUnreadable` | Reads of one block fail with `EIO` until it is written |
| `Clone`, `EvictCache` | In memory only: takes a backup; drops clean pages |

| Outcome of unsynced bytes | On the device | Buffered reads | Direct reads |
|---|---|---|---|
| Persist | All | New | New |
| Vanish | None | New until eviction | Old |
| Tear | Random sectors | New until eviction | Mixed |
| Volatile | None | New until power loss | New until power loss |

After a failed sync the pages are clean, as on ext4, so a second sync succeeds and writes nothing.

`NewOS` is coarser. Removals, truncations and renames over a file are durable at once, a tear keeps a prefix, buffered bytes
outlive a failed sync, and a process knows nothing of what its predecessor left unsynced.

## The faults and the checks

A seed draws three or five voters, up to 10 machines, link delays of 2-100 ms, a subset of the faults, and limits of a few KiB, so
that seconds of load roll segments, trim, compact and outrun retention. Clients put, delete, compare-and-set, compact, retry
through other nodes, and read at past cursors. Some faults are aimed at a voter just as its role or admission changes.

| Faults | |
|---|---|
| Network | Loss, duplication, reordering, delays of up to 4 s, partitions in one or both directions, single broken links. An outage drops messages or delivers them late, and may affect batches only |
| Process | Kill, graceful stop, pause, clock step, crash between two disk calls |
| Disk | Failed sync, failed directory sync, full, slow, power loss on one node, a region or all nodes |
| Data loss | Wiped disk, disk restored from a backup, clone beside its running original, flipped bits; on at most a minority of voters at a time (I6) |
| Operator | New replica, `handover`, `replace-voter`, moving any number of voters and booting their old machines, `force-quorum` once or twice, start from a backup |

| Invariant | Check |
|---|---|
| I1 | When any node first shows a batch, disk tasks on a majority in two regions have made it durable. A new writer has every saved batch |
| I2 | After every event, the node's store is a prefix of one journal |
| I3 | No batch is shipped, recovered or shown unless its writer's sync succeeded. No voter acknowledges what it has not confirmed |
| I4 | An independent model evaluates each request. `saved` is in the journal once, at its cursor; `refused` never is; a retry gets the first result |
| I5 | One writer for each epoch, one batch for each epoch and index, one vote for each incarnation and epoch, and durable votes of a majority for each writer |
| I6 | Only an admitted incarnation acknowledges. One resumes only with all that it acknowledged. A disk that no fault damaged recovers everything |
| I7 | Reads equal the model at their cursor, which never decreases on a machine. A barrier covers all that any node showed before |
| I8 | After each snapshot and each recovery, the index equals the model |
| I9 | A live node has applied a batch within 2 s, and lacks none that is older than 2 s |
| I10 | The batches in a voter's memory stay within its limits |
| I13 | After every event, a node that would answer a read has every batch that the fleet has confirmed |
| P2 | No forwarded request is saved if it was in a batch whose sync failed on the writer |
| Progress | Within 60 s after the faults end, every voter is admitted, and every node is live, saves a write and holds all values. Under [lasting faults](#faults-that-last), a connected majority saves a write every 10 s |

## A second run, on one commit
Seeds 30,000,000 to 30,099,999 ran on 0c7399a, which is 133,320 schedules with their compressed variants. None broke a safety check.
Seeds 30006795, 30013346, 30058566 and 4324997167 saved no write for 10 s while a healthy majority was connected. In each, a second
process runs under a voter's name. [Reservations](lasting-faults.md#reservations) has their cause and its fix.

On the same commit, two samples of 10,000 link sets, 4,000 aimed seeds, 1,500 fleet seeds and the large search pass.

## A third run, with reservations

Seeds 60,000,000 to 60,099,999 ran on 839260e, with no exception in the check of lasting faults. None of the 133,320 schedules broke a safety check.
An incarnation was resumed in 66,087 of them, a disk was restored in 22,309 and cloned in 19,391, and all nodes lost power in 37,654.

| Longest write outage under lasting faults, s | Under 1 | 1-3 | 3-5 | 5-7 | 7-10 | 10-11 |
|---|---|---|---|---|---|---|
| Schedules | 25,922 | 11,476 | 2,285 | 272 | 23 | 1 |

The last is seed 60036872, which fails. It has three voters, and its waits add up:

1. The writer's disk hangs while its link to one follower is broken. It sees no quorum of faster disks, so it keeps its epoch until the sync has taken 5 s.
2. That follower is by then behind the retained log. The election and its snapshot take 2 s.
3. A failed sync, which the simulator had armed ten seconds earlier, hits that follower on one of its first batches. It reopens its disk, and another election follows.

With a bound of 20 s the seed passes. We changed neither the bound nor the product. The first wait is the one to shorten: the two followers
could elect a writer, and the stalled one cannot see that.

The seed has passed since 3ed5565, but that shows no fix: it now draws other faults, and no disk hangs. The rule behind the first wait is unchanged.

## A fourth run

`-seeds 100000 -first-seed 410000000` on 3e6f162 had no fork, lost write or wrong answer in 133,333 schedules. Two missed a bound on progress, both through the simulator's own behavior.
An earlier start of the same range had shown [a wrong check of echoes](test-changes.md#the-simulators-record-of-echoes).

- Seed 410053636 drew a catch-up source that the product would not have tried first ([K304](bugs/K304-simulator-skips-the-best-catch-up-source.md)).
- Seed 410067576 failed with `a move has not completed`. A fault held two voters down for 24.5 s, the operator waited 20 s before a required `force-quorum`, and old machines ran for 10.5 s.
  All voters were admitted and live within the limit of 60 s, but the timer of 4 s in `bootOldMachines` had not ended.

One repair of the second excluded the operator's 20 s from the limit. A model reviewer rejected it: with a `force-quorum` that had no effect for 25 s, the old check failed and the new one passed.
It suggested exempting only that last timer, and checking the conditions again after it. The check now does that ([K305](bugs/K305-simulator-waits-for-its-own-timer.md)).

## A fifth run

`-seeds 100000 -first-seed 550000000` on 5a1b398 had no fork, lost write or wrong answer in 133,333 schedules. An earlier start of that range, on fe80c20, was stopped without a failure to include a later fix.

Seed 4845014491 fails with `no write through voter5 was saved`. Its trace resembles [K305](bugs/K305-simulator-waits-for-its-own-timer.md): the operator's waits and three moves use 56 of the 60 s, and the last timer ends 0.25 s before the limit.
That is just outside K305's exemption, and too short for a write with this seed's delays. All three voters were admitted and saving batches meanwhile. The exemption now follows from the seed's delays ([K346](bugs/K346-simulator-leaves-no-time-for-its-write.md)).

## A sixth run

`-seeds 100000 -first-seed 660000000` on 9d5b95d, after the last change to the voters, had no failure in 133,333 schedules.

## A seventh run, with reverts

`TestRevertSeeds` ran 20,000 seeds from 780,300,000 on 8b812ca, and 100,000 from 781,000,000 on 9f2da21. None lost a saved write, forked the saved journal or gave a wrong answer. These failed:

| Seeds | Cause |
|---|---|
| 1 | The simulator's revert missed a running scan ([K672](bugs/K672-simulator-reverts-no-running-scan.md)) |
| 3 | The product lost availability: K811, K812 and K813 in [the list of bugs](bugs/README.md) |
| 5 | Two checks did not allow for a revert: K810 and K814 |

A second reader, who did not write them, checked the rule of K813 and both changed checks against their arguments, and found no gap. The exhaustive search with its large bounds was not repeated.

## The manual's earlier table of results

The runs that name no commit precede most fixes in [`journal/bugs`](bugs).

| Command | Result |
|---|---|
| `go test ./test -full`, on 9 cores of a busy machine | On d18d7a2, the 73 tests that ran passed. The soak and two memory tests were left out. [Those two failed](flaky-tests.md#a-run-with--full) on 5d4468e, and can still fail on such a machine, or without `-cgroup` |
| [`test/audit`](../test/audit/README.md), with its 23 nodes on six cores | On 5d4468e, no violation in 445,741 saved writes under the whole schedule, with the faults of `tidemark dev`. It offered 1,500 writes/s instead of 20,100 |
| `go test ./internal/testing/sim -run TestSeeds -seeds 100000 -first-seed 660000000` | On 9d5b95d, no failure in 133,333 schedules. In an earlier run, [three faults in a row](simulator.md#a-third-run-with-reservations) stopped writes for 10 to 11 s, where the bound is 10 |
| `TestTransitionSeeds`, `TestFleetSeeds` | 20,000 and 5,000 new seeds pass |
| `make test` on two cores | It takes about 45 minutes. `TestDataInTransitStaysWithinAMemoryCap` exceeded a timeout of 60 s in the one run |
| `TestLinkSets` | On e50cb42, all 69,572 sets pass, with links that lose all messages and with links that lose only large batches. Writes stop for less than 8 s |
| `TestLargeSearch` | On 17bb515, no violation |
| `go run ./test/mutation` | On 17bb515, 557 of 564 were caught. Six tests had a fault that is fixed, and one depends on a race between two commands. On 0737347, those seven and 80 others were caught. Some need `etcd` on `PATH` |

