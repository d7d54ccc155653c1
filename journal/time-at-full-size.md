# Where the time goes at the full size

## The question

What limits the requirements' peak, 20,000 edits/s on 2M records of 15 KiB, and what do an import, a join and a recovery wait for?
One machine cannot answer it: fifteen stores of 11 GB exceed its memory, and its 32 cores [saturate first](edits-at-peak.md).
The smallest cluster that does has a machine for each of six voters, six relays and three joiners, and four load generators, because one sends at most 150 MB/s.

## Method

[`experiments/full-size`](../experiments/full-size/README.md) has the scripts. Voters (2+2+2) have 8 cores and 32 GB, joiners 4 cores and 16 GB, and generators 6 cores. Relays are like joiners in the first two clusters, and like voters in the third. Each region has one relay, which takes all of its clients.
The regions have their round trips and 0.1% loss, TLS is on, and the MTU is 60,000. Each disk has 25 GB free, so `history.bytes` is 1.5 GB, and stores compact early.
Each generator sends Edits with Zipf(0.99) to 500,000 keys of its own through all six regions. It checks every reply, every event of one key in 36, and random reads.

The machines are virtual, and their hosts are shared. **A host withholds up to 4.7 cores of a machine for minutes,** and another machine's in the next run. The figures give this as "withheld".
Traffic passes through a tunnel that uses the machine's cores, and carries about 170 MB/s of UDP or 300 of TCP. A disk takes about 500 MB/s in single requests, and 1,450 in four.

The limits are counted as follows:

- **Import:** the writer sends five copies of 8.6 GB at 170 MB/s: 250 s.
- **Steady edits:** 20,000/s, with the latency of the same cluster at 200 writes/s. The journal has 11 MB/s on a link, and a node decodes it with about one core.
- **Join:** 11 GB at 300 MB/s: 37 s.
- **Recovery:** a backlog of D seconds at R edits/s takes D × R / (45,000 − R) seconds, if a relay applies 45,000/s.

## Before: 3896344

One run. It could not hold the peak, so its joins and faults ran at 6,000 edits/s. At 200 writes/s the worst replica had a p50 of 33 to 44 ms over the floor, and a p99 of 75 to 128.
"Half, 90%, last" is when that share of the affected machines had finished. The cores include the tunnel.

| Phase | Took; limit | Half, 90%, last | Computing | Sending | On disk | Waiting for | Why the last were last |
|---|---|---|---|---|---|---|---|
| Import | 415 s; 250 | Generators: 338, 415, 415 s. Nodes follow within 3 s | Writer 2.8 of 8 cores, followers 1.4, relays 0.8 of 4 | **Writer 140 MB/s, 82% of its tunnel** | 24% | The quorum, 178 ms instead of 80. Pacing for a slow region, 18% | The writer also fed relays. One generator's host gave it a third of the others' bandwidth |
| Steady edits, first 40 s | 1,500 saved/s; 20,000 | Replies: p50 2.2 s, p99 11 s | Writer 2.2, relay 1.9 | Under 10 MB/s | **Reads of 240-690 MB/s** | **Pacing for a slow region, 78%** | Every node loaded whole files into a cold page cache, and edits waited behind that |
| Steady edits, next 50 s | 13,500 saved/s, and a third refused; 20,000 | Visible: p50 7.6 s, p99 8.3 s | Writer 3.9, followers 2.5, relays 2.3 | Writer 36 MB/s | Voters 220-240 MB/s, busy 46% | The writer's apply, for its one bulk write: its window was full 15% of the time, and 44% at the end | A relay with 1.5 cores withheld applied one batch at a time, fell 9 s behind, and then got whole values. So did a voter with 4.2 withheld |
| Three joins, at 6,000/s | 207 s; 37 | Serve: 5, 5, 5 s. Complete: 147, 207, 207 s | Joiner 1.2-1.9, source 1.9-2.4 | Source 90-115 MB/s | Source reads 90-150 MB/s, busy 33% | The source's reads; the journal took a quarter of the joiner's bytes, as whole values | The last one's source had 2.3 cores withheld. 10% of all writes were refused |
| Recovery, at 6,000/s | A relay paused for 30 s: 65 s; 5. A region cut off for 60 s: over 80 s; 9 | The region's four nodes: 41 s, over 80, over 80 | Lagging nodes 1.1-2.1 | Writer up to 137 MB/s of whole values | 140-165 MB/s, busy 45% | Applying, at 6,000-9,000/s. Every region's quorum stage rose from 85 to 190 ms | A voter that catches up also writes its archive, and stalled for 20 s |

The machines mostly waited: no node used more than two thirds of its cores. So the changes are to how they coordinate.
Once compaction was steady, a relay also wrote 15 to 25 KB and read 10 to 30 KB for each edit, which the peak would turn into 300 to 500 MB/s each way.

## The changes

Each entry has its own gain, measured on one machine: [parallel decoding](apply-pipeline.md), [the delta log](delta-log.md), [a joiner's deltas](joiner-deltas.md), [bulk writes](disk-queue.md), [cold bases](bugs/K874-cold-page-cache-slows-edits.md) and [flow control](flow-control.md).
On separate machines they were measured only together.

## After, with relays of 4 cores: dc3021f2

This cluster's hosts were the worst of the three: two voters lacked 4 cores throughout, and two others up to 3. Its import took 660 s, and had to be repeated for one generator.

- It saved 14,000 edits/s from the first seconds, where 3896344 saved 1,500, and **no more afterwards**. The relays were the limit: 2.8 of 4 cores on a quiet host, and a lag of 1 to 3 s.
- An edit cost a relay 140 µs: decoding 39, of which LZ4 is 17; taking its sixth of the writes 34; the flush through the page cache 20; prefetching 6; checkpoints 6. The tunnel took another 50.
- After a pause of 20 s, relays on quiet hosts **applied 24,000 to 29,000 edits/s**, against the target of 45,000. On this project's own machine, before compaction begins, they reach [45,000 and more](apply-pipeline.md).
- **A wrong guess:** a trace showed one of four processors held by system calls, and runnable goroutines 77% of the time. But `GOMAXPROCS=8` applied 27,700/s, beside 29,400 with 4.

## After, with relays of 8 cores: 6848bb61

One run of each phase. The import is of 9f434a68. At 200 writes/s the worst replica had a p50 of 12 ms, and the four generators measured a p99 of 24 to 99.
Its hosts were quieter than the first cluster's, so **the difference between the two tables overstates the gain**. The next section compares on equal terms.

| Phase | Took; limit | Half, 90%, last | Computing | Sending | On disk | Waiting for | Why the last were last |
|---|---|---|---|---|---|---|---|
| Import | 268 s; 250 | Generators, in two overlapping pairs: 161, 169, 169 s each | Writer 2.6 of 8 cores, followers 1.6, relays 1.1 | **Writer 187 MB/s, all of its tunnel** | 17% | The quorum, 164 ms instead of 80. Pacing for a slow region, 19% | All were alike. Nothing was changed for imports |
| Steady edits, 60 s | 20,000 saved/s, and none refused; 20,000 | Visible, in the worst region: p50 52-127 ms and p99 143-259 in each 10 s | Writer 4.9, followers 3.1, relays 3.3 | Writer 64 MB/s | **Voters 405-456 MB/s, busy 66-92%** | The quorum, 109 ms instead of 80, behind followers' syncs of 2-14 ms | A follower with 2.4 cores withheld and a full queue of its disk |
| **T23:** the same for 600 s, with three joins at all times | 19,243 saved/s, and 3.6% refused; 20,000 and none | Relays: p50 100-162 ms, p99 1.3 s. Joiners: p99 0.7-2.4 s, and one 47-75 s | Writer 4.7, followers 3.3, relays 3.4 | Writer 54 MB/s | Voters 420-430 MB/s, busy 67-76% | The quorum, 139 ms. The archives' throttle and the writer's window, 4% each | Two voters lacked 3 to 5 cores and fell behind for good, after 1 and 3 minutes, so the quorum needed all other four. 89% of the refusals came in the fifth to eighth minute |
| Its nine complete joins | 108-323 s; 37 | Serve: within 8 s of their predecessor's stop. Complete: 148, 323, 323 s | Joiner 2.1-2.3 of 4, source 3.6 | Source 80-110 MB/s | Joiner 190-215 MB/s, busy 40% | The source, which delays a copy while its own batches are late | The last had 2 cores withheld, fell a minute behind, and needed a second snapshot |
| Recovery, at 15,000/s | A relay paused for 30 s: 11 s; 15. A region cut off for 60 s: 29 s; 30 | The region's relay and voter: 27, 29, 29 s | 3.5-3.7 | 14-50 MB/s in | Voter 418 MB/s, busy 76% | Its processors and its disk | Both ended together. The load was 12,500/s meanwhile, because their own clients could not write |

The later repairs of the delta log and of receipts (K1025, K1033) ran only [with the signatures](#faults-with-signatures). The first makes deltas give way on a short disk, as these were.
No answer was wrong in any run, and no read-back missed a saved write.

**T24 at 15,000 edits/s,** with the faults overlapping in one run of 350 s:

| Fault | Result | Target |
|---|---|---|
| A relay is paused for 30 s | Current after 11 s. The other regions had 15,810 writes refused, nearly all while it caught up | Met; missed |
| A voter is wiped | Admitted after 127 s, without help | Met |
| The writer is killed while that voter still copies | The slowest saved write took 2.6 s. For 30 s, 18% were refused. It was live again 28 s after its start | Missed |
| eu-west is cut off for 60 s | Current after 29 s. Its first write was answered after 24 s. The other regions had 4,105 refused | Met; missed (5 s); missed |

## Beside the previous release

The third cluster ran both builds alternately on the same data, with 20,000 edits/s offered for 30 s and no joins. Each run followed a restart, which leaves the page cache warm.

| | bde1430 | 6848bb61 |
|---|---|---|
| Saved/s | 15,091, 19,908, 18,446 | 19,898, 19,983, 19,885 |
| Refused | 151,007, 2,203, 46,006 | 974, 0, 0 |
| Worst replica's p50, ms | 917, 70, 252 | 74, 56, 40 |
| Its p99, ms | 1,723, 495, 928 | **1,763**, 216, 470 |

So with relays of 8 cores and quiet hosts, bde1430 comes near the peak for half a minute too. It was not run there with a cold cache, joins or faults, where the first table's build collapsed.

## More load

At 25,000 and 30,000 edits/s offered, with four working voters, 5 s intervals saved 13,700 to 28,400, and the mean of the last 18 s was 22,300. The excess was refused, and nothing crashed.
The followers' disks were the limit, at 400 to 490 MB/s and busy up to 88%: the quorum took 190 ms.

**What broke was a slow voter.** It kept applying while its compaction and its archive fell behind, filled its disk, and needed a wipe ([K1073](bugs/K1073-slow-voter-fills-its-disk.md)).

## What stands in the way

1. **Every node stores a whole value for each edit.** A voter writes 22 KB for an edit of 550 bytes: about 6 to its log, 6 to its store, and the rest for the archive, compaction, deltas and checkpoints.
   At the peak that is 430 MB/s on the disk that also takes the log's syncs, and those syncs are the latency. A relay pays 9 KB and 60 µs, so one of 4 cores has no slack.
   [Deltas by reference](patched-values.md#deltas-by-reference-were-not-built) would cut both to about a quarter. They need a format version, and were not built.
2. **Without slack, a noisy host removes a node.** A machine that loses half of its cores cannot follow the peak. Two such voters leave a quorum in which every stall counts.
3. **A node answers a write only once it has applied it,** so a returning region waits for its whole backlog.
4. **A join takes four times its limit,** because the copy yields to the journal on both machines.

## Faults with signatures

**The question.** [Signatures](batch-signatures.md) add 15 µs to each edit on every node, and a joiner now needs a voter that still has its cut, of which the peak retains 20 s.
The joiner's backlog (K1026), the store's reserve (K1073), the limits on replicas' calls (K953) and the rebased edits (K1035) have also run only on small stores.
Do joins and recoveries still end at the full size? The cluster above is the smallest that shows it, with two joiners instead of three.

One run of 540 s on 3c44fe5d, after an import of 268 s. Two replicas joined at all times. No host withheld more than 0.7 cores at the peak, so this cluster was the quietest, and its figures overstate any gain.
No answer was wrong, and no read-back missed a saved write.

| Phase | Result | Target |
|---|---|---|
| 20,000 edits/s for 153 s | 19,919 saved/s. 10,327 (0.3%) were refused, all in the first minute, as the first joins began. The worst node showed a write after a p50 of 93 ms and a p99 of 198 | Missed |
| Its cores | Writer 5.3, followers 3.4 to 3.8, relays 3.9 to 4.3: about 0.3 to 0.7 more than in T23 | |
| Nine complete joins | The confirmed index was installed in 0.7 to 1.5 s, and no attempt failed. Complete in 74 to 141 s | |
| At 15,000/s, a relay is paused for 30 s | Current after 14 s. No other region had a write refused | Met |
| A voter is wiped | Admitted after 94 s, without help, and no write was refused | Met |
| The writer is killed while that voter still copies | 5,163 writes were refused, and the slowest saved one took 0.9 s. It was live again 41 s after its start | Met |
| eu-west is cut off for 60 s | Its relay was current after 26 s, and its voters after 28 and 34 s. One of them was stale again twice in the next 16 s. No other region had a write refused. Its first write was answered after 22 s | Met, except the 5 s |

So joins and recoveries end. A returning region still waits for its whole backlog before it answers a write.
