# Deleted and refused data leaves every file

## Problem
Release 0.1.0 [trained dictionaries](value-compression.md) on the values that reached the writer, before it knew whether they would be
saved. A secret that 16 keys of a refused transaction shared was then in the checkpoint of every later replica. A client could also guess
it: a value that repeats the dictionary is stored in fewer bytes, and a metric showed the total.

The same text had three more hiding places: spare segments of the write-ahead log, segments of the store below the garbage threshold,
and a checkpoint that a small store never replaces.

## Dictionaries
| Option | Why not |
|---|---|
| Train on saved values only | Fixes the refused writes. A deleted value stays, and sizes still mix clients |
| One dictionary for each client, counted by references | 40,000 clients, and a dictionary outlives the deleted value as long as any other value uses it |
| A fixed dictionary in the program | It would fit the data that we made it from, which is the benchmark's |
| **None** | A 1 KiB policy takes 620 bytes instead of 400: 1.24 GB instead of 0.81 for 2M keys, on each disk and in each join. [Compression in transit](wire-bytes.md) recovers it between regions |

Retiring the old ones means that a value has several stored forms, where it had one. The index now records the size of the local copy, and a node
accepts any form that decodes to the right hash. Nothing is converted before the upgrade, since 0.1.0 compares sizes.

The upgrade could have trimmed the history, which holds the dictionaries inside its hash chain. That would destroy history that an operator
chose to keep. So joiners are clean at once, and an existing node once it has trimmed by its own rules.

## The store
Compacting everything after each `Compact` request would rewrite 30 GB every five minutes for a client that compacts as Kubernetes does.
A purge has a budget instead, and takes the oldest segments first. A segment then waits for at most the live data of the whole store, and a
restart loses no progress.

The first design left one case, and it was the obvious test: put, delete and compact within ten seconds. The value then shares its file with
retained batches, which cannot be rewritten. That file is now replaced by a copy whose trimmed prefix is zero, with the same offsets.

## The write-ahead log
| Option | Cost |
|---|---|
| Zero each segment when it is released | Doubles the log's writes at peak |
| Remove spare segments after a while | The next burst appends to growing files, whose syncs wait for the file system's journal |
| **Zero a payload that is still there four trims later** | A busy log has overwritten it by then. An idle one pays 128 KiB for each heartbeat until it is clean |

## What remains
- The entry of a write whose condition failed holds a 32-bit fingerprint of the transaction if the write had a request ID. It detects a reused ID.
- The file system does not overwrite the blocks of a removed file.
