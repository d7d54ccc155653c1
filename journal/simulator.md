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

All file access goes through `vfs.FS`. [`internal/testing/faultfs`](../internal/testing/faultfs) implements it twice, with one set of faults.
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
| I5 | One writer for each epoch, one batch for each epoch and index, one durable vote for each incarnation and epoch |
| I6 | Only an admitted incarnation acknowledges. One resumes only with all that it acknowledged. A disk that no fault damaged recovers everything |
| I7 | Reads equal the model at their cursor, which never decreases on a machine. A barrier covers all that any node showed before |
| I8 | After each snapshot and each recovery, the index equals the model |
| I9 | A live node has applied a batch within 2 s, and lacks none that is older than 2 s |
| I10 | The batches in a voter's memory stay within its limits |
| I13 | After every event, a node that would answer a read has every batch that the fleet has confirmed |
| Progress | Within 60 s after the faults end, every voter is admitted, and every node is live, saves a write and holds all values |
