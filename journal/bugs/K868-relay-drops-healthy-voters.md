# K868: a relay with a backlog drops healthy voters, and receives its backlog several times

**Found by** a tester at the full size, and repeated on one machine with a backlog of 100 MB on links of 20 Mbit/s.

**How it showed.** The relay dropped a voter every 3 to 4 s because "its batches arrive later than its reports". At the full size it received five times the bytes that it applied, which filled its link.

**Cause.** Redundant feeds are meant for a current relay, where each costs the journal's rate and hides a late voter. With a backlog each runs at the transport's full rate, with the same batches.

- A relay that had once been current kept up to three feeds.
- A replaced feed continued for 3 s. Its successor started a round trip behind it, could not gain, and was dropped after 2 s. That made it a replaced feed in turn.

**Fix.** A relay has a backlog from when it is stale and behind its voter until it reaches that voter's head. Meanwhile it has one feed, and a replaced feed ends at once.
If its feed trails the stream from the other relay, it ends that feed and keeps the voter.

One feed gives no comparison, so a relay on a bad path could stay behind for good. It therefore opens its usual feeds while no batch has arrived for 2 s, and for 3 s after each 15 s in which the backlog has not shrunk. Only its primary voter can be dropped then.

| Other option | Why not |
|---|---|
| Drop a voter if the backlog does not shrink | After an import, the backlog grows both in batches and in seconds while a healthy voter sends it |
| The relay that was promoted later always gives up its feed | Its voter may be the faster one |

**Result.** No healthy voter is dropped, where five were.

**Cost.** A relay that changes its voter during a backlog receives nothing for a round trip. On a link that is too slow for the journal, a sixth of the time carries duplicates.

**Tests.** Those of `tree/relay_backlog_test.go`.
