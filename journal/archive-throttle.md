# Throttling writes by the archives' backlog

## Problem

No write waited for an archive, and a store trimmed once its archive was 4 GiB behind. Under one load all voters fell behind together, and saved changes reached no archive ([K363](bugs/K363-archives-fall-behind.md)).
A faster archive only moves that load, so the writer must slow down.

## Options

All but the last were rejected on paper.

| Signal | Verdict |
|---|---|
| A voter stops applying batches while its archive is behind | It becomes stale, installs a snapshot, and has the gap anyway |
| The writer's own backlog | One slow archive slows the cluster, and one failed archive ends the protection |
| The least backlog of any voter | Under sustained overload, one disk has the only copy |
| A field of the consensus reports | It puts the archive into the protocol and its search, for a value that changes over seconds |
| **The backlog that half of the working archives stay within,** which the writer polls every 250 ms while it saves changes | Chosen. A slow minority slows nobody, and copies files from the others |

Stopping at a threshold would stall barriers and commands for whole polls. So the rate is 1 GiB/s at an eighth of the limit, and halves with each further 32nd, down to 64 KiB/s.
A throttle of requests cannot bound deletes, which is [K410](bugs/K410-large-delete-outruns-the-archive.md).

## Runs

Three voters and the load shared 4 cores of a busy machine. Values had 15 KiB, and a marker was written about once a second. Each row is one run.

| Build | Load | Writes/s | Markers missing | Markers that only an archive had |
|---|---|---|---|---|
| Stored bytes are copied; no throttle | JSON, 60,000 keys, 135 s | 3,700 | 0 of 102 | 26 |
| The same, with a sleep of 1 ms for each archived change | Random, 12,000 keys, 112 s | 3,600 | **15 of 85** | 27 |
| With that sleep and the throttle | The same, 123 s | 3,500, then about 600 | 0 of 105 | 1 |
| With that sleep and the throttle | The same, 350 s | About 600 after 70 s | 0 of 292 | 53 |

The first row proves little, since the cores ran out at a third of the rate that showed the bug. Hence the sleep, which makes the archive the bottleneck. The gain of copying stored bytes was not measured alone.

## Cost

A throttled writer looks like a slow link. In the last run clients offered eight times what it took, so their node's queue filled and it refused the excess as overloaded.
That queue is bounded in bytes, and held up to 15 s of writes at 9 MB/s. So 13% of the accepted writes timed out as unknown. Each node now [bounds that queue in time](flow-control.md#following-the-measured-capacity).
