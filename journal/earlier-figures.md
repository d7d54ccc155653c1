# Figures of earlier commits

This was the manual's page on performance until it became [one table](../docs/performance.md). It mixes about ten commits, up to b6e2a01, and most rows have five voters.
Commands are arguments of `tidemark-bench`, and each figure is one run unless it says otherwise.

## Method

- Five voters placed 2+2+1 unless a table says six, which is the default, and a replica in each of six regions that are 80-200 ms apart. Loss is 0.1% each way unless stated.
- Open-loop Poisson writes from every region, timed from the scheduled send, with Zipf(0.99) keys and new data for each run. **Peak** is
  20,000 JSON values of 1 KiB per second. In the runs of 180 s each region writes with its own certificate. Most shorter runs used one, which is the best case for compression.
- Latency is the worst replica's time from that send until it shows the write, **over the floor**: the earliest time at which its region can know that a
  majority holds the write. From us-east, that is 80, 40, 40, 125, 90 and 100 ms in us-east, us-west, eu-west, sa-east, ap-northeast and ap-south.
  While a voter or a path is down, the floor is the one without it.
- etcd 3.7.5 has a 200 ms heartbeat, a 2 s election timeout and BBR. Up to 80 ms of its time is its protocol's: only the leader counts acknowledgements.

| Machines | Description |
|---|---|
| 32 cores (default) | One AMD EPYC VM. Each node has a network namespace and a tmpfs. The peak keeps 20 cores busy and a join about six more, so every tail includes waits for a core. [The emulated network](packet-network.md) is late by 1-3 ms at p99 |
| 14 cores | Part of such a VM, which 5,000 writes/s nearly saturate |
| Separate | A VM and a disk for each node, with socket buffers of 208 KiB. Their tunnelled network alone adds 15 ms at p50 and 24 ms at p99 |

## The main job

**The targets for the p50 and the p99 are missed.** Each row is one run of `main --loss 0.1` with six voters, and all runs of these commits with default settings are listed. No write was refused, and no read failed.
The runs end before compaction begins. Each core that the host withholds adds about 3 ms to the p99. All but two had [the trace of stages](main-tail.md), which explains the tail.

| Commit, duration, time between joins | Cores that the host withheld | Permanent replicas: p50, p99, p99.9, ms | Joiners | Slowest join serves, s | Is complete, s |
|---|---|---|---|---|---|
| Target | | 5, 10, 30 | 5, 10, 30 | 0.7 | 3 |
| 1377ea2, 27 s, 9 s | 2.0 | 9.8, 19, 31 | 10.3, **21**, 29 | 0.77 | 4.0 |
| | 2.6 | 10.1, 25, 34 | 13.3, **28**, 33 | 0.88 | 4.5 |
| | 6.6 | 15.6, 43, 59 | 17.2, **52**, 64 | 0.87 | 5.3 |
| 309f85d, 30 s, 5 s | 0.4 | 9.2, 18, 74 | 11.1, **67**, 92 | 0.99 | 3.7 |
| 169e834, 15 s, 5 s | 0.1 | 8.1, 16, 22 | 8.2, **18**, 25 | 0.62 | 3.0 |
| | 3.1 | 11.4, 25, 36 | 11.7, **27**, 36 | 0.83 | 3.8 |

Only the run of 309f85d had joins in the three regions without voters. A joiner there [needs four round trips](parallel-joins.md#the-time-to-serve) to the writer before it serves.
Its 67 ms were one stall of the writer during a garbage collection. A probable cause is fixed in 1377ea2.

The table `slowest writes` of a report divides each replica's slowest 1% into mean times: `forward_ms` before the writer, `common_ms` on every replica, and `own_ms` on that one only.

| 1377ea2 with `--records 200000` | Duration, s | Withheld cores | p50, ms | p99 | p99.9 | Target p99 |
|---|---|---|---|---|---|---|
| `main --loss 1` | 9 | 2.4 | 9.7 | 18 | 30 | 10 |
| `main-step`: from 100 writes/s to the peak | 18 | 0.3 | 8.2 | 15 | 20 | 25 |
| `main-random`: incompressible values, two runs | 9 | 1.4, 0.8 | 9.8, 9.2 | 22, 23 | 28, 42 | 25 |
| `main-dark`: a path is down for 50 ms every 2 s | 18 | 0.3 | 7.8 | **39** in the two regions behind that path, and 13-16 in the others | 80 | 25 |

### Beside cfa861c

These runs of `main --loss 0.1 --duration 60s` alternated on 32 cores, with the benchmark of b6e2a01 and each version's default voters. They are a third of the target's duration. No write was refused, and no read failed.
**They show no gain in the p99, and the p50 is slightly higher on a quiet host.** Joins are faster, and the nodes use less CPU time. The join times are each run's worst.

| | cfa861c, five voters | b6e2a01, six voters | Target |
|---|---|---|---|
| Worst replica's p50, ms | 11.9, 7.2, 7.8 | 8.4, 8.0, 8.2 | 5 |
| Its p99 | 42, 16, 17 | 19, 17, 15 | 10 |
| Its p99.9 | 65, 20, 24 | 30, 21, 20 | 30 |
| A joiner serves, s | 3.6, 1.6, 1.6 | 0.96, 0.95, 0.94 | 0.7 |
| It is complete, s | 12.3, 6.3, 6.5 | 3.4, 3.5, 3.3 | 3 |
| Cores: writer; follower; relay with clients | 2.8; 1.6; 1.4 | 1.9; 1.0; 1.2 | 1.0; 0.6; 0.6 |
| MB/s between regions | 153, 161, 155 | 169, 163, 168 | 120 |
| Cores that the host withheld | 0.4, 0.0, 0.0 | 0.0, 0.0, 0.0 | |

### Runs of 180 s on earlier commits

`main --loss 0.1 --duration 180s` imports 2M records, then writes at peak while a replica joins every 9 s. A joiner is timed as soon as it serves, and ends once
it is complete and its successor has started. With `--replicas` or a `--cluster`, each region's deepest replica is timed too. Runs alternated between the two versions, and all are listed. No write was refused, and no read failed.
The targets are a p50 of 5 ms, a p99 of 15 and a p99.9 of 40, and a join that serves in 1 s and is complete in 3. Only the p99.9 is met, and only in one of three runs.

| 32 cores | Cores that the host withheld | Permanent replicas: p50, p99, p99.9 | Joiners: p50, p99, p99.9 | p99 in the first and last minute | Serves, s | Complete, s |
|---|---|---|---|---|---|---|
| f5cebdd | 0.04 | 7.9, 18, 28 | 8.8, **27**, 71 | 20, 27 | 1.4 (1.5) | 6.2 (6.5) |
| | 0.01 | 7.1, **57**, 84 | 8.7, 20, 29 | 79, 20 | 1.4 (1.5) | 5.9 (6.4) |
| | 0.01 | 7.3, 17, 24 | 8.8, **20**, 33 | 20, 20 | 1.4 (1.6) | 5.8 (6.7) |
| 0.2.0 | 0.05 | 9.5, 50, 96 | 14, **82**, 103 | 38, 82 | 1.8 (2.1) | 6.2 (6.8) |
| | 0.03 | 10, 47, 77 | 17, **73**, 87 | 45, 73 | 1.8 (2.1) | 6.2 (6.8) |
| | 0.01 | 8.4, 39, 87 | 12, **123**, 150 | 36, 123 | 1.7 (2.1) | 6.0 (6.5) |

Join times are the median (worst) of 20. The 57 ms are those of one relay in the first minute, and their cause is unknown; the other five had 14-16 ms in that run.
Both versions ran under the same load generator, and we touched the VM's memory once before the first run, because its first use of a page is slow.
At the end of a run, a relay with clients has 510-620 MB and the writer 910-940, against 480-530 and 860-950 in 0.2.0.
When the host withholds several cores, the p99 is 50-500 ms. [The journal](processor-count.md#where-the-time-goes) has the time of each stage.

On separate machines, voters have 8 cores and replicas 4, the hosts' default is BBR, and `--watch-sample` times one key in 36. Each region's joiners take turns on one machine.
Three clusters ran at the same time, and each ran both versions; B ran 0.2.0 first. Two runs have no latencies, because the script ended them before they had reported.

| Version | Cluster | Permanent replicas: p50, p99, p99.9 | Worst joiner: p50, p99, p99.9 | Median joiner's p99 | p99 in the first and last minute | Serves, s | Complete, s | Import, s |
|---|---|---|---|---|---|---|---|---|
| f5cebdd | A | 20, 60, 215 | 957, **4,428**, 4,485 | 89 | 757, 4,047 | 1.8 (19) | 25 (101) | 41 |
| | B | 63, 171, 371 | 101, **303**, 422 | 134 | 179, 244 | 1.8 (4.4) | 30 (98) | 43 |
| | C | No result | | | | 2.0 (35) | 21 (78) | |
| 0.2.0 | A | 26, 104, 178 | 29, **338**, 380 | 83 | 338, 135 | 1.9 (2.5) | 25 (35) | 40 |
| | B | No result | | | | 2.3 (6.1) | 24 (60) | |
| | C | 36, 89, 116 | 50, **280**, 332 | 80 | 280, 114 | 1.9 (3.3) | 17 (29) | 37 |

**These runs show no gain over 0.2.0, and the slowest join is slower in all three clusters.** The machines were slower than in earlier runs, and their speed changed within a run.
In cluster A one join outlasted its machine's turn of 54 s, so two joiners shared that slow machine; the other 17 joiners had a p99 of at most 157 ms.
[Two causes of late joiners are fixed, and at least one remains](join-tail.md#late-joiners-on-slow-machines).

The machines set these limits, measured on another cluster:

- At 100 writes/s the p99 is 20 ms. At peak without joins it is 21-25 ms in four regions, and 50 ms in the two whose floor needs one particular voter.
  Plain datagrams between two idle machines are also delayed by 60-80 ms, up to four times a minute.
- Plain TCP carries 113-189 MB/s between two idle machines, so a join's 1.3 GB need at least 7-12 s. Beside the peak, the copy reached 42-93 MB/s, or 36-54% of that pair's rate. The target is 70%.

These short runs are of 0.2.0 unless they name a commit. They end before compaction begins, and so understate the tail.

| Arguments | Duration, s | p50, ms | p99 | p99.9 |
|---|---|---|---|---|
| `main --loss 0 --records 200000`, f5cebdd; the host withheld 2.5 cores | 9 | 9.4 | 32 | 47 |
| `main --rate 5000 --records 2000 --join-interval 0` | 10 | 4.8 | 10 | 21 |
| Separate, `main --records 20000 --watch-sample`, at 1% loss | 17 or less | 18 | 37 | 58 |

With incompressible values, separate machines saved every write with a p99 of 89-127 ms in three runs. The writer then sends 103 MB/s; capped at 65 MB/s, it saves a third of the load.

### Beside etcd

`main --rate 5000 --records 2000 --duration 10s --join-interval 0 --congestion-control bbr --loss 0,0.1,1`, on 14 cores, alternating between the systems:

![p99 write-to-visible time against packet loss](latency-against-loss.svg)

| p99, ms: median (worst) of 2 runs | No loss | 0.1% | 1% |
|---|---|---|---|
| Tidemark | 29 (36) | 30 (32) | 23 (28) |
| Tidemark 0.1.0, over TCP | 496 (546) | 232 (239) | 451 (474) |
| etcd | 286 (289) | 705 (830) | 3,836 (3,860) |

## The cost of the latest fixes

The other figures on this page precede most fixes in [`journal/bugs`](bugs). These runs of `main --loss 0.1 --duration 180s`, on 2M keys, alternated
between 0.2.0 and a build with those fixes, each with its own `tidemark-bench`. No write was refused, and no read failed. The job needs 25 of the 32 cores, so its tails grow when the host withholds some.
With six or seven withheld, one run of 0.2.0 had a p99 of 146 ms, and one of 3e6f162 had 995 ms.
The newer load generator collects garbage less often and keeps up to 1 s of client backoff out of a join's time, so the gains are not the product's alone, and could hide a cost.

| Three runs each | p50, ms | p99, ms | Slowest join serves, s | Slowest join is complete, s | Cores that the host withheld |
|---|---|---|---|---|---|
| 0.2.0 | 18, 12, 9.4 | 84, 56, 69 | 3.4, 2.8, 3.3 | 9.9, 6.7, 6.1 | 0.1, 0.0, 0.0 |
| b336c5a | 12, 11, 9.1 | 27, 30, 22 | 1.6, 1.7, 1.5 | 8.2, 7.2, 6.3 | 0.1, 0.0, 0.0 |

A tmpfs hides the cost of each follower's second sync, and no voter restarts in these runs, which takes about 1 s for each GB that it verifies.

## Large records and overload

`main-edits` is `main` with 400,000 JSON policies of 15 KiB. Of its writes, 95% change 1 to 20 fields of the version that their region last read. `main-edits-yaml` has YAML documents,
whose edits also insert, delete and move routes. Both fit four cores with `--topology internal/dev/topology/three-regions.json --records 10000 --rate 1000`.
`overload` rewrites such records at 1, 1.5, 2 and 3 times a third of `--rate`.

These short runs used 32 cores and 0.1% loss, and the load generator shared the machine. **Neither benchmark meets its target.**
cfa861c ran earlier, with its heavier emulated network and `--topology internal/dev/topology/five-voters.json`.

| `overload --rate 24000 --duration 3s` | cfa861c, five voters | 2df6703, six voters | Target |
|---|---|---|---|
| Saved writes/s in the best step | 8,270, 11,594, 10,091 | 8,516, 9,661, 11,290 | |
| Worst later step, percent of that | 90, 100, 100, with replies after 5 to 9 s | 71, 82, 100 | 90 |
| Unknown writes | 2,488, 0, 2,441 | 0, 0, 0 | |
| Slowest refusal, ms | 607, 29, 17 | 748, 606, 609 | 1,000 |
| Least region in any step, percent of an equal share | 8, 23, 9 | 42, 72, 24 | None starves |

In `main-edits --records 80000 --duration 10s`, cfa861c with five voters saved 7,330 and 9,932 writes/s, and sent 5.2 to 5.4 KB for each; a third run timed out.
These runs of af9a905 add `--watch-sample --loss 0.1`, since a watch of every key moves 300 MB/s for each replica. The machine was saturated, and its emulated network was 37 to 86 ms late at p99.

| | af9a905, six voters | Target |
|---|---|---|
| Saved writes/s | 16,677, 17,618, 17,877 | 20,000 |
| Worst replica's p99 over the floor, s | 1.5, 1.1, 1.2 | 0.025 |
| Refused writes | 45,054, 30,680, 29,954 | 0 |
| Bytes that a follower receives for each write | 723, 751, 709 | 1,000 |
| Bytes that a replica's store writes for each, before compaction begins | 5,750, 5,752, 5,755 | 10,000 |
| Cores: writer; follower; replica with clients | 2.9-3.1; 1.9-2.2; 1.8-2.0 | 1 for a leaf |
| Gap in the archive | None | None |

With steady compaction, a store alone writes 7.7 KB for each edit and uses 1.3 to 1.4 cores at the peak (`go run ./experiments/deltas/leaf DIRECTORY`, on a busy machine).

The pacer's slow start and the encoding of values after the queue came later, and were compared only [on four shared cores](flow-control.md#slow-start-and-encoding-after-the-queue).
There, nodes that lack CPU time refuse the excess within 0.7 to 2 s, and the least region gets 31-79% of an equal share (78-84% before). Beside a short import, the other writes' p99 fell from 1,048-1,331 ms to 467-761, and the import from 40-49 MB/s to 33-37.

## Throughput and transfers

| Arguments | Result | Target |
|---|---|---|
| `throughput --rate 60000 --duration 5s --records 20000` | Sustained, with a p99 of 41, 46 and 147 ms in three earlier runs, and 386 ms on f5cebdd while the host withheld 4.7 cores. etcd saves 5,000/s with a p99 of 292 ms; its limit was not measured | 60,000/s within 100 ms |
| `throughput-voters --rate 200000 --duration 4s --records 20000`, no loss | Overloaded: 161,000 saved writes/s shortly before f5cebdd, none refused, with the emulated network 41 ms late at p99. While the host withheld 8 and 17 cores, f5cebdd saved 97,000/s with 55,000 writes refused, and 17,500/s. On such a host, [one region's voters refuse writes](flow-control.md#refusals-in-one-region-under-overload) | 200,000/s |
| `quorum-stall --duration 6s --records 20000`: the remote voters pause for 1 s at twice the peak | [The slowest region](flow-control.md#the-recovery-traced) needed 5 s shortly before f5cebdd. f5cebdd did not recover within two runs on a host that withheld cores. With `--rate 20000` it took 1.5 and 1.75 s, on a shared machine and before the last changes. No write is refused | 2 s |
| Cores in the main job, with joins | The writer uses 2.8, other voters 1.2-1.7, and relays with a client 1.1-1.4 (0.2.0: 2.9, 1.3-1.8 and 1.1-1.6) | 1.5, 0.8 and 0.6 |
| `shared-link --rate 8000 --duration 12s`, no loss, on a shared machine | On both links TCP gets 119% of what the journal left before the limit, because the journal then sends less parity. Writes have a p99 of 329 ms in its queue | 50% |
| `narrow-link --rate 8000 --duration 12s`, on a shared machine | Goodput is 119% of the link, counted with the parity that the journal sent before the limit. The p99 is 34 ms from 2 s after the backlog, and 24 ms before it | 80% |
| The import of `main`, on an idle cluster | 2M records in 18 s (18-23 in three runs) | |
| `transfer --bandwidth 1000 --records 300000 --loss 0.1` on 2df6703, three runs: import | 50 to 52 MB/s of values, which take 30% of the path. Other writes have a p99 of 182, 264 and 212 ms | 70% of the path; 25 ms more |
| The same: copy to another region | 30 to 32 MB/s of values, from the start of the process. Other writes have a p99 of 7 to 8 ms | 70% of the path |
| `join-large --records 200000 --duration 3s`, two runs on a machine with other load: 2.6 GB | Serves in 0.7 s (0.2.0: 0.9), and copies 353 and 375 MB/s (0.2.0: 320 and 365) | 1 s; 70% of the disk or network |
| Separate, `fleet --records 1000000 --rate 2000`: a join 120 ms away | Complete in 15.5 s (0.2.0: 13.0). The copy carries 54 MB/s as stored (0.2.0: 62) | 70% of the path |
| The same `fleet` run: 50 joins at once | On 6d811ab the last is complete in 13.6 s, and one alone in 5.7 s (0.2.0: 14.2 and 4.4). The relay's latency was last measured on 5929bfe: its reply p99 rose from 14-17 ms to 52 and 224 in two runs, and to 83 ms on 0.2.0 | 2x one alone; 10 ms more |

## Networks that nobody tuned for

`'network-*' --records 30000 --duration 13s --watch-sample` runs the main job at 5,000 writes/s, with one condition on every path, and one more
replica joins a region that has none. The floor includes the longest delay that the condition adds. The route and the MTU change during the measurement, and the other
conditions begin 2 s before it. There is no random loss, except 0.1% with blocked UDP.

Each cell gives the p99 over the floor in ms, and the seconds of that join. A join is incomplete if it takes more than about 11 s. This release ran **twice** and 0.1.0 **once**, in turns
on a quiet machine. 0.2.0 ran once for 15 s on a shared machine.

| Condition | This release | 0.1.0 (TCP) | 0.2.0 |
|---|---|---|---|
| Jitter of 0-25 ms | 4.6, 4.7; 6.5, 6.9 s | 2,036; incomplete | 7.4; 6.1 s |
| Reordering of 0-30 ms | 2.1, 2.4; 6.7, 7.1 s | 670; 9.6 s | 662; 12 s |
| A policer of 200 Mbit/s, beside a TCP flow | 57, 54; 5.5, 5.6 s | 7,561; incomplete. It saved 4,390/s | 14; 6.8 s |
| 200 Mbit/s with a 5 ms buffer, beside a TCP flow | 54, 9.8; 5.5, 5.3 s | 238; incomplete | 55; 7.2 s |
| Round trips grow by 50 ms | 7.0, 6.3; 6.9, 6.8 s | 5.4; incomplete | 9.0; 6.0 s |
| The MTU for UDP shrinks to 1,280 | 6.3, 6.2; 5.2, 5.2 s | 5.8; 7.4 s | 2,318; 4.6 s |
| UDP is policed to 2 Mbit/s | 9.5, 21; both incomplete | 6.6; 7.4 s | Not run |
| UDP is blocked | 54, 118; incomplete, 11 s | 345; 9.0 s | Not run with loss |

This release saved every write in each. It misses these targets:

- Behind the policer and the 5 ms buffer, the p99 was above 25 ms in three of four runs. Four earlier runs on a shared machine gave 14-16 ms three times, and 77 ms once.
- With throttled or blocked UDP, the join is slower than that of 0.1.0. With throttled UDP it took 8.2-9.6 s on a shared machine, and the p99 is higher than that of 0.1.0 too. If that limit appears under load (`network-throttling-begins`), writes are up to 1.2 s late.
- The TCP flow gets 15-18% of what the journal leaves behind the policer, and 26-34% behind the small buffer, instead of half. Beside only 20 writes/s it gets 19% and 20%, so CUBIC itself is the limit.

Without any impairment (`network-clean`, 8 s on a shared machine), this release sends 65 MB/s between regions and uses 11.2 cores on all nodes, where 0.1.0 sends 44 MB/s and uses 9.0. Its p50 is 5.1 ms instead of 4.1.

## Failures

`'faults-*' --loss 0.1 --watch-sample` injects each fault in turn at peak, with eight replicas in the affected region, and times one key in 36. A fault lasts for `--duration`: 2 s, or 3 s on the writer
and in `'region-*'`. A slow disk adds 100 ms to each write and sync, and a throttled CPU is a tenth of a core.

Each cell is the slowest saved write on any healthy replica, in ms over the floor, from the fault until 2 s after the node has recovered: the median (worst) of three runs of 026d57d.
etcd ran once, at 2,000 writes/s on a shared machine. The benchmark cannot slow its disk.

| Node | Target | No fault | `kill` | `pause` | `slow-disk` | `fill-disk` | `block-outbound` | `block-inbound` | `throttle-cpu` |
|---|---|---|---|---|---|---|---|---|---|
| `replica`, a leaf | 50 | 24 (25) | 16 (18) | 23 (28) | 22 (31) | 20 (24) | 22 (25) | 20 (35) | 21 (22) |
| `relay` | 50 | 23 (23) | 18 (22) | 26 (28) | 25 (26) | 22 (23) | 30 (31) | 25 (26) | 19 (23) |
| `local-voter`, beside the writer | 50 | 19 (22) | 21 (23) | 24 (32) | 21 (23) | 20 (22) | 22 (26) | 22 (24) | 24 (33) |
| `voter`, in another region | 50 | 21 (31) | 20 (22) | 22 (**62**) | 23 (27) | 24 (41) | 24 (25) | 26 (26) | 26 (43) |
| `voter`, etcd | | | 300 | 302 | | 295 | 278 | 196 | 278 |
| `writer` | 500 if killed, else 750 | 21 (57) | 253 (254) | 117 (118) | 630 (697) | 173 (182) | 473 (474) | 583 (682) | **797 (999)** |
| `writer`, etcd | | | 2,933 | 931 | | 533 | 3,881 | 2,904 | 4,403 |
| The writer's `region` | 1,000 | | 423 (434) | 437 (482) | | | | | |
| The leader's `region`, etcd | | | 3,908 | 5,145 | | | | | |

A refused write has no latency, so the next table has the time from the fault until a later write is saved. Only the writes that were sent to a failed writer were refused. No other fault
refused a write or caused an election, no outcome was unknown, and no read failed. etcd left 1.5-3.3 s of writes unknown.

| Median of the same runs | `kill` | `pause` | `slow-disk` | `fill-disk` | `block-outbound` | `block-inbound` | `throttle-cpu` | Region killed | Region paused |
|---|---|---|---|---|---|---|---|---|---|
| First saved write, s | 0.38 | 0.55 | 0.60 | 0.22 | 0.57 | 0.74 | 0.09 | 0.54 | 0.88 |
| The same for etcd | 3.0 | 2.9 | | 2.2 | 3.7 | 3.1 | 0.11 | 4.3 | 3.8 |
| Refused writes | 3,586 | 10,553 | 0 | 2,991 | 8,529 | 8,964 | 0 | 3,389 | 13,807 |
| p99 from 2 s after the fault, ms; 14 without a fault | 18 | 15 | 21 | 13 | 18 | 15 | 24 | 12 | 33 |

Three targets are missed. A writer that is short of CPU [needs a CPU to hand over](takeover.md#what-the-remaining-time-consists-of). The p99 after a failover is often above 15 ms.
And in one run, while the host withheld 1.4 cores, a voter's return from a pause cost 62 ms.

On separate machines, ef98fcc gave these figures for a fault of 3 s, without the node's return. Voters had 8 cores and replicas 2 to 4. The slowest write *before* each fault took 45-162 ms, with a median of 69,
so these runs cannot show a bound of 50 ms. A paused voter stands out: in two of three runs every region was late about 0.4 s into the pause, for a reason that we have not found.

| Separate: median (worst) of three runs | `replica` | `relay` | `voter` | `writer` | `region` | `writer`, etcd at 2,000 writes/s, one run |
|---|---|---|---|---|---|---|
| `kill`, ms | 77 (77) | 119 (173) | 77 (122) | 324 (345) | 484 (553) | 2,370 |
| `pause`, ms | 86 (150) | 90 (137) | 111 (191) | 149 (164) | 419 (433) | 6,988 |
| First saved write after each, s | 0.10, 0.10 | 0.10, 0.10 | 0.09, 0.10 | 0.35, 0.55 | 0.58, 0.87 | 2.6, 2.9 |

The plot shows the last of those runs for the writer. A gap is an interval whose writes all failed.

![Write-to-visible time through the failure of the writer](failover.svg)

`main --loss 1 --rate 2000 --records 20000 --join-interval 0 --duration 600s` held no election and refused no write, in namespaces on one 8-core machine. It was not run at peak.

## One replica

`replica --topology internal/dev/topology/three-regions.json`, without loss, joins a leaf under load and reads from it.

| Arguments | Gets/s | CPU-s per million | p99 at a lower rate, ms | Without reads |
|---|---|---|---|---|
| Target | 3M | | 2 | 0.21 cores, 417 MB |
| `--duration 4s`: 2M keys at peak | 1.9M | 4.6 | 4.3 at 500,000/s | 0.40 cores, 476 MB |
| `--system tidemark-etcd-api --records 100000 --rate 5000 --duration 2s` | 71,000 | 128 | 23 at half | 0.22 cores, 104 MB |
| The same with `--system etcd` | 59,000 | 184 | 11 at half | 1.1 cores, 109 MB |

Later single runs on a busy machine, with `--duration 1200ms`, gave 66,000 gets/s and 64 CPU-s per million through the etcd API, against 16,000 and 231 for etcd, and 896,000 and 4.2 for the Go client.
On a quiet one the etcd API served 101,000/s at 72 CPU-s per million, with a p99 of 72-90 ms at half of that, while the load generator itself was 36 ms late. No read failed.

`watch-fanout --duration 3s`, on the same topology, times one write to the last of 40,000 etcd watchers of its prefix, on 400 connections. In one run each, the median was
26 ms on 400 streams (etcd: 48), and 67 ms on 40,000 streams (etcd: 95).

## One heavy client

`fairness --records 20000 --duration 2s --loss 0 --system capped=scripts/run-in-cgroup` runs at peak, with the heavy client's replica in a cgroup of 2 GiB and its data on a disk.
Each cell is **one run**: the other clients' p99 and slowest write over the floor, in ms. Without a heavy client they were 13-23 and 19-39 in seven runs, and 63-70 and 83-84 in two more.
The target is 25 ms more at p99, and 250 ms for the slowest. Few cases meet the first. Bold ones miss the second.

| Case | Its own certificate | One for each connection | One shared with the others |
|---|---|---|---|
| A count of 2M keys in a transaction; 40,000 keep-alives; `prev_kv` for 100 watchers | 15, 29; 21, 46; 28, 50 | | |
| 40,000 services connect and write | | 23, 89 | 31, 84 |
| A value condition over 1.5 GB; 100 gateway watchers; a gateway range of 1,000 MiB | 82, 106; 57, 71; 141, 164 | | |
| 50 lists of 10 MB | 86, 124 | 184, 218 | |
| An import, and 1 MiB values, 150 MB each | 100, 136; 90, 110 | | |
| 18,000 idle connections | 170, 200 | | |
| A 4 MB transaction with 1,000 watchers | 183, 208 | | |
| Transactions of 4 MiB, one after another | **239, 255** | | |
| Range conditions on 32 connections; churn of long keys | **209, 282; 205, 336** | | |
| 200 KiB for 9,000 watching connections | **350, 423** | **205, 254** | **234, 303** |
| 90,000 small puts, 50,000 at a time | **454, 475** | | |
| 5,000 clients on a replica with one core | **484, 634** | | |
| 1,000 gzip streams of 4 MiB | **842, 908**, while the host withheld 2 cores | 33, 51 | 41, 58 |
| A delete of 200,000 keys with 20 watchers; two such deletes at once, without watchers | **446, 464; 581, 603** | | |
| The largest delete: 250,000 random keys, 20 MiB; two runs | **1,463, 1,483; 1,621, 1,640** | | |

No call failed in these runs, there was no election, and the replica used at most 1,256 MB. Empty cells were not run.

The other twelve cases ran with their own certificate beside a load average of 60-100, where the baseline was 38-84 and 60-101 ms. No call failed in them. The slowest write took 48-192 ms in nine, and 256, 295 and 430 ms
beside unpaged ranges, watch filters and canceled conditions. Two other cases did fail there:

- In one of two runs, the largest delete [caused an election](deferred-scans.md#an-election).
- In both runs, the unpaced import that prepares the value condition left one region's voters behind. At peak afterwards, that region lagged by 12-21 s, and 17,000-37,000 writes were refused. The cause is not established.

### Ten times the size

`GOGC=25 go test ./internal/testing/bench/heavy -run - -bench Cases -benchtime 1x -scale 10 -client PATH/tidemark-bench` runs each case on one node that is its own writer.
Each cell is one run on two processors of a busy machine: that node's CPU seconds, and the MB that it added to its live heap. The collector samples the heap, so a short peak can be missed.

| Case | Scale | Smaller | Ten times that |
|---|---|---|---|
| `oversized-deletes`, `count-in-transaction` | 1, 10 | 0.02, 0; 0.06, 0 | 0.03, 0; 0.07, 0 |
| `deletes-in-parts`, `watched-delete` | 1, 10 | 1.1, 96; 0.8, 125 | 9.7, 233; 8.1, 268 |
| `tombstones`, `key-churn` | 1, 10 | 0.03, 0; 7.2, 347 | 0.35, 0; 61, 1,426 |
| `lists`, `unpaged-range` | 1, 10 | 3.8, 86; 0.4, 8 | 41, 79; 5.1, 0 |
| `sorted-range`, `multi-get` | 1, 10 | 0.12, 0; 0.2, 0 | 2.0, 106; 3.9, 0 |
| `import`, `large-values` | 1, 10 | 11, 207; 3.8, 313 | 102, 716; 38, 337 |
| `watched-transaction`, `watched-prev-kv` | 0.1, 1 | 0.7, 38; 0.3, 13 | 7.5, 61; 3.5, 31 |
| `value-condition`, `read-then-write`, `idle-connections` | 0.1, 1 | 0.5, 0; 0.25, 11; 0.3, 41 | 5.4, 0; 2.3, 40; 2.8, 426 |

The time grows at most 12 times, except for the two shortest reads, at 17 and 20 times. Deleted keys stay in memory for as long as the [retention](../docs/configuration.md) keeps them, which is what `key-churn` shows.

## A large fleet

`confirm --records 1000` makes a sixth of the writes wait for every replica, up to 100 a second. The floor of that wait is 195 ms, and the target is 220 ms.
These runs of 2a5fdfb used [one cluster of up to 108 separate machines](../experiments/fleet-scale), and lasted 10-30 s each. No confirmation failed.
Twelve relays had 3 cores each, and the other replicas shared 90 machines of 6 cores. A machine's second and later replicas ran with `GOMAXPROCS=1` and a timer slack of 1 ms.

| Replicas | Writes/s | Confirmed: p50, p99, ms | Worst of each region's deepest replica: p99 over its floor, ms | Writer's cores | Writer's MB/s, with the tunnel's copy |
|---|---|---|---|---|---|
| 12 | 120 | 210, 217 | 24 | 0.58 | 3.6 |
| 102 | 120 | 216, 231 | 34 | 0.47 | 3.6 |
| 1,002 | 120 | 231, 255 | 32 | 0.66 | 4.0 |
| 12, two runs | 600 | 212, 225 and 210, 225 | 29 and 28 | 0.99 and 1.10 | 10.6 and 12.5 |
| 1,002 | 600 | **232, 257** | 37 | 1.16 | 13.6 |
| 2,082 | 500 | 273, 450 | 51 | 1.12 | 12.8 |
| 12 | 5,000 | 218, 232 | 38 | 1.51 | 35 |
| 102 | 5,000 | 225, 244 | 49 | 1.72 | 39 |

- With 1,002 replicas the p99 misses its target by 37 ms. Twelve nearly idle replicas on that network are already 22 ms over the floor, and the hosts withheld up to 40% of a machine's time.
- A large fleet may add 10 ms to a replica's p99. It added 11 ms with 102 machines at 5,000 writes/s, 8 ms with 1,002 replicas, and 22 ms with 2,082. The cause of that fleet's slow confirmations is [unknown](fleet-confirmation.md#where-the-time-goes-with-1000-replicas).
- With 1,002 replicas the writer used 11% more CPU time and sent 18% more bytes than in the mean of the two small runs. The target is 10%, and those two runs differ by 11% and 18% themselves.
- With 20 watchers on each of the 2,082 replicas, 41,640 in all, each of 789,504 events arrived. Their latency is unknown, because the load generator was saturated.
- The [simulator](../docs/testing.md#simulator) runs the tree with 10,000 replicas.

In an evacuation at 300 writes/s, 300 replicas of ap-south got SIGTERM within 52 s while 300 joined sa-east, in a fleet of 972. All 3,005 confirmations succeeded, with a p50 of 237 ms,
a p99 of 306 ms and a maximum of 376 ms. No member was silent, and afterwards the roster held exactly the running nodes.

With an idle journal, a replica uses 0.026 cores, 590 context switches a second and about 20 MB. At 600 writes/s with 100 confirmations it uses 0.15 cores.
Both figures are means of 20-40 replicas of 7c4f5e9 on loopback, on a machine with other load. [The journal](fleet-confirmation.md#what-a-replica-costs) says where that time goes.

## Confirmations while machines vanish

`confirm-replace` runs 23 nodes on one machine for an hour, with default settings and no operator. It replaces 400 replicas at random times, while 10 writes a second
wait for the fleet, and it checks the roster by name four times a second. This run of 90bb77c had a raised CPU priority on a machine with other load.

It killed 196 replicas and stopped 204 with SIGTERM. The cluster always named every killed replica, and listed no stopped one a second after its exit.
None of 36,037 waits failed, no running node expired, and the roster never exceeded the running nodes plus the deaths of the last 10 s.

| Waits | Count | p50, ms | p99, ms | Slowest, ms |
|---|---|---|---|---|
| Those that name a replica which died within 10 s | 15,119 | 4,612 | | 9,462 |
| The others, whose floor is 195 ms | 20,918 | 202 | 405 | 790 |

Of the others, 2.1% missed the target of 25 ms over the floor. In so small a fleet nearly every replica becomes a relay, and a new relay must first connect to the waiting node.

`confirm-kill` kills all 400. In two such hours of an earlier commit, at normal priority under a load average of 80 to 310, none of 71,869 waits failed.
In the first, 69% of the waits named a recent death, and 50% of the others missed the target. The longest time from a death to a confirmation was 10.5 s instead of 10 s.

## One hot key

`counter --duration 15s`, on 14 cores, saves all of 20,000 increments a second from six regions, and returns each sum once.
The reply's p99 is 106 ms in us-east, and 226 ms in ap-south.

## Leases

`leases --records 5000 --system tidemark,etcd`: median ms in the writer's region, one run on a busy machine. etcd answers
three calls from memory; Tidemark confirms them with a quorum, so that a replaced writer cannot renew a lease.

| | Grant, put, revoke | Keep-alive, time to live, list | Lock and unlock | `RangeStream` of 5 MB |
|---|---|---|---|---|
| Tidemark | 83 | 83 | 168 | 19 |
| etcd | 83 | 1 | 167 | 23 |

## History and pushes

All of these ran on a 32-core machine that was shared with other work, at a load average of 50 to 250.

| Measure | Result | Method |
|---|---|---|
| One key's history behind an archive of 30 GB | 29, 48 and 72 ms; 694 ms for the first query, which waited for the archive to catch up | `go test ./internal/serving/native -bench Behind -benchtime 1x -timeout 1h -archive-size 30000000000`: one process, loopback, tmpfs |
| Revert of a push of 5,000 keys at the start of that archive | 0.48 s | The same run |
| The same behind 4 GB on a disk, with a cold page cache | 110 ms for the first history, then 13 to 38; 0.66 s for the revert | The same, with `$TMPDIR` on the disk |
| `import --atomic` of 5,000 keys of 1 KiB, `history` and `revert`, in us-east | 0.3 s, 0.12 s and 0.5 to 0.8 s | `tidemark dev` with a small archive, three runs, each with a new connection to the voter |
| The same in ap-south, 200 ms from the writer | 1.0 to 1.3 s, 1.1 s and 2.3 to 4.2 s | The same |
| Cost of the archive on each voter at peak | 3.8 µs and about 700 bytes of disk for each write, or 0.075 cores. No byte is added to a batch | Profiles and metrics of `main --records 500000 --duration 18s` |
| Other clients' p99 over the floor at 5,000 writes/s, in two runs; 17 and 12 ms without a heavy client | 25 and 18 ms beside 64 callers of `history`. **506 and 415 ms** beside the largest pushes and reverts, and 444 and 269 beside the largest ordinary transactions | `fairness --records 2000 --rate 5000 --duration 5s --loss 0 --cases histories,push-and-revert,largest-transactions` |

The archive's effect on the main job's tail was [below that machine's noise](history.md#cpu-time), and was not measured on a quiet machine or with a disk under each voter.

## Not measured

The main job for 180 s at other losses than 0.1%, its variants for 180 s, NATS, a join of 30 GB (`join-large`), embedded reads (`embedded`) and the speed of each interface (`interfaces-*`).
