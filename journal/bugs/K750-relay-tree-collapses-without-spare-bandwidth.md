# K750: the relay tree collapses where machines have little spare bandwidth

**Found by** a run with [a hundred replicas in one region](../deep-fleet.md), four on each machine.

**How it showed.** The replicas changed their parents 1,343 times in 70 s, the tree reached depth 10, one replica was 15 s behind, and a relay sent 6.5 times the journal. No answer was wrong.

**Cause.** Every reaction to a late batch took more bandwidth. A late replica pulled from its backup parent and kept its replaced subscriptions, so it received the journal two or three times.
All children of a late parent left after 300 ms, and others took their positions. Where the pull was late too, no child left, although its parent could never feed four.

**Fix.** [A replica with a backlog keeps one stream](../tree-congestion.md), a parent lowers its limit on children, and moves from a parent that still delivers have a random delay with a backoff.

**Test.** `sim.TestTreeSettlesWithLittleSpareBandwidth`.
