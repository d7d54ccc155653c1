# Apply and revert

## Problem
Policy in git had no way in: `import` cannot delete, preview or wait, and rewrites unchanged values. `revert` refused a bad import of 40,000 keys, because its plan was one push.

## One plan for both commands
A plan is a list of puts and deletes, each with the version that it was compared with. A repeat compares again, so there is no checkpoint file to go stale.
A delayed part of an interrupted run can fail a condition of the repeat. So after a failed condition the keys are read again, and only a third state is a conflict.

A push has 10,000 operations but only 1,000 conditions. Beyond 1,000 keys it uses the condition on the whole prefix, which an edit of another key also fails. A higher limit of conditions would have needed a format gate, and was not built.

## A revert's changes in pages
These were compared by reasoning; only the last was built.

| Option | Assessment |
|---|---|
| Page `PlanRevert` by key | The archive is in cursor order, so each page reads all later values again |
| List the prefix in the client, as `apply` does | Undoing one key would copy the whole prefix |
| **Page by archive position, and compare on the node** | Linear, with no state between pages. The client keeps the first change of each key |

## Measured
Six voters of `tidemark dev` and the client shared two cores of a busy machine, without other writes. The 40,000 keys had 1,000 bytes each, in parts of 250.

| Run | Seconds |
|---|---|
| `apply`, two runs | 5.8 and 6.4 |
| A second `apply`, which wrote nothing | 1.8 |
| `revert`, two runs | 6.5 and 5.7 |
| The repeat after SIGKILL or SIGINT | 4.9 to 8.7 |

The comparison was about 4 s of a revert. The archive read and decoded an index block for each replaced value, and now keeps the last block. That change came after these runs, and was not timed.

**Not measured:** the same beside peak writes, and the other clients' latency. `tidemark-bench fairness --cases apply-and-revert` does that. The parts of one round trip leave as a burst, which may delay others. If so, try spacing them with a rate limit.
