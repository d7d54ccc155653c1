# Toward one event loop for each node

## Problem
With six voters at 20,000 writes/s, the writer used 3.0 cores, other voters 1.3-1.7 and relays 1.2. The targets are 1.0, 0.6 and 0.6.
At a tenth of that load a follower still used 1.1-1.4 cores, so most of the cost is fixed for each batch. For one batch a follower received the batch and five
reports, and sent five reports. Each report had a TLS record, a repair, acknowledgements, and five goroutines on its way.

The first steps below remove events, largest first. [The loop](#the-loop) then removes wake-ups of threads.

## Measuring
- `tidemark-bench main` times each region's deepest replica, given `--replicas` or a `--cluster`, and reports each node's context switches.
- `tidemark_write_stage_duration_seconds` has five stages inside a node. A hop between nodes is not among them, since that needs two clocks.
- `scripts/count-system-calls` counts each node's system calls. Six voters saturate four cores at 500 writes/s, and a saturated node merges its wake-ups.
  So four cores give counts and profiles, but no usable times.

## Each step
`main --records 20000 --join-interval 0 --loss 0.1 --duration 5s` on a quiet 32-core machine, with six voters. Each row adds to the one above, and ran three
times, alternately with the others. Cores and bytes are medians, and times are the worst replica's over the floor, in every run. Values were still compressed on the writer.

| At 20,000 writes/s | Writer | Voter beside it | Busiest other voter | Relay | MB/s between regions | p50, ms | p99, ms |
|---|---|---|---|---|---|---|---|
| Before (febcaaa) | 3.00 | 1.34 | 1.70 | 1.19 | 184 | 12.6, 7.5, 6.8 | 53, 19, 20 |
| One send for each write to TLS; a repair leaves with its data | 3.00 | 1.33 | 1.65 | 1.20 | 187 | 8.7, 7.5, 6.8 | 22, 20, 14 |
| Reports as datagrams, and fewer late ones | 2.89 | 1.16 | 1.49 | 1.25 | 176 | 7.3, 6.8, 6.2 | 16, 15, 12 |
| A batch every 2 ms | 2.53 | 0.90 | 1.25 | 1.21 | 163 | 7.6, 7.1, 7.0 | 16, 15, 13 |
| **A busy forwarder gathers for 1 ms** | 2.35 | 0.89 | 1.23 | 1.17 | 162 | 7.7, 7.4, 7.3 | 13, 20, 14 |
| Not taken: it gathers for 2 ms. This row also has a repair every 4 ms | 2.07 | 0.85 | 1.16 | 1.08 | 154 | 8.9, 7.9, 8.0 | 20, 14, 15 |
| Not taken: a batch every 4 ms | 1.63 | 0.59 | 0.90 | 0.94 | 145 | 11.1, 10.5, 10.3 | 20, 17, 16 |

The host withheld 0.2-1.2 cores in the first run of each row. The second row has no gain beyond the noise. It stays because a batch of 2 ms
spans two TLS records, and the repair would otherwise follow the first record instead of the batch's end.

| At 2,000 writes/s | Writer | Other voters | MB/s between regions | Parity's share | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| Reports on the stream, a batch every 1 ms, a repair every 2 ms | 1.76 | 1.13-1.39 | 56 | 30% | 5.7, 5.1, 5.1 | 14, 10, 10 |
| Datagrams, 2 ms and 4 ms | 1.31 | 0.66-0.81 | 33 | 13% | 6.2, 5.8, 5.8 | 12, 11, 10 |

The longer intervals cost about 1 ms at the median, whose target they therefore miss by more. They were taken because the p99 is the main figure, it did not rise, and a join needs the freed cores.

## Reports as datagrams
A report supersedes its predecessors, so under load the next one repairs a loss as soon as parity would. It is now one datagram of the report stream's session.

- **Keys and roles.** The session already had an AES-GCM key for each direction from the TLS exporter, a counter as nonce, and a replay window. A report is encrypted
  with those. The receiver takes datagrams only after the stream has passed its checks, applies the stream's check to each, and drops them once the connection is closed.
  A second handshake, as in QUIC or Noise, would have needed its own revocation and rotation.
- **The stream stays.** It carries every change of role, vote or health, a report every 40 ms, and the last report before a pause of 10 ms. So elections,
  the detection of blocked UDP and the TCP fallback are those of an idle cluster, and no second copy of them exists.
- **Upgrade.** The receiver asks for datagrams in the stream's header. cfa861c does not, so it gets none, and no format version is involved.
- **Late acknowledgements.** With voters placed 2+2+2, us-west and eu-west hear from each other 70 ms after their quorums. Each report says whether the recipient's
  acknowledgements arrive 12 batches late, and those then travel every 10 ms. Stopping them would make the failure of a nearer voter cost up to 40 ms more.
- The cycle sends the datagrams itself. The socket's reader does not run the cycle, because one slow cycle would stall the acknowledgements of every session in its shard.

## Where the bytes go
At 2,000 writes/s, by calculation from the message sizes, with the parity measured:

| Of 33 MB/s | MB/s |
|---|---|
| Eleven feeds: three into each region without voters, and one into us-west and eu-west | 15 |
| Four copies to the followers | 5.5 |
| Parity | 4.4 |
| Reports | 3 |
| Forwarded writes | 1.5 |
| Headers, acknowledgements and status | 3.5 |

The target of 20 needs fewer feeds. Three suffice without failures. The other eight hide a failed voter or a dark path without a round trip
([two paths](two-paths.md)), which I11 requires, so they stay. Smaller values, as deltas, shrink all fifteen copies.

## The tree
A relay fed four children and the other relay: five copies before any client, joiner or pull. It now keeps three children, so no replica pushes more than four copies.
Four levels hold 128 replicas instead of 170. While a parent is late, its children's pulls still add up to four copies to their backup parents. Bytes were not measured on separate machines.

## An idle leaf
A dozen periodic tasks had separate phases, and each wake-up costs about five context switches. Most now wait for multiples of their interval on one clock.
At 1 write/s on a busy machine, in one run each, a leaf went from 585 switches a second to about 450, before the forwarder's timer joined the others. The target is 100. What remains is ten heartbeat batches a second, their announcements,
and the status reports of two upstreams.

## The loop
A trace of a follower's `futex` calls showed who wakes its threads. Half came from the runtime's poller, which had found several ready goroutines: the
readers of eight shards. Each timer of package `time` woke one thread when it was set, and another when it fired. The runtime also polled every UDP socket, for writing too.

`platform/eventloop` is one goroutine with one epoll instance, for all UDP sockets and a timerfd. A timer waits up to 0.5 ms for a datagram, whose wake-up it shares.

- **It never waits.** A session whose mutex is held, and every bulk session, gets its datagrams through a goroutine (`TestLargePushDelaysNoReport`).
- **It runs a follower's core** for reports and for the timer. While another cycle runs, it wakes a goroutine instead.
- **It waits in the runtime's poller,** not in `epoll_wait`. Its thread then runs the goroutine that it has woken. Another thread would first sleep for the timer slack of 1 ms.
- **Syncs and the apply stay off it.** Both write to a disk, and a stalled disk must not stop reports.
- Voters of one region have a session for their reports too.

| Same benchmark, three runs each | Writer | Voter beside it | Busiest other voter | Relay |
|---|---|---|---|---|
| Before | 2.23-2.31 | 0.91-1.14 | 1.23-1.53 | 1.16-1.18 |
| **The loop** | 1.94-2.08 | 0.78-0.80 | 1.04-1.07 | 1.09-1.12 |
| Not taken: the loop with `GOMAXPROCS=2` | 1.75 | 0.83-0.85 | 1.11-1.13 | 1.16-1.19 |

## Batches and feeds beside gRPC
`transport/bypass` puts a stream's messages into HTTP/2 extension frames, between gRPC's frames and inside the same TLS connection. The sender writes them itself,
and the goroutine that reads the connection runs the handler. That removes two goroutines from each hop, and a leaf applies a batch on the thread that the socket has woken.

- **gRPC keeps the rest:** the handshake, the roles, the check of each response, revocation, the pool, the status and the TCP fallback. A second protocol would have needed each of those again.
- **The receiver asks for the frames** in the stream's metadata. cfa861c does not, so no format version is involved.
- **The connection is the only flow control,** so such a stream needs a connection of its own. The writer waits for a follower's header before its first batch, since a later switch could reorder two batches.
- **Forwarded writes stay on gRPC.** That wait would add a round trip to each failover, and a write that the writer holds back would block the progress reports and pings on its connection.

Each row adds to the one above. These runs lasted 8 s, and the host withheld 3 cores in the first run of the first two rows, which is left out.

| Change | Writer | Voter beside it | Busiest other voter | Relay | MB/s between regions | p50, ms |
|---|---|---|---|---|---|---|
| The loop | 1.93, 1.99 | 0.74, 0.77 | 0.99, 1.02 | 1.04, 1.08 | 163 | 7.4, 7.5 |
| A repair after each batch of 8 datagrams or more, and the forwarder's timer on the loop | 2.00, 1.98 | 0.78, 0.77 | 1.07, 1.07 | 1.09, 1.08 | 165 | 7.6, 7.6 |
| Batches and feeds beside gRPC | 1.91, 1.91, 1.89 | 0.73, 0.77, 0.74 | 1.02, 1.05, 1.03 | 1.04, 1.07, 1.04 | 165 | 7.6, 7.7, 7.6 |
| A control session repeats an ack after 40 ms, not 10 | 1.86, 1.92, 1.88 | 0.73, 0.76, 0.74 | 1.00, 1.04, 1.01 | 1.02, 1.06, 1.04 | 165 | 7.6, 7.7, 7.5 |

The p99 was between 13 and 32 ms in every row, and followed the host. The forwarder's timer gained nothing, and was taken out again. The repair stays because of the session's
simulator: at 0.1% loss it takes a hop's p99.5 from 2 ms to 0, and its p99.9 from 4 ms to 0. Journal sessions keep their frequent acks, without which a second outage of 50 ms cost 136 ms instead of 58.

## The remaining distance
The targets are 1.0, 0.6 and 0.6 cores, and the roofline is 0.2-0.39 for the writer and 0.145 for a follower. A follower still makes 12 context switches for each batch.
Six datagrams from other voters arrive at different times, the sync and the apply each wake a second thread, and the runtime's monitor thread polls while any of them runs.
A profile of a follower with four feeds, at 300 writes/s on five busy cores, has no large part left:

| Part | Share |
|---|---|
| Sending feeds, with their parity | 25% |
| The scheduler and the monitor thread | 19% |
| Receiving reports, with their cycles | 10% |
| Receiving datagrams | 9% |
| Sending reports, with their cycle | 10% |
| The log | 6% |
| Receiving the batch; applying it | 6%; 4% |
| gRPC, for reports, announcements and status | 7% |

What is left is mostly the number of events, so each further gain costs latency or redundancy:

- A batch every 4 ms meets the target for a voter without feeds, and adds 2 ms to the median.
- Zstandard is a sixth of the writer, and 5-7% of every other node. Without it the bytes between regions would rise.
- A relay is woken by each of its clients' writes, 3,300 times a second. That path is gRPC's own.
- An idle leaf still wakes about 85 times a second, with six context switches each.

## Wrong guesses
- That removing a report's goroutines would remove context switches. It saved 12% of a follower's CPU time, and the switches stayed.
- That fewer system calls for each send would show. One send for each write gained nothing measurable, as `recvmmsg` had not.
- That gRPC's goroutines were a large part of a hop. A hand-off is cheap while a second thread is already awake, so removing them gained 4%. The first hand-off after each event is the costly one.
- That a precise timer for the forwarder's gathering would shorten the median. A busy process checks the runtime's timers often enough.
