# Taking over from a failed writer

## Problem
The writer is the one node that cannot be masked. Silence took 600 ms to notice, and a slow disk eight writes. Measured figures
are the slowest write over the floor, in network namespaces on 14 cores of a busy machine, at 0.1% loss.

## Timeouts
From the fault to the first saved batch in virtual time (`TestFailoverTakesOneElection`):

| Fault | 600 ms everywhere | 250 ms beside the writer, 400 ms elsewhere |
|---|---|---|
| Pause | 920 ms | 575 ms |
| Loss of the writer's region | 1,130 ms | 930 ms |

The neighbor could notice a pause in tens of milliseconds, or skip the pre-vote when the connections close. Neither was built:
a needless election refuses every write in flight, and one broken link would then cause it. For the same reason the timeouts
grow after long silences. Ten minutes at 1% loss and 1,000 writes/s, on cores with a load average over 100, had no election.

## The neighbor often lacks the last batch
The first measured kill took two elections. us-west won, which the ranking allows only with a longer log, and it handed back 2 s
later: 393 ms, with p99 still at 282 ms afterwards (one run, 2,000 writes/s). Such a voter now sends the missing batches with its pre-vote,
as a witness does: 284 ms and 20 ms, with one election in each of three runs. At first a voter deferred only to a log that it could
extend. Two voters then had the same rank, and split the vote again and again in 3 of 300,000 seeds.

## A slow writer
A handover refuses nothing and costs about 300 ms, so its threshold can be lower. At 5,000 writes/s, with 200 ms for each write to
the disk, a threshold of 250 ms gave 638 ms, and 150 ms gave 525 ms (two runs each).

A writer with a tenth of a core still reports in time, and its disk is fast, so it was slow to give up the role: 2.5 s at peak. It now
notices that its own cycles are late: at 5,000 writes/s, 653 and 876 ms, against 1.0 and 1.5 s.

Those figures predate two corrections, which the full-size fault tests forced and which cost time that was not measured:
- The slow writer did not wait for its outstanding sync. If that failed, the epoch was already planned, so the writes were resent (P2)
  and no watcher was told. It now waits; after 1 s it hands over without the batch, and the epoch is unplanned.
- With 61 nodes on 8 cores the role moved between equally slow voters, once or twice in each of three runs. Followers now have a
  lower threshold than the writer, which waits 100 ms for their reports.

## A follower that resumes: not solved
When a paused voter resumes, other writes are late for a moment: 31 ms at 600 writes/s and 70 to 75 ms at 2,000. The guess was
the backlog that the writer ships at once. Pacing it gave 33 and 58 ms (medians of three, with overlapping ranges), so it
is only `experiments/replication/paced-backlog.patch`. In the slowest run every region was late, which suggests the writer or the shared machine.

## The thresholds

A voter gives up on the writer after:

| Voter | Silence |
|---|---|
| In the writer's region | 250 ms |
| Elsewhere | 400 ms, or 200 ms once one in the writer's region has given up |
| That has seen long silences end in the last 10 s, as on an overloaded machine | Three times the longest, up to 600 ms |

The writer hands over after:

| Cause | Writes in progress |
|---|---|
| `tidemark admin handover`, or a graceful shutdown | Resent in the next epoch; none is refused |
| A voter in `preferred_writer_region` has kept up for 2 s. Each further failure as writer within 30 minutes multiplies that by 4, up to 10 minutes | The same |
| Writes to the writer's disk have each taken over 50 ms for 150 ms, or its process has waited 70 ms for a CPU three times in a row; that still holds 100 ms later; and another voter has had no such write or wait for 2 s | The same |
| A storage error on the writer, or a sync of a batch that has taken 1 s | Those that it had not shipped are refused, and every watcher is told `stale` |
