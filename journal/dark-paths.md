# Paths that go dark

## Problem

Parity restores a few consecutive losses. When the path between the writer's region and the nearest voters dropped everything for 50 ms
in every 2 s, the worst replica's p99 was 207 ms over the floor. The receiver reports the gap when traffic resumes, so the stream stalls for the outage plus a round trip.

## Options

| Option | Effect | Cost |
|---|---|---|
| Wait for the ack | An outage of 30, 50 or 80 ms delays the stream by 118, 138 or 154 ms (simulated, 80 ms round trip) | |
| **Resend all that is in flight when an ack is 10 ms late** | 60, 60 or 93 ms | A round trip's worth of bytes, also for each stall of the receiver |
| **Send each forwarded write through a third region too** | The write takes the best remaining path | Two more crossings for each write |
| Take that detour only once an outage is noticed | Not built: by then a resend on the direct path is as fast | |

- **Wrong guess: second paths suffice.** A write sent just after the outage is ordered behind those that took the long way, up to
  70 ms more. Only repairing the direct stream early helps it.
- The early resend needs an outage in both directions, since the sender notices that acks have stopped. It fits best when the outage
  is about half a round trip long, as it is in the benchmark. It repeats every 40 ms until the stream moves to TCP.
- Both are on only for 30 s after a path has had an outage, so a clean or randomly lossy path pays nothing, and the first outage is felt.
- **Failure: congestion looked like outages.** A TCP flow that overflowed the link turned the copies on. A queue of 30 ms now turns them off.
- A relayed write must not gain the relaying voter's rights. The voter names the forwarder, on a service that only voters may call and that 0.1.0 lacks.

With both, and with two feeds for each region, `main-dark` at 3,000 writes/s gave p50 6.4, p99 16.4 and p99.9 39.5 ms in one run. The 207 ms above was
at 20,000 writes/s with one feed, and we did not measure the detour by itself.
