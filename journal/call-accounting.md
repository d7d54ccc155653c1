# One account for what a call holds

## Problem
[Admission](admission.md) counted the bytes on the wire, and each API had its own way to count them. Release 0.2.0 therefore had these faults, all within its stated limits.

| Request | Effect | What nothing counted |
|---|---|---|
| A range of 1,000 MiB through etcd's gateway | 4.3 GiB | The encoding, the message and the JSON, each whole |
| One gzip message on each of 1,000 streams | 5.9 GiB | The decompressed message |
| 570 watches with a million filters each | 2.3 GiB | The create request, which each watch kept |
| 9,000 connections and a put of 200 KiB | 2.0 GiB | A write buffer of 256 KiB for each |
| Nine idle gateway watches with chunked bodies | Other clients' puts were refused | The opposite: each reserved the largest body for its lifetime |
| 10,000 overlapping range watches | Another watch was 11 s behind | The dispatcher's time for each key and range |

## One path
gRPC, the gateway and the HTTP API now all make a `meteredCall`. A request is measured from its encoding, charged, and only then decoded. A stream's
handler releases the charge when it has finished with the request, so a keep-alive counts until its answer and a watch request not at all once the watch exists.
An embedded caller has no connection and no encoding. It shares the pools for watches and writes, and its scans stop with its context.

| Part | Options | Chosen |
|---|---|---|
| gzip | gRPC's compressors are global, and are not told the call. A limit inside one cannot be fair, and would apply to the host of an embedded replica | A decompressor of this server that returns its input. The codec recognizes gzip's first byte, which starts no protobuf encoding |
| Gateway responses | Reserve five times the size: a range over 28 MiB would then be refused, or admitted alone without a bound, as it was | Convert the segments to JSON as they are read. The routes come from etcd's annotations, and the in-process gRPC client is deleted |
| HTTP responses | `jsontext.Encoder` buffers a whole string, and one of 1 MiB can take 6 MiB | Quote 4 KiB at a time |
| Write buffers | Charging 256 KiB for each would disconnect ordinary watchers at 1,000 connections. gRPC has one size for a server | 32 KiB, counted as part of the connection |
| Overlapping ranges | Exact spans need a visit for each key and range | Sort a round's keys, and visit each range once. Its span is the whole round |

Nine clients could fill a pool exactly, because the reserve of each counted only what it held before. It now counts the new request too.

## What the generated test found
`TestEveryRouteStaysWithinAMemoryCap` passed its first full-size routes, but its figures showed two more gaps.

- A queued response counted its unsent bytes. Its buffer is up to twice as large, and lives until the last byte is sent, so a client that read all but
  one byte held 2 MiB on each stream for nothing. A heap profile had 827 MB of such buffers. A response now counts its buffer's capacity until its end.
- 40,000 etcd watch streams took 1,008 MB, and 9,000 connections 876 MB, in separate runs. Nothing bounded the sum. Under a cgroup limit they now share a budget.

Merging the pools of calls, watches and connections into that budget would leave four fewer. It was rejected, because a client that opens streams without end
would then use up its own unary calls. Only the pool of waiting writes went: such a call now counts 13 KiB of pending writes. Thirteen pools remain.

At full size, with each node in a cgroup of 2 GiB and the routes divided among four clusters, no node died and the replica had at most 1,669 MiB resident.
On one route the test's 9,000 connections were not open after 120 s, at low priority beside a load average of over 300. That route passed before and afterwards on a less busy machine.

## Memory under a small limit
With a limit of 256 MiB, an import of 300 MB and a replica whose disk takes 500 ms, the anonymous memory peaked as follows. The machine had a load average of 70 to 400, and the collector lags under such a load.

| Change | Replica, MiB | Writer, MiB |
|---|---|---|
| The store's backlog scales with the limit, from 32 segments to 4 | 196-370 | 204-300 |
| A canceled subscription stops before its next batch | 286 | 264 |
| Instead, it stops waiting for the feed's lock; and the [window of bulk writes](flow-control.md#rare-writes) is smaller | 194-196, once 249 | 241-295 |
| The batches for a lagging voter scale too | 190-196 | 222-342 |
| The same with other changes to the write path, at a load average below 100 | 174-179 | 198 |

**The wrong guess was that the backlog was the whole cause.** A heap profile had 216 MB of gRPC frames. A replica that is behind changes its upstream several times a second,
and each canceled subscription kept its window of 16 MiB while it waited for the lock, behind one that waited for the disk.

The limits on requests, responses and pending writes came on top of the budget, for a sum of 2,032 MiB. They now take part in it. A waiter is woken by its own pool, and once a second for what other pools have released.
An empty pool admits one acquisition whatever the budget says. With seven halvings, the old reserve of "as much as the client holds" would have left other clients 1 MiB; a client now leaves eight times as much, up to a ninth of the budget.

No pool could be merged without a cost. The reads of get streams would wait behind their own client's large puts, responses or scans. Waiting reads would use up the unary calls.

## Fan-out
Each full write buffer of a connection takes a turn. With 9,000 certificates, a put of 200 KiB queued 9,000 clients, so a connection that needed a few turns got one in each round of them, and its
reads waited 2.2 s. With one certificate for the watchers they waited 82 ms.

| Option | Verdict |
|---|---|
| A turn covers 256 KiB instead of one buffer | A round then is the whole fan-out. Not built |
| Serve the newest waiter first | One that waits when the burst arrives is served last. Not built |
| One turn for all receivers of an event | A client could delay other watchers of a prefix by watching it 9,000 times. Not built |
| A second pool in front, for fan-out only | It works like the next, with one more pool. Not built |
| Hash the holders of a widely shared buffer into 32 groups | Chosen. Two clients share a group with a probability of 3%, and only while both receive a fan-out |

Gzip requests spent over half of their CPU time on a buffer that doubled its way to 4 MiB. Under a resource limit of 2 GiB, which Go's collector does not know, that garbage killed a replica
that held 9,000 connections shortly before. The buffer now starts at the size that the message declares. `scripts/run-in-cgroup` gives the scenario a limit that the node can see.

On a quiet machine at peak, the reads beside 9,000 certificates then had a p99 of 118 ms. No run there has the old code.

## Cost and effect
These figures come from a machine with a load average of 50 to 165 on 32 cores, so the latencies are not those of a quiet one.

`replica --records 50000 --rate 2000 --duration 2s`, in three regions without loss, three alternating runs, in CPU microseconds for each get:

| API | Before | After |
|---|---|---|
| Go client | 3.9, 4.3, 4.4 | 3.9, 4.1, 3.8 |
| etcd | 65, 72, 70 | 71, 69, 67 |

`fairness --records 20000 --rate 2000 --duration 3s`, in three regions without loss, one run for each value of `--heavy-certificates`. Each cell is the other clients' p99 and slowest write, in ms.

| Case | `own` | `many` | `shared` |
|---|---|---|---|
| None | 27, 38 | 55, 75 | 62, 82 |
| `gateway-range` | 107, 126 | 17, 37 | 31, 51 |
| `gateway-watches` | 185, 229 | 64, 95 | 345, 413 |
| `compressed-watches` | 311, 405 | 912, 1,137 | 751, 1,024 |
| `watch-filters` | 148, 229 | 122, 145 | 77, 112 |
| `watching-connections` | 463, 750 | 1,527, 1,627 | 2,157, 2,392 |
| `overlapping-watches` | 50, 92 | 77, 117 | 47, 82 |
| `large-lease-keep-alives` | 27, 42 | 28, 44 | 68, 97 |
| `canceled-conditions` | 153, 186 | 90, 127 | 65, 89 |
| `concurrent-conditions` | 232, 287 | 435, 483 | 227, 278 |
| `every-service`: 40,000 connections, 200 at a time | 104, 234 | 185, 431 | 41, 283 |

No call of another client failed, there was no election, and the replica used at most 1,477 MB. In two runs of `watching-connections`, the heavy client's own keepalive timed out.
The target for latency is missed, most of all by the fan-out to 9,000 connections and by gzip. These figures precede the two sections above; [the current ones](earlier-figures.md#one-heavy-client) are at peak.

With `-load-writer`, eleven routes that write or watch, and the loads together, passed at full size in cgroups of 2 GiB. The writer had at most 1,643 MiB resident in one run and 1,999 in the other, mapped files included.
The other routes ran only on a replica. At low priority beside a load average of over 100, the cluster held elections before the test began.

## Known gaps
- The first 8 MiB of a client's small writes are not paced, and cost the others up to 475 ms.
- The budget is 1,152 MiB, and transit and the event cache add 448. A client that filled all of them
  at one moment, beside a large index and a slow disk, could still exceed 2 GiB. The test offers streams, connections, calls and unread responses at once, but the budget then refuses most of the later ones.
- The memory of an evicted connection is uncounted until gRPC has dropped its queues.
- A scan's page is 256 keys, whatever their size. 512 scans of 4 KiB keys can hold over 500 MB.
- HTTP headers count only once they are complete.
- If the host of an embedded replica registers another gRPC compressor, gRPC runs it before any charge.
