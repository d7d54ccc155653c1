# Fewer bytes from the busiest machine

## Problem
At 20,000 writes/s the writer sent 41 MB/s, and 84 with random values. A machine that sends about 65 MB/s then saved 12,800 writes/s, with a p99 of 21 s.
[Losing the dictionaries](erasing-deleted-data.md) and adding parity would have brought JSON to 70 MB/s too.

## Each value against each batch
`go run ./experiments/wirebytes [FILE...]`: batches of 20 writes, in bytes and µs for each write, with its key and request ID. Each client's part of a
batch is compressed by itself, so the number of clients matters. The second data set is 703 records of Debian's package database; nothing was tuned to it.

| Values in the batch | Clients | Policies: stored | Sent | Pack | Unpack | Debian: stored | Sent |
|---|---|---|---|---|---|---|---|
| Plain | 1 | 1,140 | 326 | 7.0 | 2.3 | 1,004 | 432 |
| Plain | 6 | 1,140 | 426 | 11.6 | 4.2 | 1,004 | 539 |
| Plain | 40,000 | 1,143 | 602 | 19.2 | 8.8 | 1,008 | 709 |
| **LZ4** | 1 | 734 | 401 | 6.9 | 2.0 | 901 | 474 |
| **LZ4** | 6 | 734 | 498 | 9.5 | 3.5 | 901 | 586 |
| **LZ4** | 40,000 | 737 | 737 | 4.5 | 0.2 | 905 | 874 |

Compressing only the batch sends a fifth less, but every disk, every join and every stream inside a region would carry 55% more. So both are on.
Zstandard still finds much of what LZ4 values share, because the first occurrence of each phrase is a literal in every value.

- Random values cost 4-9 µs each for nothing. Skipping batches after a failure would let one client's values decide whether another's are compressed.
- Decoding LZ4, sending the plain form and encoding again on arrival would get the best of both columns. The hash chain would then depend on every node's encoder giving the same bytes. Not built.
- **A benchmark that writes with one certificate shows the best case.** A fleet in which every write comes from another service gains nothing.
- A copy of values is not compressed further: the index does not keep their authors.

## One copy for each voter against one for each region
With voters placed 2+2+1, the writer can send two copies instead of four: its neighbor serves the lone voter, and one voter of the other pair serves the second.
No path gets a second hop between regions. But when the first of the remote pair stalls, the writer learns that half a round trip later, waits
60 ms, and needs another half to resend. That breaks I11, so this cascade was used only above 12 MiB/s, where four copies would exceed 500 Mbit/s.

A follower was bypassed when it made no progress, not when it was late. Lateness is also what a saturated writer sees, and more copies would make that worse.

It lost, and is now in `experiments/wirebytes`. `main-random` on twelve VMs (voters of 8 cores), with TLS, an MTU of 1,500 and 0.1% loss, for 15 s.
The first two variants ran alternately. At 100 writes/s these machines had a p99 of 35 ms over the floor.

| Copies from the writer | Saved writes/s, each run | p99 over the floor, ms |
|---|---|---|
| **Four** | 19,981, 18,414 | 98, 2,300 |
| Two | 12,521, 19,433, 15,567 | 9,167, 929, 5,378 |
| Three: only the writer's neighbor passes batches on | 18,891, 19,892 | 4,297, 688 |

The wrong guess was that the writer is the bottleneck. In the good run it sent a steady 103 MB/s. But six regions need a stream of 25 MB/s too, and every
relay follows the voter that is earliest. In a cascade that is the one that passes batches on. Four relays moved to it within a second, it fell behind, and so did the voter
after it. The relays then moved together from voter to voter, each of which sent 120-170 MB/s while they caught up. With four copies an overloaded voter
at least holds back no other, but that run can tip over in the same way.

So two voters of a region now divide the relays, and at a high rate a relay moves only for a gain of 100 ms. On twelve other VMs, alternately, for 12 s:

| Variant | Saved writes/s, worst run | p99 over the floor, ms |
|---|---|---|
| Relays follow the earliest voter | 19,085 | 74, 132, 2,955 |
| **Relays are divided and stay** | 19,950 | 89, 97, 127 |
| The same, with a cascade through the second voter of the pair | 20,011 | 196, 344, 233 |

With each host limited to 65 MB/s in namespaces, and with relays that stay with their voter, neither design carried 22 MB/s: two copies saved 24% of the load and four 34% (one run each).
On paper the cascade fits, at two streams for each voter, but only if something assigns all ten streams and paces catch-up. That is not built, so **random values at peak still need faster machines.**

The first version counted retransmitted bytes toward the rate. A paused voter that resumed could then start a cascade at any load, through itself, while it was behind.

## Bytes of one write

A write of 1 KiB of JSON
takes 730 bytes of a batch on disk. In transit that is 400 if one client sends all writes, 500 with six, and 730 if each has its own.
