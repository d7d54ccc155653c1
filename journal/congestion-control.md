# Congestion control

## Problem

The journal must start at full rate and ignore random loss, which rules out CUBIC. It must not drain its window periodically, which
rules out BBR. Bulk transfers must not queue in front of it, and an operator's other traffic must survive both.

## Options

- **One delay-based rate for each path** (considered, not built). Beside a TCP flow that fills the buffer it yields at each step, and the journal starves.
- **One loss-based rate** (considered, not built). Every snapshot then fills the buffer, and the journal waits in it.
- **Two budgets.** The journal's tolerates 100 ms of queue, the elastic one 8 ms while it carries bulk. A reduction pauses for long enough to drain the
  path's own queue. What delay and loss remain are the new baseline, which covers competing flows, route changes and random loss with one rule.

In simulation (`go test ./internal/transport/datagram/session -v`), with an 80 ms round trip, by the link's buffer:

| Case | 10 ms | 80 ms | 400 ms |
|---|---|---|---|
| Twice the link's rate offered: goodput | 90% | 92% | 93% |
| … packets that overflow | 8.4% | 3.2% | 0 |
| CUBIC beside the journal on 1.5 times its rate: share of the remainder | 74% | 78% | 93% |
| … the journal's p99 | 298 ms | 330 ms | 1,010 ms |
| Bulk beside a journal of a tenth of the link: goodput | 75% | 75% | 75% |
| … the journal's p99 | 18 ms | 25 ms | 25 ms |

## What went wrong

- **Rates from one 25 ms sample** were off by up to a quarter, because a sample holds few acks. A reduction then landed above the link's
  rate, and the journal's p99 beside bulk was 35 ms. Two samples and more frequent acks gave 25 ms.
- **Growing until the tolerance was reached** overflowed an 80 ms buffer with 8% of the packets. Stopping while the queue grows gave 2.5%.
- **Proportional growth is unfair.** Of three paths on one link, one took over 80%. An additive term leaves it 14-37%.
- **Wrong guess: regrow quickly if the queue survives the pause,** since it is another flow's. That gained the journal nothing, and three paths overflowed a deep buffer with 22% of their packets, against 14% without it.
- **The simulation stepped its sessions in a fixed order,** so the journal always got the last room in a full buffer. Its p99 beside bulk in the first column was 10 ms that way, and has been 18 to 163 in random order.
- **The 8 ms tolerance also applied to the journal above 16 MB/s.** On 32 saturated cores, random values had a p99 of 549 ms. In simulation,
  a foreign queue of 20 ms for a quarter of the time gave a 30 MB/s journal a p99 of 1,008 ms. With that tolerance only during bulk transfers it is 20 ms.
  On the 32 cores, 60,000 writes/s then had a p99 of 88 and 49 ms instead of 4,675 and 1,082. Random values did not change beyond the noise (52 and 19 ms against 47 and 38).
- **Parity took the competitor's share.** A real CUBIC flow got 19-34% of what the journal left. A congested path now sends a repair every 20 ms instead of 2, and no copies.
- **One lossy sample behind 8 ms of queue counted as an overflow.** A receiver without CPU time causes both. In simulation, stalls of 20 to 70 ms
  about every 0.6 s left a 4 MB/s journal 1.2 to 0.7 MB/s. Requiring two consecutive samples leaves it 3.95.
- **A voter caught up over a bulk session.** On 8 saturated cores, jitter held that session near 0.3 MB/s for 30 s, below the write rate. It now has the journal's priority.

## What remains

- Every new path starts at 48 MB/s. When a slow link makes relays change their feeds, each new feed overflows it for two round
  trips. Whole clusters therefore lose far more packets to overflow than one simulated path does.
- At 160,000 offered writes/s five voters save 65,000/s, with the writer at three of 32 cores. We have not found the limit. Such a client's
  writes take the bulk connection, so the writer's pacing of that connection and the elastic budget's slow growth are the first suspects.
- On a machine whose CPUs are saturated, scheduling delays look like a queue, and the rates fall, that of bulk transfers to as little as 0.3 MB/s.

## Rates and thresholds

| Priority | Traffic | Starts at | Slows down when |
|---|---|---|---|
| Control | Reports of voters, status of upstreams | Not limited | Never |
| Journal | Live batches, forwarded writes | 48 MB/s, and grows | Loss persists or the queue has grown by 100 ms. During a bulk transfer, what exceeds 16 MB/s slows down with it |
| Bulk | Snapshots, [bulk writes](../docs/fairness.md) | 32 MB/s, and grows by up to a quarter in each round trip | Loss persists or the queue has grown by 8 ms. It keeps a sixteenth of the journal's rate |

Loss and delay that remain after a reduction are taken as the path's own, and ignored.
