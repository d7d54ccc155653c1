# Continuous backup

## Problem
A backup was one local file. A disaster lost every write since that file, and the whole history. The target: a copy outside the cluster that is at most 5 s old at
20,000 writes/s, from which any cursor or time can be restored, and whose outage slows no write.

## What the follower reads
| Option | Why not |
|---|---|
| A watch with authors | It has no grants, revocations, leases or request IDs, and nothing to verify the result against |
| The replication service | It needs a node's certificate and a roster entry, so a dead follower would fail confirmations |
| The voters' archive files | They lack the cluster state, and end only after 10 minutes |
| **`StreamJournal`: the saved batches, for a client that may read every key** | Chosen. Each batch carries the hash chain and the writer's digest |

A snapshot is the [backup file](backup.md) itself, so there is one algorithm. That file's cluster state could not be continued, though: it has
each lease's exact remaining time, while the journal writes a renewal only when it exceeds the journal's own bound. A lease would have ended early. `for_journal` asks for the exact rows instead.

The node polls every 100 ms and sends its stored bytes. The follower compresses them. A stalled stream holds one response, and pins nothing.

## Objects
| Question | Rejected | Chosen |
|---|---|---|
| A snapshot's index is known only at its end | A local spool needs a volume. A multipart upload leaves parts that no listing shows, with purged text in them | Objects of 4 MiB under a random ID, and then a manifest |
| Two followers | Conditional puts on the next index: not every store has them, and followers that start from different snapshots never collide | Names with the first and last index, so equal names have equal content. The newest follower writes [its generation](bugs/K825-old-follower-wins.md), and the other exits |
| The newest objects are lost | A listing cannot show that, so the restore would silently be older | `head` is rewritten after each object. With the reads, that makes five requests a second |
| An idle cluster has 20 heartbeats a second | An object each second | One in 10 s, unless something changes |
| The library | The AWS SDK, which was not measured | minio-go: about 1 MB of symbols. Its default chain ends at the instance metadata address, so only a source that the environment names is used |

A journal that grows by 600 GB a day cannot be replayed from a daily snapshot, so a snapshot is also due when the journal outgrows the last one.
A follower deletes nothing before it has read back the snapshot that becomes the oldest. It also reads the newest one at each start.

## Purges
A snapshot that began before a purge can hold the erased value in a page that its tail overrides. So the manifest has the purge cursor at the snapshot's *start*.
A journal object ends at the purge's batch, and at each later one with a [patched value](patched-values.md) that was in flight, so that none with erased text outlives the new snapshot.
The first version also cut at patched values *before* the purge, which would have made an object of every batch in a backlog of edits.

## Restore
| Option | Result |
|---|---|
| Merge the batches into the file's tail | One pass, but a second implementation of applying, digests and history |
| Replay into the voter's store, and reset its position | One copy, but the store would need a rewind for a cursor within a batch |
| **Replay into a scratch store with a real archive, and restore from a scan of it** | Chosen. It takes three times as long as a file |

Within a batch, the order of entries and cluster state changes is not recorded. [K843](bugs/K843-restore-within-a-batch.md) says which of those a restore applies.

The restored history ends at cursor N, and the new cluster starts at the time in microseconds. Queries must skip that gap, but a bound inside it names a lost write, and must read as trimmed.
The first plan put both ends into a row at the restore. That fails, because each voter proposes its own start cursor and their digests must be equal. The first writer now completes the row.
Watches never cross the gap, because their clients may have seen lost changes.

## Measurements
Three voters, SeaweedFS, the follower and the load shared four cores of a busy machine, on loopback and tmpfs. Values are 1 KiB of JSON. `experiments/backuplag` measures the age of the oldest acknowledged write that the backup lacks.

| 20,000 writes/s | Lag p50 | Lag max | Follower |
|---|---|---|---|
| Three runs of 20 s | 0.79, 0.78, 0.75 s | 1.45, 1.45, 1.39 s | 0.24 cores, 120 MB; 360 bytes stored for each write |
| The store is paused for 45 s | | 45 s | 167 MB. Writes kept their rate |
| The 15 s after that, with a gap and a snapshot of 156 MB | 1.1 s | 4.0 s | 418 MB |

In three alternating pairs of 7 s, the p99 of writes was 54, 23 and 43 ms without a follower, and 64, 48 and 18 ms with one whose store was paused. The machine's noise hides any effect.

| Data | Backup to S3 | To a file | Restore from S3 | From a file |
|---|---|---|---|---|
| 999 keys | 0.06 s | 0.03 s | 10.1 s | |
| 2M keys of 1 KiB, 1.3 GB stored | 10.3 s | 6.9 s | 34 s, 820 MB | 11.7 s, 460 MB |
| 100,000 keys of 15 KiB, 550 MB stored | 5.7 s | 3.3 s | 16 s, 370 MB | 10.9 s, 80 MB |
| 200,000 keys after 1.2M writes, with their history | | | 14 s, 430 MB | |

These are single runs. A backup includes reading it back. A restore includes its fixed wait of 10 s, which runs beside the last copy.

## Not done
- Objects hold whole values, not [deltas](../docs/deltas.md): a delta's base can precede the snapshot. One upload at a time then bounds the rate of large edits.
- The history from before the first snapshot, or before a gap, is not restored, although the voters' archives may have had it.
- Nothing ran against AWS itself, or with a web identity.

## A backup that outlasts its certificate
A node closes each connection whose certificate has expired, so a copy fails if it outlasts the certificate with which it began, even after a renewal. That can happen with an SVID of one hour.
It breaks no promise and loses nothing: the command exits with an error, a file keeps its previous content, a restore refuses the truncated stream, and a follower starts again with the new certificate.
Keeping the connection would let an expired key read every value. Resuming on a new one needs the node to keep the keys that have changed during the copy, across connections and identities, which is not built.
