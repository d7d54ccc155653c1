# The archive of saved changes

## Problem
The store's history lasts 52 s at peak, because its index is in memory. Nobody could find out who changed a key, although
each batch has had the writer's time and each entry its author since format version 2. So recording them costs no new byte.

## Where the long history lives
These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Raise the store's retention | 64 bytes of memory for each change is 2.6 GB for a 30 GB journal, and a restart replays all of it |
| Keep the store's log files through hard links, with an index beside them | It writes no value twice, and is the first thing to try if a voter's disk becomes the limit. But a quiet cluster has a log file for each write (60,000 a week), the files hold heartbeats and refusals, and the old values that an undo needs are not in them |
| A general key-value engine, keyed by key and cursor | Its compaction rewrites each byte several times on the device of the write-ahead log, and a watch needs cursor order |
| **Files of their own, written once by a follower of the store** | One more sequential write of each value. Nothing on the write path changes, and expiry is the removal of a file |

A query reads a block list and one index block from each file, instead of keeping a filter for each in memory. A filter cannot answer a prefix.

## An undo needs values that are older than the history
The first design kept only the journal. It cannot undo the usual bad push: that overwrites a rule which was last written months ago, and the store's
compaction drops the old value a minute later.

| Option | Cost |
|---|---|
| Copy the replaced value with every change | Twice the bytes, and 20,000 random reads a second |
| Keep only replaced values (an undo log) | The same reads, and a watch must look ahead for each value |
| Keep a snapshot at the start of the archive | Up to 30 GB more, and it must be moved forward |
| Carry values forward when a file expires | Most of a file is carried, again and again |
| **Copy the replaced value unless the newest eighth of the archive has it** | Hot keys need no copy. An undo reaches back seven eighths of the retention |

Each index entry has the version that it replaced. "The first change of each key after N" is then "replaced a version up to N", which needs no state between pages.

Two mistakes were found in review. A put count of 1 was taken to mean that the key had been absent, but a transaction can delete a key and put it again, and a revert then deleted
that key. And one prefix delete copied every value that it removed, which could fill the disk before the next check of the free space.

## Gaps

The copy in this section and the limit in the next were replaced; see [history files](history-files.md) and [the archive's throttle](archive-throttle.md).
A voter that installs a snapshot has no batches for a span. Copying that span from a peer would be a second transfer protocol. Instead a page ends at a gap,
and the node asks the other voters. A position is a cursor and an index within the transaction, which is the same on every voter, so pages of different voters join exactly.

## The store waits for the archive
A file stays open for up to 10 minutes, and etcd's `Compact` trims after 5 s. A crash of all voters would then lose history that nobody has written.
So the store keeps what is not durable in the archive, and reports when that delays trimming, which ends the file. The same pin lets a query
read the values of the open file from the store, so that file needs no reader of its own.

Age is measured in the cluster's uptime. By wall time, one writer with a wrong clock could erase every archive.

## Atomic pushes
The goal was 100,000 keys and 128 MiB. **What is built holds 10,000 keys and 5.5 MiB**, the most that fits in one gRPC request of today's size.

| Option | Assessment |
|---|---|
| One batch of 128 MiB | Every later write waits for it on every link: 2 s at the 65 MB/s that a machine sends, which is longer than the election timeout. Each replica must hold it in memory |
| Stage the values in earlier batches, and commit references to them | A node that installs a snapshot between the two lacks the values, so a voter could acknowledge a commit whose data it does not hold. Watches and the archive could no longer read a change from its batch |
| Stage whole changes, commit with a small record, and allow no trim point or snapshot cut inside an open push | Sound, and the design to try next. It changes `Apply`, trimming, snapshots, watches and the forwarder. The staged bytes of a refused push reach every replica's disk, against P2, unless they are encrypted with a key that only the commit reveals. The commit still applies 100,000 keys in one step on each hop |
| **An ordinary transaction with higher limits and a simpler shape** | No new record and no new state, so failovers, failed syncs and request IDs need no new reasoning |

A push may hold only puts and deletes of single keys, which the node sorts. Without that, the writer's work grows with the square of the count: each delete looked at every
earlier put, and inserted into a sorted slice of ranges.

## Refusing a revert if the prefix changes
A condition that every version under the prefix is at most the plan's cursor misses a delete. A condition for each key does not fit a large prefix, and the sequencer's scans do not see tombstones.
So the condition also has the number of keys: without a newer version no key was added, so an equal count means that none is gone.

The node could have submitted the revert itself. But a retry with the same request ID would then compute another transaction, and be refused as a reuse of the ID. Returning the
transaction to the client makes the dry run and the write the same thing. The condition is a field of `Condition` whose key is empty, so a node of 0.2.0 refuses it instead of ignoring it.

## CPU time
The archive first took 5.8 µs for each write on each voter, in profiles of the main job on a busy machine. Most of it was cache misses.

| Part, in µs for each write | At first | Now | Change |
|---|---|---|---|
| Finishing a file, mostly the sort of its index | 2.6 | 1.2 | A radix sort that caches seven bytes of each key |
| Following the store: lookups of replaced versions, and writes | 3.1 | 2.6 | Prefetching in groups, which gained less than expected |

Whole runs could not show the effect on the main job's tail. In three pairs the run with the archive was worse (a p99 of 129, 68 and 170 ms against 95, 62 and 48), which looked
like its cost. But it had always run first, and with the order reversed it was better (75 against 189): on that shared machine the first run of a pair was the slow one.
