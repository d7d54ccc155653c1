# Admission: dividing a node among its clients

## Problem
Every limit of [overload.md](overload.md) was a counter shared by all clients, and refused at once. One client could use
up any of them, and ordinary bursts failed: 37 of 50 lists of 10 MB, and over half the calls of 5,000 clients on one core.
1,000 watchers of a 4 MB transaction took 7.8 GB and 66 s, because each built its own copy and parsed the transaction again for each part.

## Sharing what cannot be taken back
| Option | Verdict |
|---|---|
| A fixed quota for each client | Needs configuration, or wastes the node when one client is alone. Not built |
| Equal shares among active clients | A newcomer finds the pool full, since memory and calls cannot be preempted. Not built |
| A client leaves free an eighth of what it holds (the dynamic threshold of shared-buffer switches) | One comparison, no scan for the heaviest client. Chosen |

Waiters are served by what they would hold, least first, and in rotation among equals. A unary gRPC request cannot wait for memory,
because gRPC goes on buffering it. That pool still refuses.

The rule that refused calls during congestion is gone. Its purpose was a short run queue. A connection's reader now waits before it
hands gRPC the next request while 32 calls for each CPU have not started, so a burst waits in its sockets.

## Large responses
grpc-go wants a whole message before it sends any of it, and an etcd range or revision is one message.

| Option | Verdict |
|---|---|
| Queue for the whole size | Bounded, but a slow reader of 100 MB holds most of the pool, and etcd's 2 GiB is out of reach. Kept for HTTP and for pages |
| An HTTP/2 server of our own | Exact accounting and cheaper calls, but it would replace a well-kept library on the port that peers share. Not built |
| Buffers that know their size and load on first use | Chosen |

The index has every size, so one scan gives the length of the message, and gRPC's writer asks for each segment when flow control lets it send.
That laziness is not documented, so `TestStreamedRangeFailsIfItsStateIsTrimmed` checks it. The price: an error after the first byte can only close
the connection. A read therefore pins its cursor, and a joining node fetches the values first.

The first pin ignored the retention's age, and a replica with 1 s of retention stopped trimming under a reader. A fault test found it.

## Events
A batch is parsed once into chunks of 64 KiB with their lowest and highest key. A watch holds a position in a chunk, and a run of consecutive
changes is encoded once for each format. Watches keep no cache entry alive, so two capacities bound the memory.

| Change | Effect |
|---|---|
| Mark and wake watches on several CPUs | 40,000 watchers of one prefix, clients in the same process, 14 cores: 63 to 31 ms for each write. The dispatcher alone had taken 50 ms |
| etcd's `pkg/adt` interval tree for ranges that are no prefixes | Failed the comparison with a linear search under inserts and deletes; the cause was not traced. A treap of 80 lines passes |

## The cost of an etcd get
One replica on four cores of a busy machine, 4,096 callers, CPU time for each call. etcd took 81 to 83 µs.

| Change | µs |
|---|---|
| None | 62 |
| gRPC stream workers, since 23% of the time went to growing stacks. [etcd-responses.md](etcd-responses.md) had seen no gain | 48 |
| A special path with one lookup for a single key | 46 to 48. Removed |
| Yield before each socket write, to batch responses | 46 to 49. Removed |

The handler is under a quarter of the rest. The remainder is grpc-go's cost for each unary call.

## Bulk writes
The first gate held bulk writes back only while batches queued toward the quorum. With 150 MB of 1 MiB values, the others' p99 was 290 ms over the floor
in the writer's region and 1,340 ms in the farthest: paths to replicas are slower than the quorum's, and the writer does not know the replicas.

It does hear from them. Each forwarded request names the last batch that its node has applied. The age of that batch, less its minimum, is the queue
delay of the whole loop: disks, CPUs, the quorum and the tree. `Pacer` follows the upper quartile of that delay over the nodes, as LEDBAT follows one path's.
With a growth of 8% in each 100 ms, the first overshoot in simulation was 163 ms, so the growth is 5%.

Two mistakes followed. A few barriers a second counted as other clients' writes, and held an import on an idle cluster at 12 MB/s: 35 s for 1M
records instead of 9. A verdict now needs eight samples. And a client's small writes went into bulk behind its own import, with a p99 of 3.8 s, so the two sizes now count apart.
A backlog of 3 MiB toward the quorum, instead of 256 KiB, gained nothing: 3.2 against 3.4 s for 300,000 records.

## The throughput of small bulk writes
One client that offers 160,000 writes/s exceeds its 8 MiB of pending writes on each node, so all its writes become bulk. The writer orders one bulk message
at a time, and forwarders sent these messages without gathering. An execution trace showed 2,600 messages a second, and 10.6 of 12 streams waiting for `bulkGate.turn`.

`throughput-voters --rate 160000 --records 20000 --loss 0`, for 4 or 5 s on 32 cores:

| Build | Saved writes/s, thousands | Verdict |
|---|---|---|
| No gathering | 48, 56, 65 | |
| Gather 64 writes or 0.5 ms, as for live writes | 60, 65, 73 | |
| Gather 256 writes or 5 ms | 84, 94, 97 | Chosen |
| The same, with a backlog limit of 25 ms of the journal's rate, up to 2.5 MiB | 92, 96, 106 | The ranges overlap, and it lengthens the queue for other clients |
| Both, and no pacing of a client against its own live writes | 97, 103, 104 | Helps only a cluster with one client |
| No gathering; that backlog limit, no pacer, and an initial elastic rate of 200 MB/s | 60 | The transport is not the cause |
| No gathering; that backlog limit, no pacer, no limit for each sync, and the journal's priority | 57 | Nor are the gate's limits |
| Small writes are never bulk | 145; 147 with that elastic rate | No fairness |

Beside `fairness --cases small-values --scale 0.15`, the others' p99 is 155-180 ms with gathering and 161-273 ms without, in three alternating runs.

Two causes remain. The turn still serializes messages. And the pacer takes the client's earlier live writes for another client's, so it
allows 12 MB/s for the first 1.3 s. The import was not traced; its large writes fill a message, so gathering does not affect it.

## Elections during large deletes
Two concurrent deletes of 200,000 keys at peak caused an election in two of five runs while a busy writer could be silent for 200 ms.
With 100 ms, there was none in three runs at peak on 20,000 records, and no write was refused in four runs at 8,000-10,000 writes/s on 14 cores. In the four instrumented runs,
the writer's longest cycle took 68 ms, and no follower waited 140 ms for a report; the shortest timeout is 250 ms. The cause of the two elections is not established.

## What remains
A delete of 200,000 keys delays the writes behind it by about 700 ms, most of it probably in `Apply`, at 1 µs a key on a voter and again on a replica.
Admission cannot divide one entry of the journal. A range tombstone in the batch and in the index could; it was not built.

A step of bulk work first waited for its turn after it had read a value. 3,072 get streams then each held 1 MiB that no limit counted, and a replica
died under its 2 GiB cap. Only a read with reserved memory waits now, so get streams do not take turns.

A replica then died again in the same test, rarely. Reading the code gave three gaps:
- An evicted connection counts nothing, but its handlers ran on until gRPC found the socket closed. Its streams now fail at once.
- A blocked send of 1 MiB counted two encodings, and held 5 MiB: each encoding has a buffer of 2 MiB, and the message stays too. It now counts 4 MiB, half of it before it encodes.
- The collector parks goroutines between their allocations, so any number of streams could hold a value that they had not sent yet. A pool admits 64 such reads for a client.

| Peak anonymous memory with 3,072 unread streams, 8 cores | MB |
|---|---|
| Before, six runs, none of which died | 645 to 949 |
| The first change alone, six runs | 641 to 993 |
| All three, ten runs | 405 to 541 |

## The rules in full

This is the behavior when format version 4 was introduced. The manual has what users rely on.

### What one client can hold on a node

| Resource | One client | Beyond it |
|---|---|---|
| Calls | 24,000 unary and 40,000 streaming | Refused |
| Unary calls that wait for a CPU | 32 for each CPU | The connection is read in the client's turn |
| Reads that wait for a cursor or a barrier | 10,000, each for 15 s unless it has a deadline | Refused |
| Watches | 100,000. A watch counts once more for each 512 bytes of its keys | Refused |
| Writes without a result | 128 MiB, counting 200 bytes more for each operation and condition. A write counts at least 1 KiB on a stream, as the Go client sends it, and 13 KiB in a unary call, which allows 10,000 of those | Refused |
| Requests over 4 KiB of unary calls, and gzip messages during their decompression | 128 MiB. A request counts by its decoded size, and an HTTP body twice | A unary gRPC call is refused. The others are queued for up to 15 s |
| Responses over 64 KiB, until they are sent | 128 MiB. An etcd range, also through the gateway, or a gRPC multi-get streams, and counts 2.25 MiB | Queued for up to 15 s |
| Events of etcd watches at the oldest readable revision, beyond 240 KiB for each watch, until they are sent | 32 MiB | The watch is compacted |
| Scans of ranges | 512 | Queued for up to 15 s |
| Connections | 8/9 of `max_connections` | See that setting |

A refusal has the code `overloaded`. The node has an eighth more of each. A client must leave free an eighth of what it would hold, so a lighter one still finds room.

The figures are for 2 GiB of memory, and for a process without a cgroup limit. With a limit they scale with it, by a factor
from 1/8 to 4. So do the store's buffer for a slow disk and the batches that a voter keeps for a lagging one. Give a replica at least 256 MiB and a voter 512 MiB, in addition to its index. Connections are also fewer if the descriptor limit requires it: a node keeps half of that limit, up to
4,096, for its files and for other nodes.

Under a cgroup limit, connections, calls, watches, requests, responses and pending writes also share 9/16 of that limit, of which one client can use about 8/9. A connection counts 64 KiB,
a streaming call 20 KiB, a unary call 16 KiB and a watch 1 KiB. With 2 GiB, a client can therefore reach each limit above, but not all at once.
With the data in transit and the cache of events, clients then hold at most 1,600 MiB.
The node also sets Go's memory limit to 80% of the cgroup's, unless `GOMEMLIMIT` is set. An embedded replica leaves that to its process.

A node closes a connection, and logs the client, in these cases. Its writes in flight are then `unknown`.

- Unhandled requests and unsent responses exceed 256 MiB on the node, and this client holds the most. This covers streams by their decoded size, chunked HTTP bodies and large headers. Events that several watchers share count once.
- It takes no part of a large response for 10 s.
- It reads a streamed response so slowly that the rest is trimmed.
- A streamed gRPC response meets a corrupt value that no peer supplies within 500 ms. A repeat of the call waits for that value without delaying other calls.

### Range conditions, prefix deletes and increments

The writer reads what these need beside its other work, in three classes. A transaction starts in the first class, and moves to the next when it exceeds the size,
so a short one never waits for a long one. Within a class, clients take turns. Each 4 KiB of a record counts as one more key.

| Keys that the transaction reads | Tasks at once |
|---|---|
| Up to 256 | 4, of 16 transactions each |
| Up to 8,192 | 2 |
| More | 2 |

A transaction whose puts ignore their values (etcd's `WithIgnoreValue`) writes values that its request does not hold. Such transactions have a class of their own with one task,
and wait while 4 MiB of those values are not yet applied on the writer.

A delete of over 4,096 keys waits while such deletes of 32,768 keys or more are in the journal and not yet applied on the writer.

The writer drops a queued transaction after 15 s. It drops a canceled one with the next write from the same node, once that node's earlier writes have ended.
