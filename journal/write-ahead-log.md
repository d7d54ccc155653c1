# The write-ahead log: every header is a confirm record

## Problem
A batch whose sync failed on the writer must never come back (I3), although its bytes may be on the device with a valid
checksum. Recovery must also tell a torn tail from corruption, and the log must hold the epoch and the vote. All this sits
on the path of every write.

## Layout
| Option | Verdict |
|---|---|
| Typed records (batch, confirm, truncate, vote) that recovery replays | Rejected on paper. A truncation or a vote in the last record needs a confirm record of its own, so two syncs. A confirm record that is left over after a truncation must not match a new batch at its index. Trimming must carry the vote forward |
| Frames that name their predecessor, and count once they have a successor | Rejected on paper. One rule, but still two syncs for a vote, and the chain needs frames that trimming wants to drop |
| A separate superblock file | A second write and sync, to another place on the disk, for each append |
| **Each frame's header describes the whole log**: base, confirmed position, vote | Chosen. Recovery reads the newest header and checks one hash chain. Append, truncate, reset and vote are the same code and one sync each. The header costs 1 KiB of a block that is padded anyway |

The header is stored twice, in two sectors. With one copy, a flipped bit in the last header looks like a torn write, and
silently unconfirms batches that were acknowledged. Its checksum is salted, because recovery tests every block for a header
and a client chooses the bytes of a value.

I first planned to start a new segment at each recovery, and to skip stale segments by their first header. But a first
header whose sync had failed can vanish later, and hide the frames after it. Scanning everything has no such case, reads at
most 512 MiB of spare segments, and lets recovery continue in place.

A damaged log returns no batches, not its valid prefix. If a confirmed frame is destroyed, an older frame with the same
indexes, whose writes were refused, can complete that prefix.

Direct I/O alone does not make a recovered header durable: it can sit in the device's write cache after a failed sync.
Recovery therefore writes a new header before it returns. The fault layer's `OutcomeVolatile` exists to test that.

## Growing files or overwriting them
`BenchmarkAppend`, 16 KiB, three runs each, on a 32-core VM with ext4 on one virtio disk. Other jobs shared the machine (load
average up to 57), and the variants ran one after the other, so only large differences mean anything.

| | p50, µs | p99, µs |
|---|---|---|
| Growing | 483, 706, 464 | 3451, 5322, 4623 |
| Overwriting | 509, 472, 568 | 4242, 1794, 3074 |

I expected a factor of two at the median, and on this disk saw none. Overwriting stays because it needs two device requests
for an append instead of three, and no create, rename or directory sync at a rollover. A run beside a buffered writer seemed
to show a gain of 2-4 times, but that writer ended halfway through, so the run proves nothing.

Segments are not zero-filled in advance. That would need a background goroutine, and would help only the first lap.

## Compression
With five voters on one disk, write throughput stopped at 85,000 writes/s and 1 GB/s, half of it for the logs.
Batches of 100 JSON policies of 1 KiB, best of ten, one core:

| Codec | Ratio | MB/s | MB/s on random values |
|---|---|---|---|
| S2 | 2.64 | 895 | 1950 |
| **MinLZ, super fast** | 2.62 | 1036 | 3165 |
| MinLZ, fastest | 2.69 | 921 | 2079 |
| Zstandard, fastest | 4.33 | 224 | 252 |

Zstandard is slower than the disk. S2 was built first, and turned out to be deprecated in favour of MinLZ. Compressing is about
as fast as this disk, so it frees bandwidth but saves no latency; frames under 32 KiB are left alone. On incompressible
values it costs about 0.3 ms for each MB. These are figures for the codec alone, not for a cluster.

It was removed once [the values themselves were compressed](value-compression.md). At 117,000 writes/s a voter then wrote 122 and 123 MB/s
with it, and 124 and 118 MB/s without (two alternating runs each), at the same rate of writes.

## Found by fuzzing
A header with a valid checksum and a payload size of 4 GiB made recovery resume 4 GiB past the end of the file.

## The steps of recovery

1. Test every 4 KiB block of every segment for a header, and take the one with the highest sequence number.
2. Read the batches from its base through its confirmed position. Where several frames hold an index, the newest counts.
3. Check that they form a hash chain from the base to exactly the confirmed position.
4. Add the newest frame's payload if it was shipped and continues the chain to the shipped hash.
5. Write and sync a new frame with that header and payload, because the one just read may itself not be durable.
