# Large transactions on the writer

## Problem
The sequencer evaluated a transaction inside the voter's cycle. One value condition over 100,000 values of 15 KiB stopped
all writes and reports for 6 s, which caused an election. 1,000 prefix deletes over 240,000 tombstones took 5 s, and so did 50
deletes that were all refused as too large.

## Options
| Option | Verdict |
|---|---|
| Lower limits, or count tombstones and bytes toward them | Breaks programs that work today. Not built |
| Evaluate in slices inside the cycle, and lock the ranges meanwhile | A slice can still wait for the disk, and a revocation under a locked prefix waits for the whole scan. Not built |
| Evaluate on a snapshot, and start again if a key in a range has changed | Never finishes on a range with a hot key. Not built |
| Read on a snapshot outside the cycle, then keep the result current | Chosen |

A condition keeps up to 1,024 records that pass it and as many that fail it; a delete keeps its keys. Both then observe the
saved batches outside the cycle, and the unsaved writes inside it. The executor is the same for all transactions: it either has the
scans that it needs, or requests them and changes nothing. A missing condition is assumed to hold, so that one pass requests the rest too.

One witness would do for correctness. But in a queue, whose first key is always being deleted, it would be gone before each attempt.

## The step that remains
The largest delete is still encoded in one step. `BenchmarkLargestDelete` (250,000 keys, on a busy machine, one run of five each):

| | Step |
|---|---|
| Deleted ranges in the overlay instead of their keys | 72 ms |
| The task also allocates and touches the buffer of changes, and the batch grows once | 39 ms |

Every node then applies that entry as one batch, and later batches wait for it. Removing that wait needs range tombstones in the index.
