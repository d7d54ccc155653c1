# K868: a relay with a backlog drops healthy voters, and receives its backlog several times

**Found by** a tester at the full size, and repeated on one machine with a backlog of 100 MB on links of 20 Mbit/s.

**How it showed.** The relay dropped a voter every 3 to 4 s because "its batches arrive later than its reports". At the full size it received five times the bytes that it applied, which filled its link.

**Cause.** Redundant feeds are meant for a current relay, where each costs the journal's rate and hides a late voter. With a backlog each runs at the transport's full rate, with the same batches.

- A relay that had once been current kept up to three feeds.
- A replaced feed continued for 3 s. Its successor started a round trip behind it, could not gain, and was dropped after 2 s. That made it a replaced feed in turn.

**Fix.** A relay has a backlog from when it is stale and behind its voter until it reaches that voter's head. Meanwhile it has one feed, and a replaced feed ends at once.
If its feed trails the stream from the other relay, it ends that feed and keeps the voter.

One feed gives no comparison, so a relay on a bad path could stay behind for good. It therefore opens its usual feeds while no batch has arrived for 2 s, and for 3 s after each 15 s in which the backlog has not shrunk. [K1019](K1019-relay-stays-on-a-slow-voter.md) adds to that. Only its primary voter can be dropped then.

A tester found that the first version made a relay slower on links of 5 Mbit/s: it was not live after 100 s, where the previous release needed 53 to 62 s. The backlog delays the reports of the voter that sends it, so the relay changed its voter about once a second, and each change now discarded the batches in transit.
During a backlog the ranking therefore does not replace the voter, and late reports end its link only once no batch has arrived for 2 s. That relay is live after 43 and 47 s, for 35 s of data.

| Other option | Why not |
|---|---|
| Drop a voter if the backlog does not shrink | After an import, the backlog grows both in batches and in seconds while a healthy voter sends it |
| The relay that was promoted later always gives up its feed | Its voter may be the faster one |

**Result.** No healthy voter is dropped, where five were.

**Cost.** A relay that changes its voter during a backlog loses the batches in transit, and it leaves a paused voter after 2 s instead of 1. On a link that is too slow for the journal, a sixth of the time carries duplicates.

**Tests.** Those of `tree/relay_backlog_test.go`.
