# Decoding batches in parallel

## Problem

At the full size a replica stopped near 10,000 edits/s with idle cores. It decoded and applied one batch at a time, and read each base from the disk in turn.
A follower did the same before its log, the writer for each stream of forwarded writes, and a forwarding node for each message.

An edit costs about 40 µs of CPU time here, so four cores could apply 100,000/s. Only the 3 to 5 µs of `Store.Apply` need an order.

## Design

`syncutil.Pipeline` gives each batch a goroutine with three steps:

| Step | Runs | Work |
|---|---|---|
| Load | At once, for up to 32 MiB of decoded values | `madvise` asks the device for each base that may not be in the page cache |
| Prepare | For the two batches per processor that are next to the head | Decode the deltas whose bases are applied. If those are all, build and validate the batch |
| Commit | In order | Decode the other deltas, and apply the batch or pass it to consensus |

- **A base comes only from the store.** A delta whose base is in an earlier batch of the pipeline waits for Commit. So no value is made from a batch that could still fail its checks. The short window keeps such deltas few.
- **A batch without deltas stays on the connection's goroutine** if the pipeline is empty. Small writes therefore have no further wake-up.
- **One subscription at a time has batches in a pipeline.** Another one's copy waits until that batch is applied, and is used if it fails. With a shared pipeline, a subscription would skip a copy that is needed later.
- A backup parent's subscription drains its pipeline after each message. Otherwise its pull would stay ahead of the parent, and never end.
- `Feed.IsBusy` covers the batches in the pipeline. The stage `apply` omits the wait for earlier batches.
- The writer has a pipeline of 2 MiB and four messages for each stream, since every replica can have one. A forwarding node prefetches the bases of a message.

**A hash fits in Prepare,** where [signatures](batch-signatures.md) later put it. `Unpacker.decodeDelta` has each plain value in the processor's cache, and `Unpacker.DecodeThrough` the whole batch, right after `Parse`.
Both run before the batch is published, on replicas and followers. A batch with one late delta reaches that point only in Commit, so a check should use the delta batch, which has every entry and value hash.
For large batches of whole values to be hashed in parallel, `Store.NewUnpackTask` must give them a Load too.

## Gain

`experiments/deltas/leaf -cold -warm-up 0 -batch-length 40` feeds one store through a subscription, on four cores of an EPYC and a virtual disk that other work shared.
The builds alternated. `-keys 300000 -edits 200000` reads a quarter of the bases from the disk. Its runs last 2 to 15 s, and end before compaction begins.

| Edits/s (µs of CPU time for each) | Before | Pipeline without Load | Pipeline |
|---|---|---|---|
| A backlog, bases at least 40 batches old | 20,300, 13,900, 20,500 (68-79) | 42,300, 48,100, 47,400 (53-64) | **44,000**, 75,400, 81,200 (34-50) |
| A backlog, bases in the previous batch | 27,400, 25,100, 24,800 (53-55) | | 83,300, 86,500, 81,500 (33-37) |
| 12,000/s offered | (74, 69, 79) | | (50, 50, 52) |

`-keys 600000 -edits 120000` reads 35% of the bases from the disk. Here the later build also has other changes of the store and the delta log.

| Before | After |
|---|---|
| 11,800, 15,700, 9,600 | **13,800**, 46,500, 44,800. Six more runs gave 46,000 to 69,900 |

The run with 13,800/s used one core, and was not traced. Other work on the disk is the likeliest cause. In a traced run at 75,000/s, the flush of segments was busy for 90% of the time, so it is the next limit.

The other changes show only with a slow disk. These builds were patched to sleep for 1 ms in half of the reads of large values from files, which a prefetch cannot hide.
They ran `main-edits --records 40000 --rate 5000 --duration 10s` with three regions, all on five cores.

| | Before | Replicas and followers | And the writer and forwarding nodes |
|---|---|---|---|
| Saved writes/s | 3,432, 3,839, 3,358 | 4,989, 4,938, 4,995 | 4,969, 4,906, 5,003 |
| p99 over the floor, ms | 938, 949, 887 | 435, 223, 193 | 62, 205, 40 |
| Cores that the host withheld | 2.3, 0.9, 1.8 | 1.3, 1.2, 0.3 | 0.1, 1.4, 0.1 |

The withheld cores favor the last column, and the first lacks unrelated changes. The writer's part and the forwarding node's were not timed apart.

## Cost

A stream holds up to 32 MiB more, or one larger batch. `main --records 30000 --rate 8000 --duration 8s` has no deltas, and ran on the same five cores:

| Over the floor, ms | p50 before; after | p99 before; after |
|---|---|---|
| Replicas and followers | 6.1, 4.7, 6.9; 6.5, 7.8, 6.7 | 17, 10, 19; 18, 18, 21 |
| The writer | 6.1, 5.9, 7.2; 5.8, 5.5, 9.2 | 19, 17, 19; 15, 14, 33 |

The runs vary more than the builds. The first version did hand over every batch of a message but the last, even without deltas. That was removed afterwards, and not timed again.

## Not built

- **Bases from batches in the pipeline.** We expected a hot key to serialize a backlog. The second row above shows no such loss, since those deltas are cheap patches of values in memory.
- **Fetching a joiner's missing bases in Load.** Its parent sends those values whole instead.
- **Less CPU time for each edit,** beyond the reads above. The profiles of a full-size run at 13,000/s have no large part left in decoding. LZ4 compression takes 12 µs on each node, and [splicing](patched-values.md) does not pay.
  Decompression takes 7 µs on a relay, partly to verify what it has compressed.
- **Reusing the writer's 15 KiB for each value.** The allocation takes 10 µs, or 5% of the writer. But the sequencer's overlay keeps the value until it is applied, and a buffer that is reused too early would save a wrong value.
