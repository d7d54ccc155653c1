# Block or sliding-window parity

## Problem

Parity must follow each write at once, or a loss waits for the next write. Most writes are small: a report is one datagram, a
forwarded write one, a batch at peak load four to eight. A block that closes after each write has to carry enough parity by itself.

A stream with r blocks a second that each fail with probability f is stalled for r·f·T of the time, at a round trip T. For 0.1% of the
time at 1,000 blocks/s and 100 ms, f must be 10⁻⁵. At 1% loss that takes two parity datagrams for one, and three for eight.

## Options

- **Block:** Reed-Solomon over the datagrams of one write, with the fewest repairs that reach 10⁻⁵ at the measured loss.
- **Sliding window:** each repair is a combination of the last 64 unacknowledged datagrams, with Cauchy coefficients, on
  `klauspost/reedsolomon`'s multiplication. Two losses before one repair cost the wait for the next repair, not a round trip.

One emulated link, 80 ms round trip, 10 s, three runs of `experiments/transports`. p99 over the link's delay in ms, and IP bytes for each byte written:

| Stream | Loss | Block: p99 | Bytes | Sliding: p99 | Bytes |
|---|---|---|---|---|---|
| 1,000 × 10 KB a second | 0.1% | 1.9, 2.5, 2.8 | 1.34 | 1.9, 2.1, 2.1 | 1.12 |
| | 1% | 2.2, 2.5, 3.3 | 1.49 | 1.9, 2.5, 3.9 | 1.21 |
| 3,000 × 1 KB a second | 0.1% | 1.2, 2.3, 4.4 | 2.14 | 1.4, 2.0, 8.2 | 1.24 |
| | 1% | 2.2, 2.5, 3.0 | 3.17 | 2.0, 2.2, 8.2 | 1.24 |

## Decision

The sliding window: the same median p99 for 16-61% fewer bytes. Its worst runs were worse, with a p99.9 of up to 48 ms against 21. The
machine was shared and we did not trace them; none reached the round trip that a retransmission costs.

- **Wrong guess: multiplying 64 datagrams for each repair costs more CPU.** It was 9% of the writer's profile at 1% loss, but the block
  code's additional packets cost as much: 0.68 against 0.64 cores for the 10 KB stream.
- The decoder is incremental Gaussian elimination with maps. It runs only after a loss, so it is not optimized.
- Neither code hides a burst much longer than the repairs in one window. See [dark-paths.md](dark-paths.md).

The block code is `experiments/transports/block-parity.patch`.

## The redundancy that is sent

| Condition | What is sent in addition |
|---|---|
| Always | One parity datagram for every 32, and at least one every 2 ms (20 ms for bulk traffic, and during congestion) |
| Random loss | Ten more for every lost one: 13% in all at 1% loss |
| A burst that parity cannot restore | The missing datagrams, one round trip later |
| For 30 s after such a burst, without congestion | Everything in flight, as soon as an acknowledgement is late. If the path leads to the writer, each forwarded write also travels through a voter in a third region |
