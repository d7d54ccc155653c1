# What the fixes after 0.4.0 cost the main job

**Question.** About 120 fixes changed the writer's queues, the archive, admission, watches and the forwarding of writes. Did the main job get slower?

**Method.** `tidemark-bench --loss=0.1 main --duration=180s` on an otherwise idle machine with 32 cores, alternately on bde1430 and dab6216, three times each.
That is 20,000 writes/s on 2M records with a join every 9 s. Every run checked every answer, and none refused a write or failed a read.

| Commit | p50, ms | p99 | p99.9 | Slowest join is complete, s | Writer's cores | Cores that the host withheld |
|---|---|---|---|---|---|---|
| bde1430 | 18.9 | 45.2 | 60.9 | 5.87 | 2.06 | 1.91 |
| dab6216 | 9.0 | 21.2 | 27.6 | 4.00 | 2.01 | 0.13 |
| bde1430 | 8.8 | 17.9 | 31.4 | 3.82 | 2.03 | 0.10 |
| dab6216 | 9.9 | 20.3 | 28.0 | 3.90 | 2.06 | 0.41 |
| bde1430 | 10.1 | 22.3 | 34.7 | 4.84 | 2.12 | 0.40 |
| dab6216 | 9.4 | 18.8 | 28.7 | 3.74 | 2.04 | 0.18 |

**Result.** No cost is visible: the new p99 of 18.8 to 21.2 ms lies within the 17.9 to 22.3 ms of the two undisturbed old runs.
The fixes were timed only together, and without the repairs that followed their reviews. The entries of single bugs give the costs outside this job.

## After the work on the full size

The same machine type ran bde1430 and 8b33a110 alternately: `main --duration=54s`, and then `main --records=500000 --duration=15s --mirrors=10000 --mirror-regions=ap-south --join-interval=0`. No write was refused.

| Commit | p50, ms | p99 | p99.9 | Slowest join serves; is complete, s | Writer's cores | Mirrors' p99, ms | Cores that the host withheld |
|---|---|---|---|---|---|---|---|
| bde1430 | 25.0 | 126 | 146 | 1.61; 6.94 | 1.99 | 302 | 4.36 |
| 8b33a110 | 9.9 | 20.4 | 24.4 | 0.93; 3.89 | 2.13 | 223 | 0.24 |
| bde1430 | 8.9 | 17.8 | 29.1 | 0.94; 3.60 | 2.07 | 221 | 0.09 |
| 8b33a110 | 8.5 | 17.5 | 23.2 | 0.96; 3.59 | 2.03 | 168 | 0.08 |
| bde1430 | 7.8 | 15.2 | 19.2 | 0.95; 3.18 | 1.87 | 243 | 0.01 |
| 8b33a110 | 8.1 | 16.1 | 24.1 | 0.96; 3.54 | 2.01 | 234 | 0.05 |

Both builds follow the withheld cores. The new median p99 of 17.5 ms lies between the two undisturbed old runs, so a cost of about 1 ms is neither shown nor ruled out.

## With signatures

The first method ran bde1430 and 10bfdb47, and [the manual](../docs/performance.md#beside-the-previous-release) has each run. This time a cost is visible.
In the two undisturbed pairs the p99 rose from 16 and 19 ms to 22 ms. The slowest join serves after 1.9 s instead of 0.95 s, and is complete after 5.0 s instead of 3.6 s.
At a fifth of all requirements, on a saturated machine, the p99 rose from 1.3 to 2.4 s to 3.4 to 4.7 s. [Signatures](batch-signatures.md) are the likeliest cause, but the other fixes since 8b33a110 were not timed apart from them.
