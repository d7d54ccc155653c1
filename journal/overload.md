# Overload: where the memory went

## Problem
Ten times the peak load, and oversized input, must get refusals and not a crash. The first design
had three limits, all inside the service: waiting reads, waiting writes, and the memory of reads.
`TestOverloadIsRefusedWithinAMemoryCap -full` floods one replica whose private memory is capped at
2 GiB with `RLIMIT_DATA`. The replica died four times before it passed.

## What was unbounded
| Cause | Found by | Fix |
|---|---|---|
| Any client could send 96 MiB, because voters send batches that large and gRPC has one limit for a server | Reading the options | Voters send a large batch in parts; the limit is 6 MiB |
| A 2-byte field decodes to about 130 bytes: 8 MiB took 549 MiB | Measurement | Fields and levels are counted before decoding |
| gRPC starts a goroutine for each call, and they wait for a CPU before they reach any limit in the handler | First crash; cause inferred | Admission in gRPC's tap handle, before the goroutine |
| A read released its quota on return, while its response was still queued in gRPC | Reading the code after that crash | The response holds the quota until gRPC frees its buffer |
| 1,000 stuck watchers held over 1 GB | Second crash | Smaller updates; see `watch-dispatch.md` |
| Each limit held, but their sum did not fit | Third crash, heap profile | Read memory 256 to 128 MiB; unary calls 30,000 to 24,000 |
| Lagging watchers each read the disk | Fourth crash, goroutine dump | One shared reader; see `watch-dispatch.md` |

The fixes were not measured one at a time.

## The load generator was wrong too
It began with 100,000 callers at up to ten calls a second each, beside the write streams. They starved
their own process: it sent 5,000 to 20,000 stream writes a second instead of 200,000, and the test timed
out with the node alive. The callers now number 60,000, call once a second and start last. That
change offered the real write rate for the first time, and exposed the fourth crash.

The new generator is harder on writes and easier on unary calls: at most 60,000 a second, and none of these in the first
phase. The old one was not run again after the fixes, so its timeout may have been the slow recovery described below.
The test does not assert the rate that it offers.

## First result
One run, on a 32-core machine shared with other jobs (load average 75 to 95). In the first 8 s the
replica saved 712,000 writes of 1 KiB and refused 635,000 as overloaded, and answered every local get.
Its anonymous memory peaked at 1,262 MB. After the flood a checked workload had no violation.

While its 60,000 callers kept flooding a cluster that had just resumed, it took 27 s until a linearizable read
succeeded, and most admitted calls timed out. Requests in transit were bounded by count and size, not by their sum.
The next sections fix both.

## Data in transit
3,072 concurrent puts of 1 MiB through each gRPC API killed a replica and a voter under the 2 GiB cap.

| Option | Why not |
|---|---|
| A second server for clients, with 64 KiB windows | 54,000 calls × 64 KiB is still 3.4 GB, and grpc-go raises a window to the size of the message as soon as a handler reads |
| `MaxConcurrentStreams` | It is per connection, and an etcd client puts all its calls on one |
| Count in the buffer pool | It cannot tell whose buffer it is, and grpc-go does not return the buffers of an aborted stream |
| Cancel the call's context | The client sees `Canceled`, not a refusal, and queued responses stay until it reads |
| Only close connections | A client sends all its headers before any data, so none of its large puts would ever complete |

These were rejected by reading grpc-go, not built. What was built reads the 9-byte HTTP/2 frame headers between TLS and gRPC:
- The first `DATA` frame of a unary call gives the size of its request, so the call is refused before the rest arrives.
- Bytes received and not handled, and bytes encoded and not written, are summed for each connection. Beyond 256 MiB on the
  node the largest holder is closed. Unread *responses* were as unbounded as requests: a stream that asks for one 1 MiB value keeps it.

`TestDataInTransitStaysWithinAMemoryCap -full`, one run, peak anonymous memory:

| | Before | Concurrent puts | 3,072 unread streams |
|---|---|---|---|
| Replica | Died | 432 MB; 1,347 answered and 60,093 refused in 10 s | 733 MB; disconnected |
| Voter | Died | 820 MB; 1,325 answered and 60,115 refused | 923 MB; disconnected |

In CPU profiles of client and server together, the counting takes 0.6% of a batched get and about 2% of an etcd range. Three
alternating runs on a busy machine differed by more: 2 to 6% for the range, and between -2 and 8% for batches of 16 and 250 keys.

## Congestion
The test has its first load back: 100,000 callers at up to ten calls a second. Each group of callers is a process of its own,
so they no longer starve the write streams, and the test asserts the rates that it offers. With that load **no** call succeeded.

The profile showed 58% of the node's CPU time in the garbage collector, 25% on 20,000 stacks alone, and thousands of goroutines
queued on the forwarder's mutex, with the goroutine that reads results among them. The first guess had been calls that are admitted
close to their deadline. But a deadline arrives as a duration, so the node never sees one that is close.

Each row is one run of 7 s on 18 cores of a machine with a load average of 90 to 190, so only large differences count.
From the fifth row on, the callers' processes were limited to three threads each.

| Change | Puts and linearizable gets that succeeded | That timed out |
|---|---|---|
| None (8 s) | 0 | 383,000 |
| More garbage between collections, in proportion to the stacks | 98, and 1,733 MB of memory | 136,000 |
| An outer mutex for callers, so that the forwarder's own goroutines queue behind one | 0 | 314,000 |
| 2,000 calls instead of 24,000 while handlers start late | 4 | 8,000 |
| The same | 66 | 7,500 |
| The same, without the 100 callers of unpaged ranges | 66,000 | 0 |
| With those callers; scans allocate before they lock | 0 | 157,000 |
| And a range reserves its memory from its count, two runs | 19,000; 30,000 | 6,700; 1,700 |
| And the first change; or the second | 13,000; 35,000 | 7,100; 2,000 |

So there were two causes. Too many runnable calls was one. The other was large ranges, which each copied megabytes before the read
memory refused them, and so kept the collector running; `Apply` waited for their read locks. The first two changes added nothing
that could be told from noise, and were taken back. The allocation outside the lock shows no gain by itself. It stays because a
goroutine that owes the collector work can be parked, and must not hold the index's lock then.

These runs detected congestion at a start delay of 20 ms. The product uses 100 ms, so that one stall of a busy machine refuses nothing.

## A standing queue
That version passed: recovery in 2.7 s, and 97% of the admitted calls succeeded. But the flood's values were zeros, which the writer had
just begun to compress. With random values no linearizable read succeeded in 60 s. The congested node saved 26,000 of the 40,000 stream
writes that it read each second, so its queue of 128 MiB stayed full, and every barrier waited about 4.5 s behind it.

The forwarder now lowers its limit on their count, down to an eighth, while its oldest request is over 1 s old. A fixed lower limit would cap a healthy
node's throughput. Refusing whenever the oldest is over 1 s old would let the queue fill completely in between; reasoned, not run.
A first version also lowered the limit in bytes. It passed twice (recovery in 5.2 and 4.5 s), but would have refused an import over a slow link.

## Result
Three runs on 18 cores of a shared machine, with random values and the 2 GiB cap. The first failed its own check of the load: the
streams offered 165,000 writes a second, not the required 180,000. Those cores also run all 11 nodes, which save about 150,000 a second.

| | Run 2 | Run 3 |
|---|---|---|
| Stream writes offered each second, before the callers start | 204,000 | 212,000 |
| Puts and linearizable gets offered each second | 110,000 | 100,000 |
| From the voters' resumption to the first linearizable read | 3.5 s | 2.9 s |
| In the next 10 s: admitted calls that succeeded; that timed out | 26,189; 6,871 | 21,094; 6,012 |
| Stream writes saved in those 10 s | 240,000 | 247,000 |
| Peak anonymous memory | 987 MB | 990 MB |

## Left as it is
- Local gets from 2,000 concurrent callers on 8 connections were refused two times in three during congestion: each such connection has more than an equal share of the calls.
- A stream's read-ahead request counts at its encoded size. One made of empty messages decodes to 100 times that.
- A flood of large writes still keeps 128 MiB queued.
- There is no quota for each client.
- On 8 cores the test fails its own check of the load at `-full`, with no idle CPU time: 0.1.0 is offered 88,000 stream writes a second (one run), and
  a node with [admission](admission.md) 35,000 (profiled) and 63,000. The latter serves the unpaged ranges that 0.1.0 refuses, and four in five of them time out.
