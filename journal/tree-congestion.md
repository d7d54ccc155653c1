# The relay tree where bandwidth is short

## Problem

[A hundred replicas on 25 machines](deep-fleet.md) fell up to 15 s behind and changed their parents 1,343 times ([K750](bugs/K750-relay-tree-collapses-without-spare-bandwidth.md)).
A machine could send about 6.2 copies of the journal, and had four replicas. The tree needs four copies from each machine on average, so a solution existed.

## Reproduction

`sim.RunCongestedTree` runs the production `tree.Selector` with a bandwidth for each direction of each machine. In each step of 5 ms the streams that have data
share a port equally, and pulls follow the rules of `subscription`. The model has no socket buffers, no slow start and no delay of reports.
It forms a tree of 102 replicas, limits the bandwidth for 70 s, and samples every replica's lag. A slowdown leaves one machine a third of its bandwidth for up to 1 s.

The earlier code had 217 to 1,166 changes of parent, a depth of 11 to 16 and 5.8 to 6.2 copies from one replica, much as on the machines. It showed three causes:

1. **A late replica doubled its own traffic.** It pulled from its backup parent while its parent sent the same batches, and kept each replaced subscription for 3 s.
   Four replicas with two streams each need eight copies, so none of the streams kept up. That state sustains itself.
2. **All children of a late parent left together,** although one fewer would have sufficed. The next search for a shallower parent then filled their positions.
3. **Nobody left a parent whose backup was no better.** With 3.5 copies for each replica there were 2 to 20 moves, and the lag grew without end.

## Design

The cheapest reaction comes first. A parent that has stopped is left after 300 ms as before, and a pull still starts within 9 ms.

| After | Reaction |
|---|---|
| 100-200 ms behind a neighbor's reported head, while the parent delivers | The replica ends its backup and replaced subscriptions. It restores the backup after 1 to 8 s without a backlog, or once the parent is silent for 300 ms |
| 500 ms in which its stream's backlog has not shrunk by 5% | It tells its parent. A parent with two such children lowers its limit on children by one, and the newest child moves. The limit rises by one about every 4 minutes |
| 2 to 8 s, times a random factor of 0.5 to 1.5, of such a backlog, of pulls, or of a stale parent | The replica moves by itself |

Each suspension and each such move doubles both delays, and 30 s without one halve them. During that backoff a replica moves up only from below depth 9.
A backlog that shrinks triggers no move, so a replica that catches up does not make its siblings leave.

## Figures

Means of five seeds. The lags are those of the last 40 s, and the greatest is that of all 70 s.

| Replicas on a machine | Its bandwidth, copies | Slowdowns | Moves | Greatest lag, s | Median, s | p99, s | Most copies sent |
|---|---|---|---|---|---|---|---|
| 4 | 6.2 | None | 572 → 126 | 43 → 1.6 | 12 → 0 | 38 → 0.39 | 6.0 → 4.3 |
| 4 | 6.2 | Every 2 s | 464 → 171 | 40 → 2.0 | 13 → 0.005 | 34 → 0.89 | 5.9 → 4.4 |
| 4 | 5 | Every 2 s | 159 → 324 | 45 → 6.5 | 19 → 0.6 | 41 → 3.9 | 5.0 → 4.0 |
| 4 | 10 | Every 2 s | 262 → 76 | 6.0 → 0.6 | 0 → 0 | 4.5 → 0.12 | 4.6 → 4.4 |
| 1 | 5 | Every second | 157 → 52 | 12 → 0.6 | 4.7 → 0 | 10 → 0.14 | 4.8 → 4.1 |
| 1 | 3.5 | None | 7 → 116 | 28 → 2.5 | 17 → 0 | 27 → 0.44 | 3.5 → 3.2 |

Each row below omits one change. They precede the rule that continuous pulls count as a late parent. Four replicas share 6.2 copies, without slowdowns.

| Variant | Moves | Greatest depth | Greatest lag, s | p99, s | Most copies sent |
|---|---|---|---|---|---|
| All changes | 111 | 8.8 | 1.9 | 0.28 | 4.5 |
| Pulls are never suspended | 218 | 18.6 | 18.2 | 14.7 | 5.5 |
| No limit on children | 192 | 8.4 | 6.3 | 3.8 | 4.5 |
| A move after 300 ms | 232 | 8.4 | 1.3 | 0.26 | 4.2 |
| Searches for a shallower parent continue | 192 | 10.6 | 1.6 | 0.43 | 4.4 |

With slowdowns, a move after 300 ms gave 432 moves instead of 113, and a p99 of 0.67 s instead of 0.43.

### Real processes

`experiments/paths/limited-machines.sh` gives each machine a network namespace with a token bucket in each direction. A hundred replicas on 25 such machines had 82 Mbit/s each,
about 6.6 copies of a journal of 1.5 MB/s. The runs alternated, and the figures cover the first 35 s of the load, so they include the time in which the tree adapts.
**The 32 cores were saturated** for part of each run, by a crowd of joiners in another cluster. Lags are the replicas' own metric. The relays' bytes include their clients' traffic.

| | Moves | Median lag, s | p90, s | Greatest, s | Busier relay, copies |
|---|---|---|---|---|---|
| 53f8db6f | 385, 201, 209 | 3.7, 5.2, 4.8 | 13.5, 30.8, 15.7 | 22, 59, 36 | 5.6, 7.0, 6.8 |
| ed35a03a | 199, 72, 74 | 1.5, 0.12, 0.23 | 4.0, 1.9, 2.7 | 12, 7.5, 10 | 5.7, 5.0, 4.2 |

That is worse than the simulation, and misses T7. At this rate a socket's buffer holds seconds of the journal, which the model omits. The benchmark's own checks gave no result in these short runs.

`relay-pause --rate 300` on five shared cores, two runs each, had a slowest write of 45 and 47 ms over the floor before, and 30 and 52 after. It was not run at the peak.

## Wrong guesses and rejected options

- **That damping the moves was the fix.** It halves the moves, and changes the lag little. The duplicate streams caused the collapse.
- **That an excess child must leave its parent's subtree, for a live parent.** Below two saturated relays nothing was live, so the median lag stayed at 1.2 s, just under the limit of liveness. It may now move below a sibling.
- **That a pull is rare unless the parent is 100 ms late.** In 1 of 12 seeds a replica sent 5.03 copies, and the suspect was a parent that stayed a few ms late. A pull in every tick now counts as a late parent, and the worst of 15 seeds was 4.8.
- A limit of at least two children bounds the depth, but the p99 at five copies was 6.8 s instead of 1.8.
- A late replica used to attach below a leaf with its whole subtree. Only one without children does now: the depth at five copies fell from 16.8 to 12.
- A limit on the pulls that a node serves was rejected on paper. After a relay's failure the other one must serve three at once.

## Costs and what remains

- A replica whose pulls are suspended has no second path. If its parent then pauses, it waits for up to 400 ms.
- A late parent that still delivers is left after 1 to 3 s instead of 0.3 s, and the pull lasts that long.
- The tree is deeper, and stays so for minutes after the bandwidth has returned.
- The p99 under such a limit is hundreds of ms, far from the target of 10 ms over the first relay. Five copies for four replicas with slowdowns do not settle.
- Five copies is a mean over the run. Nothing bounds a node's pulls within one second.
