# A region that returns

## Problem

A replica behind the trim point installed a new index at once. Each read of a changed key then waited for a peer, and on a relay for another region. One reader fell from 7,200 to 12 gets/s for 15 s.

## Options

| Option | Result |
|---|---|
| Make a miss cheaper | Rejected on paper. At 80 ms a miss, half the rate allows one miss in 600 reads |
| Follow the journal on the new index, and answer plain reads from the old one | Rejected on paper. A watch, a barrier or a confirmation would show the new state, and the next read an older one (I7, I13) |
| **Stage the new index, copy its values, and then switch** | The head does not move, so no serving code changes |

## Design

A staged index refers to segments, so the store compacts and removes nothing while it has one. A crash loses it.

The price is that the node stays stale for the length of the copy, and a revocation reaches it that much later. So it switches at once if it refuses any key, as under a staleness bound, and after 2 minutes at the latest.

- With Large records the source's pin lasts 40 s at peak, which is less than the first copy. The replica then stages a newer index and keeps the values that it has. Each round has only the keys that changed during the one before.
- It stages once in each outage. Otherwise a link that is too slow to replay the tail would keep it stale for ever, although the journal alone would fit.
- A source serves staged values too, so the two relays share the copy.

## Crossing once

Both relays drew partitions at random, and each took from the other what that had finished. They still drew partitions that were in flight at the other. They now start at opposite ends.
In `TestTwoRelaysTakeEachPartitionAcrossRegionsOnce`, 400 partitions cross 404 times instead of 448. Each relay still takes its own index.

## Real processes

Three replicas of one region were isolated while all 60,000 keys of 1 KiB changed. After the heal, two readers got the old values for 6 s and then only new ones, with no error and no wrong value.
The slowest second had 129 gets, against about 1,200 before. Six nodes shared three cores of a saturated host, so that run does not show whether reads keep half their rate. It was not run at full size.
