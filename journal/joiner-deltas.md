# Deltas for a node that is copying values

## Problem

A node accepted deltas only once it had every value. At the peak of edits it therefore received 115 MB/s of whole values beside its copy, on machines whose network carries 170-300 MB/s.
On a link narrower than that journal it never became live ([K867](bugs/K867-lagging-replica-gets-whole-values.md)).

The limit is the deltas and one copy of the data. A joiner lacks a base only for the first edit of a key that it has not copied yet, and a whole value for that edit replaces the copy of that key.

## Options

| Option | Result |
|---|---|
| The joiner fetches the missing bases, with one overlapping request for each group | Built, in `experiments/deltas/joiner/fetch.go`. The same bytes, but nearly every batch waits for a round trip, which is 60 ms or more for a region's first replica. The source must still have the base, and a parent that is joining does not |
| The source attaches the bases | Not built. It has the same need of a base |
| The source sends whole every edit of a version from before the snapshot | Not built. It needs no report, but on average half of those bases have been copied already |
| **The joiner reports its missing versions, and the source replaces those deltas by their results** | No round trip, and no base: a result is retained with its batch. The receiver decodes an ordinary delta batch |

We had assumed that one cursor could describe the copy. Partitions are copied in random order, so the report has the ranges that joiners already tell each other, at most 256. It is repeated every 250 ms.

## Design

A subscriber has every version after its trim point, and the current value of each key outside its missing ranges. "Current" matters: under Zipf traffic many deltas name a version that was already replaced, which neither a snapshot nor a copy supplies.
So the source keeps an old base's delta only if the edit supersedes that base. The subscriber stays in this mode for 1,000 batches after its copy or snapshot.

A report can be wrong, as after the corruption of a value. The subscriber then asks for whole batches, as any subscriber does that lacks a base. A source of 0.4.0 ignores the report and sends whole values.

## Gain

`experiments/deltas/joiner` replays 20,000 edits/s on 400,000 keys (2,190 MB stored), from a file of `leaf -keys 400000 -warm-up 200000 -edits 1000000`. Source and joiner have two cores each, no TLS and one disk.
`tc tbf` limits their loopback to 200 MB/s, and adds no round trip. Three alternating runs, during which other work on that disk grew:

| | Whole values | **Results from the source** | Fetched bases |
|---|---|---|---|
| Complete, s | 24.0, 23.4, 24.9 | 14.0, 17.6, 21.0 | 18.9, 19.0, 22.6 |
| Journal and bases, bytes for each edit | 5,750 | 1,249, 1,105, 1,098 | 1,218, 1,204, 1,140 |
| Received in all, MB | 4,587, 4,528, 4,682 | 2,282, 2,308, 2,338 | 2,279, 2,280, 2,302 |
| The joiner's CPU time, s | 16, 15, 15 | 20, 24, 27 | 23, 24, 30 |
| The source's cores; without a joiner | 1.11-1.17; 0.75-0.90 | 1.39-1.43; 0.85-1.03 | 1.25-1.31; 0.79-0.91 |
| p99 delay of the source without a joiner, ms | 9, 5, 15 | 6, 24, 36 | 5, 22, 28 |
| The same of the source, in the join | 13, 11, 75 | 11, 122, 312 | 20, 15, 15 |
| The same of the joiner | 14, 12, 85 | 13, 138, 323 | 590, 246, 671 |

The bytes are halved, and within 7% of the data alone. **The joiner now decodes like any replica, so it needs twice the cores.** Replacing the deltas takes 0.1 of a core on the source, and the rest of its increase is mostly the faster copy.
The delays follow the shared disk, and show no gain. The fetching prototype decodes one batch at a time, so its delay overstates that design's.

At 5,000 edits/s on 25 MB/s, where whole values alone would need 29 MB/s, one join took 95 s with a p99 delay of 22 ms. It used 99% of the link.

A joiner relays the batches as it received them. So a complete child receives the joiner's whole values too, and a joining child those of both. Sending the results beside the unchanged batch would avoid that, but needs a second way to decode.
We took that case for rare, and it is not. At the full size and 14,000 edits/s, each region's only relay lagged, so the joiner became a relay and fed it. The joiner then sent 27-45 MB/s, which fits its mixed batches; the deltas alone are about 10. **That is not fixed.**

## The copy beside edits

On separate machines the source spent 0.06 cores on reading a copy of about 100 MB/s, and 0.15 on all that it sent. Compressing patched values did not show, since few of them stay current. Superseded values were already skipped.
What remained was the devices:

| Change | Its own gain, as above |
|---|---|
| While edits arrive and the store fits in memory, the joiner writes its copy through the page cache. It had read half of it back, for bases | The joiner's p99 was 7 and 11 ms instead of 32 and 32, and the join took 11.9 and 12.4 s instead of 13.5 and 13.0. Two pairs |
| A replica delays each request of a copy while a batch has waited for 10 ms in its feed. The joiner's window sees only the link | With `-cache-size 1000000000`, the source's p99 was 10 and 11 ms instead of 26 and 17, and the copy no slower |

A third pair of that comparison had a p99 of 172 ms without the delay, and **with it the copy had not ended after 45 s**, against 23. The delay was then up to 100 ms for each request.
It is now 25 ms, which leaves a copy about 15 MB/s from a source that stays overloaded. A voter has no feed, and does not delay its copies.

`tidemark-bench main` with 500,000 Small records, three voters and 3,000 writes/s, all on four cores: a join was complete after 2.9, 3.0 and 4.7 s, against 2.7, 3.7 and 4.5 without the reports and the delay.
