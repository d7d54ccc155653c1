# Where the time goes at the full size

## The question

What limits the requirements' peak, 20,000 edits/s on 2M records of 15 KiB, and what do an import, a join and a recovery wait for?
One machine cannot answer it: fifteen stores of 11 GB exceed its memory, and its 32 cores [saturate first](edits-at-peak.md).
The smallest cluster that does has a machine for each of six voters, six relays and three joiners, and four load generators, because one sends at most 150 MB/s.

## Method

[`experiments/full-size`](../experiments/full-size/README.md) has the scripts. Voters (2+2+2) have 8 cores and 32 GB, relays and joiners 4 cores and 16 GB, and generators 6 cores. Each region has one relay, which takes all of its clients.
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
