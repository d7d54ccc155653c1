# A hundred replicas in one region, at the peak

## The question
At 20,000 writes/s a hundred replicas need over 40 cores and 50 GB beside the voters, so one machine cannot run them. Does the deepest keep up, how many copies of the journal
does the busiest node send, and how much longer do 50 simultaneous joins take than one? The smallest cluster for that has 25 machines with four replicas each, beside the voters, the relays and the load generator.

## What c20dae4 showed
Voters had 8 cores and the other machines 4, at an MTU of 1,500 and 0.1% loss. Each figure is one run. The hosts withheld 2.3 of the writer's cores, and up to 2.5 of a replica machine's four.

**The deepest replica did not keep up.** In `main --records 100000 --watch-sample --join-interval 0` for 40 s, all 20,000 writes/s were saved, and no answer was wrong.

| Over the floor, ms | p50 | p99 |
|---|---|---|
| The five other regions | 30-34 | 228-237 |
| The first relay of the large region | 51 | 310 |
| A replica that began at depth 4 | 6,369 | 15,380 |

- A replica received about 20 MB/s, so a machine took 55-95 MB/s and sent up to 123. That is the limit of its tunnel, which also used a core. Four replicas on one such machine leave no room to catch up.
- **The tree then made it worse.** The replicas changed their parents 1,343 times in about 70 s, and reached depth 10. A replica leaves a late parent and pulls its backlog from the next one, which makes that one late.
  [A later design](tree-congestion.md) damps this.
- That relay sent 130 MB/s, or 6.5 times what a replica received, where the target is 5.

**Fifty joins at once** (`fleet --records 500000 --rate 2000`, two on each machine): one alone was complete in 2.8 s, the median of the fifty in 10.2 s and the last in 26.7 s. The target is twice one alone.
Half had their index after 1.4 s, and the last after 14 s. A source serves two snapshots at once, and the refused joiners descend to other joiners. The relay's p99 did not rise. [An index now has priority](crowd-of-joiners.md).

The first run ended with a false violation: the benchmark timed a replica that still lacked part of the import, whose records share versions. It now waits for that replica.

## The question after K750 and K751
The [repaired tree](relay-tree.md) is stable in the simulator, and with real processes at a rate that one machine can carry. At the peak, a hundred replicas still need more cores than one machine has.
Does the deepest one keep up there, on the same machines as before, and do fifty joins finish sooner? With five more machines for joiners, the same cluster gives the main job's first figure of this release with a disk for each node.

## What 951ae55 showed
The layout was the same. The hosts were quieter than before, as the other regions show, so only a part of the gain in latency is the tree's. No write was refused, and no answer was wrong.

| The same command | c20dae4 | 951ae55, two runs |
|---|---|---|
| Connections to a parent, in all logs | 1,343 | 357, 362 |
| The five other regions: p99 over the floor, ms | 228-237 | 40-97, 29-48 |
| The deepest replica at the start: p50 | 6,369 | 67, 35 |
| Its p99 | 15,380 | 729, 126 |

The tree no longer collapses, and T7 is still missed. The machines' links are as full as before, with four replicas on each. The bytes that the relays sent were not recorded.

Of **fifty joins at once**, the last had its index after 2.0 s instead of 14, and was complete after 15.4 s instead of 26.7. The median took 11.0 s, and one alone 2.5 s. Two joiners share each link, which explains a factor of 2 of the 6.3.
The relay's replies had a p99 of 227 ms in the busiest 10 s, and 209 before.

**The main job** (`main --watch-sample`, 2M records, 54 s, one run) had a p50 of 18 ms and a p99 of 56 on the worst permanent replica, and 34 and 74 on the worst joiner. Joiners served within 1.6 s, and were complete within 14 s,
which is the time of 1.3 GB at the tunnels' 100 MB/s.
