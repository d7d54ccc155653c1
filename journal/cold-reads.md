# Reads beyond the page cache

## Problem

With 5.4 GB of data, a node answered 98,600 gets/s with 12 GiB of memory and 18,900 with 2 GiB. It loaded whole segments that evicted each other, then read them through page faults, and a batch of gets waited for the device one key at a time.

## Design

Every 5 s the store compares its files with the available memory, or with what its cgroup leaves. If they exceed that, it loads no segment. A read asks `mincore` whether its pages are cached, and otherwise uses `pread`.
The prefetch of a batch calls `MADV_WILLNEED` for up to 64 values, so the device reads them in parallel without further goroutines.

| Rejected on paper | Reason |
|---|---|
| Load segments up to the cache's size | Reads of the others evict them, and their reads then wait in page faults |
| Detect evictions with `mincore`, and pause the loading | Any machine evicts unread pages in time, so a store that fits would lose its fast path |

## Result

The gain is not measured. `BenchmarkColdGets -cache-size 0 -zipf 0` gave 23,000 gets/s on a saturated host, and the comparison without the prefetch did not finish. No run had a limited cache.

## Bases of edits

[K874](bugs/K874-cold-page-cache-slows-edits.md): the bases of edits counted as heavy cold reads, so a node loaded its whole store, 16 segments at once, ahead of the reads that it waited for.
From 200 edits/s on, cold reads are now never heavy. A segment is then loaded after 256 reads, in turn with other bulk reads, and only while the store fits the page cache.
A segment's file stays open after its first uncached read, since opening it took seven system calls besides the read. Compaction reads a victim from the page cache if it is still there.

`experiments/disk -workers 2 -phases 1 -phase-length 40000` times the first 2 s of the peak after an import, which bypasses the cache. Three alternating runs:

| | 3896344 | After, with parallel decoding |
|---|---|---|
| Bytes read for each edit | 55,092, 49,879, 55,106 | 3,696, 3,684, 3,680 |
| p99 of decoding 100 edits, ms | 38, 33, 29 | 5.8, 6.0, 4.6 |
| Edits/s, of 20,000 | 15,407, 17,514, 20,049 | 20,038, 20,040, 20,046 |
| CPU time for each edit, µs | 112, 100, 80 | 52, 74, 53 |

Before parallel decoding, one run gave 3,687 bytes and 5.5 ms, so the gain is this change's. This store is a fifth of the full size, and this disk is faster than those that showed the bug.

**Cost.** Beside edits, clients' cold reads warm a store with one load at a time, which was not measured. Without edits nothing changes: `tidemark-bench replica` on five cores
gave 220,000, 278,000, 229,000 and 207,000 cold reads/s before, and 300,000, 269,000, 270,000 and 286,000 after. Two further pairs shared their cores with another benchmark, and gave 208,000 and 173,000 before, and 139,000 and 132,000 after. A process keeps up to 4,096 more descriptors, and at most an eighth of its limit.

Loads were not turned off for edits. A cold read costs about 25 µs of CPU time in a virtual machine, so a load pays once a fifth of its values are read. No run had a limited page cache.
