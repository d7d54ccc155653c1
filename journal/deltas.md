# Deltas between nodes

## Problem

A policy has 15 KiB, and a write changes about ten of its fields. Each such write cost 5.5 KB on every link, and three codec passes on the writer.
The main job at that record size collapsed.

## The codec

`go run ./experiments/deltas/codecs`, best of 15 passes on a busy Xeon. The files are 546 pairs of consecutive versions from this repository's history, of 6 to 30 KB.
The matcher was written before the YAML documents and the files were measured. Its limit was a quarter of the value here; the 5% of JSON writes that it gives up on are new documents, which the other rows include.

| Codec | JSON: bytes | Encode, µs | Decode, µs | YAML: bytes | Files: bytes | Encode, µs |
|---|---|---|---|---|---|---|
| **Matcher of 16-byte blocks** | 119 | 8.1 | 1.5 | 407 | 330 | 6.3 |
| LZ4, with the base as its dictionary | 394 | 31 | 1.7 | 354 | 276 | 22 |
| S2, likewise | 349 | 29 | 2.9 | 316 | 245 | 25 |
| LZ4 alone | 5,345 | 18 | 2.7 | 3,604 | 6,383 | 30 |
| S2 alone | 5,266 | 18 | 7.9 | 3,553 | 6,108 | 30 |

The sizes are alike. The matcher is three to four times as fast, can give up early, has no window of 64 KiB, and its decoder is 30 lines in any language.

- With the limit of a quarter, it accepted 99% of the YAML *rewrites*, at the size of LZ4, and every node would have paid to decode them. At an eighth it accepts none.
- We expected S2's assembly to halve the cost of compressing on each node. It gains nothing, and decodes three times as slowly.

## Which base

| Option | Why not, or why |
|---|---|
| The key's previous version. Batches and the log could then hold deltas, and `Apply` would decode them | Under Zipf traffic at 20,000 writes/s, about 46% of the writes are to keys that change again within a round trip. Their previous version is another client's branch, so the writer would have to compute a second, larger delta. A voter with a bad base could not apply its own log |
| **A saved version that the delta names** | One delta serves every hop. Stores keep replaced versions for at least 5 s. An unsaved version is never a base, so a number that a failover reuses does no harm |

The 46% is computed from the distribution, and was not measured. The forwarding node tries up to 16 recent versions, since a hot key changes between a client's read and its write.

A receiver decodes before consensus or the store sees the batch, off the voter's lock. So neither changed, and no file can hold a delta batch: `batch.Parse` refuses it.

## A missing base

The receiver ends its stream, and the sender repeats the rest whole. That needs no new message, and every cause has one cure.

- The first design sent every *retransmission* whole. On a congested link that multiplies the traffic by ten when it is least affordable.
- The second sent whole values for 3 s. The timeout of a retransmission grows to 8 s, so a follower could have received the same delta for ever. The backoff now counts batches.
- A store's write buffers hold 200 ms of the peak. A subscriber that lagged by more would have received ten times the bytes, and lagged further. So the packed batches have a cache of their own.
- A put, a delete and an increment of one key in one transaction would have kept the put's delta. It has a test and a mutation.
- The first commit gave encoded writes to a test's writer that did not decode them, and it saved empty values. The sequencer now refuses such a write.

## Gain

`tidemark-bench main-edits --records 50000 --rate 12000 --duration 12s --join-interval 0 --replicas ap-south=1`, with six voters, on one 32-core machine with tmpfs.
The builds alternated, and differ in `Features.HasEncodedValues` and one commit.

| | Whole values | Deltas, encoded once |
|---|---|---|
| Saved writes/s | 4,598, 7,214, 7,516 | 9,899, 12,147, 12,154 |
| Refused writes | 93,834, 63,307, 56,340 | 20,047, 358, 0 |
| Bytes on a link for each write | 5,578, 5,605, 5,633 | 953, 670, 629 |
| MB/s between regions | 257, 459, 567 | 172, 126, 111 |
| p99 over the floor, ms | 4,936, 1,893, 2,724 | 4,289, 828, 414 |
| Cores of the writer; of a follower | 2.2-3.2; 1.4-2.0 | 2.3-2.6; 1.5-1.7 |
| Gap in the archive | None | None |

The bytes meet the target of 1 KB. **The latency does not, and 20,000 writes/s were not run.** The nodes and the load generator, which takes 7 cores, use nearly the whole machine at this rate.
In the first pair the host also withheld cores. The benchmark reported no figure for the leaf.

## Encoding once

The writer used to decompress a forwarded message, compress each value, and compress the batch. Now the forwarding node compresses the values, and the writer only decodes LZ4 and compresses the batch.
A small forwarded message no longer gets Zstandard. A large one, as of an import, still does.

`main --records 50000 --duration 7s --join-interval 0`, with values of 1 KiB, on the 32-core machine, alternating as above:

| | Before | Encoded once |
|---|---|---|
| 20,000/s of JSON: the writer's cores | 3.06, 2.90, 2.98 | 2.79, 2.77, 2.71 |
| Cores of a replica with clients | 1.27, 1.25, 1.27 | 1.27, 1.26, 1.25 |
| p99 over the floor, ms | 43, 16, 15 | 19, 14, 14 |
| MB/s between regions | 171, 176, 177 | 181, 182, 182 |
| 10,000/s, incompressible: the writer's cores | 2.71, 2.63, 2.60 | 2.59, 2.60, 2.64 |
| p50; p99 over the floor, ms | 5.9, 5.3, 5.1; 13, 11, 9 | 5.0, 5.1, 5.3; 12, 10, 13 |

It saves 7% of the writer, and costs 3% more bytes between regions. The profile had promised up to 23%, of which the compression of the batch remains.

## The archive

It stores a value as the delta that arrived, if the base is earlier in the same file, in chains of up to 16. That needs no encoding, and each file stays self-contained for expiry, purges and repair.
Each delta has its own checksum, so that a corrupt base does not mark its dependents as corrupt. With 50,000 keys and 60,000 edits, each of the current version, the archive takes 2,079 bytes for a write whose whole value has 5,346.
That run needed no copy of a replaced record. A write that needs one now costs that copy and a delta, instead of two values.

A base in an earlier file would save most of the rest, but then a file could be neither verified nor removed by itself.

## Stored deltas

Deltas in transit make every node read the base, and compress and write the whole value. `go run ./experiments/deltas/stored` compares that with a replica that appends
the delta, and writes a whole value only when a chain reaches its limit. It has 10,000 keys and 100,000 writes, and keeps its log in memory. The ranges are of three passes on a busy machine.

| Longest chain | A write: µs | Bytes written | Values read | A get: µs | Values read |
|---|---|---|---|---|---|
| 0, as in the product | 51-54 | 5,347 | 0.95 | 6-10 | 1.0 |
| 3 | 10-13 | 1,365 | 0.75 | 13-16 | 2.3 |
| 7 | 6 | 768 | 0.60 | 14-38 | 3.2 |
| 15 | 4-6 | 514 | 0.41 | 12-13 | 3.8 |

A profile of a follower agrees with the first row: 60 µs for each edit, of which LZ4 is 34. At 20,000 writes/s that alone is over one core on this machine, so **a leaf cannot meet its target of one core this way.**
Chains of 3 would cut a write's time and bytes to a quarter or less, and double the time of a get of a large value. Beyond the page cache, a get would need 2.3 reads of the disk.

The product keeps whole values for now. The requirements have 50 reads for each write, and the prototype leaves out what makes chains hard:

- Compaction must fold a chain before it frees the base, and a purge must do so for text that an edit removed.
- Joins, backups and repair copy one value at a time, and verify it by itself.
- A delta's base is often not the previous version, so the index must keep replaced versions past the trim point.

[patched-values.md](patched-values.md) continues from here, and corrects the prototype's estimate.

## The rules in full

This is the behavior when format version 4 was introduced. The manual has what users rely on.

### When a write travels as a delta

The node that takes a write encodes each value once. It uses a delta if all of these hold, and otherwise compresses the value:

- The value has at least 2 KiB, and the delta has at most an eighth of its size.
- The client may read the key. The size of a delta shows how similar two values are.
- The base is a saved version of the same key that the node holds: the current one, or one of the 15 before it that were replaced in the last 4,096 transactions.
- The writer does not have `disable_compression`.

So a client gets the smallest traffic by editing a version that it has just read from the same node.

The writer and every other node decode the delta with their own copy of the base, check the result against the value's hash, and compress or patch it for their store.
A node passes the bytes that it received on to its subscribers, and keeps the last 32 MiB of them in memory for that. A voter acknowledges a batch only after the whole values are in its log.

### Patched values

A node does not compress every version of a key that changes often. It stores a **patched value**: a copy of a recent version's compressed form, the **origin**, and one delta from that.
It compresses again when the origin is 5 to 10 s old, or the delta exceeds a sixteenth of the value. A read of a patched value of 15 KiB takes about 1 µs longer.

A patched value still holds the text that its edits have removed. Only batches have such values: compaction, the archive, joins and backups compress them.
So a store keeps removed text until it has also trimmed the key's edits of the next 10 s. `purge-history` trims those with the rest.

### When a node lacks the base

| Node | What happens |
|---|---|
| A voter that has yet to apply the base | It waits for up to 400 ms, and then lacks the base |
| The writer | It ends the stream, and the forwarding node repeats its pending writes with whole values |
| A follower | It ends the stream. The writer repeats the batch whole after 0.5 s or more, and sends the next 1,000 whole too |
| A replica, or a voter that catches up | It subscribes again, for whole values, until it has applied 1,000 more batches |
| A node that is still copying values | It receives whole values until it has all. [That has since changed](joiner-deltas.md) |
| A subscriber that is more than those 32 MiB behind | It receives whole values |

A voter logs `asking a node for whole values` with the cause. No write is refused or lost in any of these cases.
