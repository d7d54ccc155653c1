# A batch that the voters did not save

## Problem

The hash chain has no key, so a faulty or compromised replica can make up a batch that continues the journal. In 0.1.0 one such batch
on a relay reached its whole region. Real batches with the same index were then dropped as duplicates, and replicas kept
serving the made-up one. The reverse was wrong too: an honest replica exited when another replica sent it a batch that did not fit.

## Options

| Option | Verdict |
|---|---|
| Compare duplicates and reports with the own journal | Free, but a region in which every replica holds the batch sees no conflict |
| Pass a voter's hash down the tree | The relay that made up the batch can make up the hash |
| **Each replica asks a voter** | Chosen. One probe every 0.8 s, on a connection that requires a voter's certificate. It trusts no replica |
| Sign each batch | Prevents the batch, instead of finding it. [Added later](batch-signatures.md). The audit remains for clusters without TLS, and for faults of the replica itself |

One comparison covers the whole history, at the lower of the two heads. The writer is asked last, so its load does not grow with
the fleet. A voter that has not answered within 0.3 s is joined by the next. With the next heartbeat and a new connection at the longest
round trip, that is 1.8 s. A fleet of 2,000 costs each of the four other voters 500 connections and 625 probes a second.

The list of voters comes from a voter's last answer, because a made-up batch could hold a membership record.

## Limits

- Reads can return the made-up write until the replica finds out.
- Without a writer, no voter reaches the batch's index. A replica that is ahead of every voter may just have outlived their restart, so it
  keeps serving until the next saved batch.
- A made-up *snapshot* that is far ahead shares no index with the voters. It is found when a live voter has not reached it after 2 s.

## Cost of signatures

`go test -bench . ./experiments/signatures`: SHA-256 and Ed25519 from the standard library, on one core of an AMD EPYC. Medians of three runs.

| Batch | Sign, µs | Verify, µs |
|---|---|---|
| Empty | 25 | 58 |
| 16 KiB | 31 | 64 |
| 256 KiB | 203 | 216 |

At 1,000 batches of 16 KiB a second, about the peak, the writer would spend 0.03 cores and every other node 0.06, which is 30% of a
leaf. Each hop would take 64 µs longer, and each batch 64 bytes. The writer's key would have to be in the membership, and a
snapshot would need a state digest that resists forgery, which today's sum of hashes does not.
