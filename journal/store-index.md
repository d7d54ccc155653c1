# The index is laid out for cache misses

## Problem
2M keys must fit in a replica of 450 MB, serve a million gets a second on each core, and be exported and installed in about a second.

## Roofline
Random 64-byte loads over 256 MiB on the test machine (a virtual machine; 4 KiB pages unless stated), two runs under other load:

| Access | ns for each load |
|---|---|
| Each depends on the previous one | 340-411 |
| The same with transparent huge pages | 184-216 |
| Independent | 12-19 |

So instructions hardly matter. A get is at least three dependent misses (bucket, slot, value): about 1.1 µs when all miss, and less
with skewed keys. Work on many keys can be 20 times cheaper for each miss, if the misses are taken together.

## Tried
2M keys of about 37 bytes, 1 KiB values, `experiments/pebble`. The first two rows are single runs on a busy machine (load average about 70).

| Version | Apply, µs for each overwrite | Export and install, s | Zipf gets/s, one core | Restart, s |
|---|---|---|---|---|
| Fixed 64-byte slots, keys in a separate arena | 3.8 | 1.58 | 479,000 | 5.2 |
| Keys inside the slots; groups of 64 are prefetched | 1.6 | 0.62 | 649,000 | 3.1 |
| The same with the lock below, quiet machine, three runs | 2.1-2.7 | 0.68-0.73 | 760,000-1,035,000 | 2.4-3.0 |

- **Huge pages: rejected.** They halve a dependent miss, but first touching 256 MiB took 0.9-1.0 s instead of 0.2 s, with single stalls of
  10-17 ms. That would land in the join time and inside the write lock.
- **Prefetching values.** Touching only the first and last byte of each value gave 758,000 uniform gets/s, every fourth cache line 743,000,
  and every line 974,000, against 420,000 without groups. The hardware prefetcher does not help within 1 KiB.
- **Prefetching the ordered search: little gain.** Two rounds of 16 slots replaced eight dependent misses, and a create went from 5.5 to 4.6 µs
  (3.3-4.1 µs when quiet). It loads 96 cache lines to save 6 misses. Abbreviated keys in the leaves would do better; creates are not the main job.
- **Searching for 64 new keys in lockstep: rejected.** All the misses of one level overlap, but every comparison is then made twice. A create took
  3.25-3.35 µs instead of 3.73-3.79 (two runs side by side), which is not worth 45 lines.
- **A Go map** would have been less code, but needs a second structure for collisions, and cannot be prefetched. Not built.
- **A plain list of revisions** was rejected on paper: the hottest Zipf key has 65,000 retained revisions, and each checkpoint and each old
  watcher would walk them under the lock. Skew-binary jump links cost 8 bytes and two prefetched misses for each write.

## Creating keys
The lockstep search was tried again, because it bounds an import. The first attempt only warmed the cache for an ordinary search. Now its
result is a hint, which `Set` checks against the two neighbours; a key that arrives in order tries the position after the previous one. µs for each create, busy machine:

| Keys, order | One at a time | Lockstep | Lockstep, with all of a level's loads in one loop |
|---|---|---|---|
| 2M, random | 2.7-3.0 | 2.4-2.7 | 1.8-2.0 |
| 10M, random, one run | 4.6 | 2.9 | |
| 2M, sorted | 0.43-0.56 | 0.53-0.62 | |

With a function call for each load, few misses overlapped. Abbreviated keys were rejected on paper: the keys of one leaf differ only after a long
common part such as `5/rule-`, so they would need 8 bytes each, 23 MB for 2M keys.

## The lock
With `sync.RWMutex` and four readers, 12% of the readers' time went to shared counters. The replacement counts readers in 64 shards.

Its first version parked on a `sync.RWMutex` after spinning, and that was wrong: Apply's p99 beside four readers was 7.4-8.0 ms on a quiet machine. A
parked reader is handed the lock before it runs, so the next writer waited for the scheduler, which made more readers park. Parked readers are now only
woken, and try again. One run of each, back to back on a busy machine (load average 40-60): p99 fell from 6.6 to 0.72 ms beside four readers, and
from 2.0 to 0.72 ms without them.

A writer that waits for a descheduled reader lets other readers in meanwhile; see [read latency](read-latency.md).

Lock-free reads with a sequence lock were not built: a torn slice header is not memory-safe in Go, and the race detector could no longer check the store.

## Against libraries
`go run .` in `experiments/structures`, 14 cores of a shared host, lowest to highest of three runs. All three structures stay.

| Hash table, 2M keys | Memory, MB | Insert, ns | One lookup, ns | Lookup in a group of 64, ns |
|---|---|---|---|---|
| **`hashtable`** | 34 | 115-173 | 254-336 | 50-61 |
| `map[uint64]uint32`, which ignores equal hashes | 75 | 253-322 | 379-486 | 162-206 |

| Deque, 1.05M entries of 64 bytes | Memory, MB | Append and remove, ns | Longest pause under the lock, ms |
|---|---|---|---|
| **`deque`** | 67 | 26-30 | 0.5-6 |
| `gammazero/deque` | 134 | 57-64 | 94-109 |
| A slice | 84 | 196-375 | 185-618 |

| Lock, beside a batch each millisecond | Gets/s with 7 readers | With 28 | Apply p50, µs, with 7 and 28 | Apply p99, ms, with 7 and 28 |
|---|---|---|---|---|
| **`rwlock`** | 3.8-4.3M | 10.0-10.4M | 53-58 and 34-46 | 2.8-4.8 and 0.5-9.1 |
| `sync.RWMutex` | 2.3-3.0M | 2.8-3.9M | 127-142 and 264-396 | 0.7-1.5 and 1.1-2.0 |
| `xsync.RBMutex` | 2.7-3.4M | 5.1-6.6M | 354-421 and 876-1,055 | 2.7-4.3 and 5.7-8.3 |

The standard lock stops at about 3M gets/s, with no other work, and that is the target for a whole replica. Its apply p99 was lower than ours here; we did not trace why.

## Reusing memory
Free lists by size kept 1.5 GB without a live key, after churn with growing key lengths. Releasing only empty chunks would fail as soon as one key in 600 survives, and moving
keys would touch the hash table, the leaves and the history. A bit for each word now marks where an item (a slot, above) begins, for 1.6% more memory. New items fill the gaps by next fit,
in chunks of which an eighth has been freed. The same bit tells whether an old `ValueID` still points at an item.

## Garbage collection
The index has no pointers, so marking is cheap, but `GOGC=100` lets garbage grow as large as the index: a replica used 770-990 MB.
`internal/platform/gcpacer` sets the percentage after each cycle for a fixed headroom. With 64 MiB, a replica of a three-region cluster at 20,000 writes/s
held 397-425 MB while its history filled to 70% (one run); the headroom is now 48 MiB. Its peak during the import was 577 MB: the 5 s minimum of history and the
write backlog are not bounded by the steady-state limits.
Moving the index out of the heap would also help embedded replicas, whose process keeps its own policy, but needs manual lifetimes. Not built.

## Other sizes
`experiments/pebble -keys N -value-size S`, single runs on a busy machine (load average 40-170), so only the orders of magnitude count.
Gets are about twice as fast on a quiet machine.

| Keys, value size | Create, µs | Overwrite, µs | Zipf gets/s, one core | Join: serving / complete, s | Restart, s | Anonymous MB |
|---|---|---|---|---|---|---|
| 1,000, 100 B | 1.6 | 0.7 | 3,237,000 | 0.01 / 0.1 | 1.5 | 145 |
| 2M, 1 KiB | 5.0 | 1.6 | 560,000 | 0.77 / 10.7 | 6.6 | 462 |
| 20M, 100 B | 7.4 | 0.7 | 432,000 | 7.3 / 32 | 89, then 24 | 2,933 |
| 2,000, 1 MiB | 5,700 (disk) | 5,400 (disk) | 2,400, partly cold | 0.01 / 6.9 | 3.8 | 79 |

The 89 s restart was a real fault: the checkpoint interval counted only bytes, and 2.5 GB of small creates take far longer to replay than to read.
It now counts changes too. That raised the write amplification of this import from 1.06 to 1.30.

## Embedded reads
`tidemark-bench embedded`, busy machine: 272,000 gets/s on one core with 2M keys (one run, perhaps still warming), and 512,000-537,000 with 400,000
keys. A profile of the second puts about 65% of the time in the three cache misses and 20% in the layers above the store, so removing those layers would not
reach a million a second. `View.VisitRecords` overlaps the misses of several keys: 792,000 against 512,000 in the same run.

On the quiet machine, with 2M keys and before values were compressed, two runs gave 680,000-689,000 gets/s, and 961,000-1,067,000 in groups. The 272,000 was a page cache that was still
filling. A get of 1.45 µs spends about 0.15 on the bucket, 0.3 on the slot and 0.3 on the value and its segment. A get that misses no cache takes 0.58 µs, of which 0.24 are above the
store and 0.10 decode the value. A million a second needs both fewer dependent misses and fewer layers:

- **Huge pages, again: no gain.** Collapsing the heap after it was filled, which avoids the stalls above, gave 595,000 and 666,000 gets/s against 689,000 and 680,000. Loading
  segments into huge pages of the page cache mapped only a seventh of them that way, and gave 680,000. The likely reason is that the host's pages stay small.
- **A cache of decoded values: not built.** It would hold the frequent keys, whose reads are already the cheap ones.
- **A value's address in the bucket: not built.** It would overlap two of the misses, for a fifth of the time and 32 MB.
- **A path for one key that skips `View`: not built.** It would save about a tenth, and repeat the checks of a read.

One reader of a cold store made 6,000 gets/s for seconds. By arithmetic, not by a trace: it barely reached the rate at which segments are loaded 16 at a time, and those loads then slowed it below
that rate. The state now ends only below 100 cold reads a second. That change was not timed by itself.
