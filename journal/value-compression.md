# Values are compressed once, by the writer, with a trained dictionary

The dictionaries were later removed, because they leaked: see [erasing-deleted-data.md](erasing-deleted-data.md). LZ4 for each value remains.

## Problem
The main job's p99 was 100 ms and more, with no process short of CPU. Twelve nodes and a joiner wrote about 690 MB/s to one disk
that sustains 900-1,100, and each sync of a log waits for those bytes ([disk-queue.md](disk-queue.md)). Every copy of the journal
also crosses a network: into each of thousands of replicas, and 2 GB for each join.

## How few bytes are enough
Before building anything, we ran the main job with shorter values, of the sizes that the candidate codecs would reach.
One run each, 27 s, on the quiet 32-core machine:

| Value size | Stands for | Worst p50 / p99 / p99.9 over the floor, ms | Joins, s | Sync probe p99, ms |
|---|---|---|---|---|
| 1,024 | No compression | 18 / 124 / 145 and 69 / 2,914 / 3,002 | 5.3-18.1 | 26 and 42 |
| 628 | Each value alone | 35 / 108 / 142 | 5.7-9.8 | 30 |
| 394 | Each value, with a dictionary | 5.3 / 17 / 21, twice | 3.5-3.7 | 3.5 and 3.1 |

So the simple design, without a dictionary, would probably not have been enough.

## Codecs
`go run ./experiments/codecs [FILE...]`, one core of a busy machine, best of five passes. The second data set is 5,000 records of Debian's
package index, of 790 bytes on average. Nothing was tuned to it. Times are in ns for each KiB.

| Unit | Codec | Policies: ratio | Encode | Decode | Debian: ratio | Encode | Decode |
|---|---|---|---|---|---|---|---|
| Value | LZ4 | 1.66 | 1,729 | 176 | 1.20 | 2,336 | 269 |
| Value | Zstandard | 2.23 | 7,987 | 3,130 | 1.57 | 14,805 | 5,953 |
| Batch of 20 | LZ4 | 2.48 | 924 | 153 | 1.83 | 2,321 | 259 |
| Batch of 20 | Zstandard | 4.35 | 2,523 | 753 | 2.62 | 5,657 | 1,624 |
| **Value and dictionary** | **LZ4** | **2.53** | **2,834** | **306** | **1.84** | **5,910** | **447** |
| Value and dictionary | LZ4 HC | 2.87 | 11,695 | 147 | | | |
| Value and dictionary | S2 | 2.55 | 2,255 | 414 | | | |
| Value and dictionary | Zstandard | 3.63 | 7,056 | 2,535 | 2.26 | 15,578 | 5,566 |

- **Each batch** compresses as well or better, but a get would decode 20 values to return one: 3 µs with LZ4, and 15 with Zstandard.
  The alternatives are a cache of decoded values, which is the memory that a replica does not have, or to compress only on the
  wire, which leaves the disk as it is ([wan-streams.md](wan-streams.md)).
- **Zstandard** costs as much for each value as the whole rest of a get through the Go client.
- **LZ4 HC** saves another 12% and halves the decode, but would take 1.2 cores of the writer at 100,000 writes/s. It is the next thing to try.
- **LZ4 with a dictionary** reaches the ratio of a whole batch on both data sets, and keeps random access.

Random bytes are stored as they are. The attempt costs the writer some CPU time outside its lock, and nobody else anything.

## Decisions
- **The writer compresses, not the forwarder.** Forwarding would shrink too, but the writer would have to decode each value to check it and to
  evaluate conditions, and one node's import would be limited by its one stream.
- **A value may use only a saved dictionary.** Every later writer has that one in its journal, so no failover can separate a value from
  its dictionary, and compression needs neither the writer's lock nor its epoch.
- **The hash is that of the original.** The state digest, backups and `verify` do not depend on the encoding, and every read checks the codec
  and the dictionary too. The price is that a copy decodes each value on both ends to verify it.
- **Dictionaries are never removed.** Counting their references would touch every path of the store, to free at most 512 KiB.

## Wrong guesses and traps
- The first dictionary was 16 whole values. It compressed as well as the trained one (2.60 with S2), but would have kept someone's deleted
  records on every disk for good. Training keeps only text that 16 keys share.
- The first trainer filled its 8 KiB with variants that differ in a digit at either end. Ignoring three bytes at each end made 4 KiB as
  good as 8 KiB had been (2.52 against 2.48).
- Backpressure counts the bytes of batches, while the writer holds pending values uncompressed. Zeroes shrink 250 times, so the
  window no longer bounded memory. Past 256 MiB of pending values, the writer stops compressing.
- The simulator's values were padded with spaces. Compressing them would have quietly stopped it from rolling segments and filling
  windows. Its seeds are unchanged, and a separate series has compression.

## What it changed elsewhere
Compaction started at garbage of 20% of the live data, which was now less than half as many bytes. The share now counts decoded
bytes, so the bound on disk use is what it was. With 300,000 keys, 5 s of retention and 20,000 writes/s, a follower wrote 31, 32 and 32 MB/s
before and 28, 29 and 28 after, and read 14 against 12 (alternating, busy machine). The gain is small because the log and the journal
are 20 MB/s of that.

The log's own compression gained nothing any more and was removed ([write-ahead-log.md](write-ahead-log.md)). With the rest unchanged,
saved writes rose from 92,000-105,000/s to 114,000-118,000/s, where the writer's lock was the next limit ([write-path.md](write-path.md)).

The first three main jobs with real compression were worse than the short values had promised: p99 87, 56 and, with smaller bulk
writes, 18 ms. In the two bad runs one spell during the first join made the tail, and the host was short of CPUs in all three.
