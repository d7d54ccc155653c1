# Format version 5

## Problem

The holder of a replica's key could forge batches, snapshots and values for other replicas ([K29](bugs/K029-replica-key-forges-batches-and-names.md)).
A voter can vouch for them only by a hash that resists a forger, and all hashes of format version 4 are XXH3.
Two values with the same XXH3 hash take two lines of code (`batchtest.NewCollidingValues`), and their batches then have the same chain hash and digest.

## Design

Batches keep the layout of version 4. Each node derives the new hashes itself, so they cost no bytes in the journal.

| Hash | Covers | Computed |
|---|---|---|
| `kv.SecureHash` | The plain value. It is the first 16 bytes of SHA-256, since a forger needs a second preimage of a value that it did not choose | With the batch's hash, in a restore, and for a fetched value |
| `Batch.GetSecureHash` | The header without its checksum and size, the membership, the state changes, each entry, and each mutation with its value's hash | Once for all copies of a batch: in the pipeline's Prepare, or on the writer beside its log write |
| `ComputeSnapshotHash` | The snapshot's header as it is sent, and each live key with its metadata, lease, size and value's hash | By a joiner, and by the voter that it asks |

The index, snapshots and checkpoints hold each value's hash. Reads, the scrub and compaction still check only XXH3, because they guard against faults of the disk.
A client that may write a key and also holds a replica's key could make two values with one hash in about 2^64 steps, and show replicas the unsaved one. Full hashes would cost 16 more bytes for each key.

A backup file keeps version 4, whose layout is unchanged. So 0.4.0 restores what this release backs up before `admin upgrade`.

### What a forger could have used

Each of these came up while reading the decoders, and has a test or is closed by construction.

- **The input of the chain hash is ambiguous.** `Parse` accepts integers with padding, and that input cuts out a stored size by its minimal length. The secure hash encodes each mutation again from its fields.
- **A padded size before a delta** made `replaceValues` build a batch with other values than those that were decoded and hashed. Such a delta is refused.
- **A value of format version 1 needs a dictionary,** which a batch does not have. Batches before version 4 are the same bytes on all nodes, so their hash covers those bytes.
- **Equal rows can build unequal cluster states,** since a row that is overwritten still raises the state's version. A joiner hashes the header's bytes as it received them.
- **Request IDs are not in the snapshot's hash.** A store that does not track them discards them. Locations were already dropped.
- **A forged stored size** is not detected. It is at most the value's size, affects only the estimates of a copy and of disk use, and is replaced when the value arrives.
- **An install kept a held value if its XXH3 hash matched.** It now compares the secure hashes too, if it knows both.

### The backfill

After the upgrade each store hashes its current values, in the order of their locations, on two goroutines. It is no maintenance task, so compactions and checkpoints go on between its steps of at most 16 MiB.
Until it ends, the store sends no snapshot. A checkpoint has the format of the trim point, so the result is saved once that has passed the upgrade. A restart before then repeats the work.

A value that a node lacks at the upgrade comes from a voter ([K1221](bugs/K1220-K1223-gaps-in-the-signatures.md)), and gets its hash from that copy. If no node has it, no snapshot can be sent until its key is written or deleted.
A value that was forged before the upgrade is not detected either: the backfill hashes it as it is, and an install keeps a held value whose hash is unknown.
We did not let snapshots carry unknown hashes, since a joiner would then accept a forged value for such a key.

## Cost

All figures are from five cores of an EPYC with SHA extensions, on a machine with a load average near 100 on 32 cores. CPU times are usable, and rates are mostly noise.

`experiments/deltas/leaf -keys 30000 -warm-up 0 -edits 120000 -batch-length 40` applies edits of 15 KiB. The builds before and after this change alternated. Neither checked signatures.

| | Version 4 | Version 5 |
|---|---|---|
| A backlog: µs of CPU time for each edit | 33, 35, 33 | 46, 50, 52 |
| Edits/s | 44,000, 15,400, 28,800 | 16,900, 20,600, 14,900 |
| 20,000/s offered: µs | 37, 38, 40 | 51, 49, 54 |
| Edits/s | 20,000, 19,900, 19,200 | 10,400, 19,000, 20,000 |

So an edit costs 13 to 16 µs more, which is 0.3 cores on every node at 20,000 edits/s. A processor without SHA extensions was not measured, and will need several times that.

`go test ./internal/store -run xxx -bench UpgradeToFormatVersion5 -benchtime 1x -count 3` has both formats in each run. With 2,000,000 keys of 32 bytes:

| | Version 4 | Version 5 |
|---|---|---|
| Snapshot, MB | 61 | 93 |
| Export, ms | 378, 351, 462 | 700, 432, 490 |
| Decoding, ms | 546, 301, 512 | 383, 430, 516 |
| The snapshot's hash on a voter, ms | | 442, 324, 421 |
| On a joiner, ms | | 316, 266, 273 |
| Backfill of values of 64 bytes, s | | 3.3, 2.8, 3.2 |

The backfill of 100,000 values of 15 KiB took 2.4, 2.4 and 2.0 s, or about 1.5 s for each GB. The aim was 1 s, and 0.3 s for the hash. Neither was timed on an idle machine, or with a cold page cache.

The index needs 16 more bytes for each key and each retained revision, in every format version. A batch in memory holds 16 bytes for each change.
The hash of a past batch applies all retained changes of the cluster state up to it, which was not timed under a heavy load of leases.

## Real processes

`TestFormatVersion4RunsMixedAndRollsBackUntilItIsRaised` upgrades a cluster of 0.4.0 with TLS under edits, rolls a voter and a replica back, raises the format, and adds replicas.
A single run by hand had 600 MB of values on every node. A replica that started right after `admin upgrade` was refused twice during its parent's backfill, and served after 3.6 s.
In that run, `backup --follow` of 0.4.0 logged a warning every second and stored no further batch, and its `backup` failed with an error that names the format version.
