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
