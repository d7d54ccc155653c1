# K1290: a mirror that moves to another node can lose a stale notice

**Found by** reading, after `test.TestWriterSyncFailsBesideMirrors` had once seen no notice for 4.9 s ([K1171](K1171-mirror-of-a-paused-node-has-no-margin.md)). That run has no trace, so it is not proved that this was its cause.

**How it shows.** A mirror moves when it spreads from an endpoint, and when its node stops. If a failover ended just before the new stream began, and the old stream's notice was still in transit, no subscriber heard of it.

**Cause.** The mirror closed its old stream as soon as the new one was healthy, and a node reports no stale period from before a stream. A notice on the new stream was ignored while the old one was open, so both could be lost.

**Fix.** The old stream stays open until it has reached the new stream's first commit after its latest notice, or is no longer live. The mirror asks for its position every 50 ms.
If the notices pass to another stream without that proof, as when the old one breaks, the mirror counts a stale period. No message changes, so it works with earlier nodes. Earlier clients keep the bug.

**Rejected.** A notice at every move would make each rolling restart look like an outage. A node could compare its last stale period with the mirror's start position, but a mirror that spreads may have none yet.

**Cost.** Under writes, a move takes about one more round trip to the old node, plus that node's lag. If that node dies or falls silent meanwhile, subscribers get a notice although no failover may have happened.

**Tests.** `mirror.TestMoveLosesNoNoticeOfThePreviousStream`, `TestMoveLosesNoNoticeOfTheNextStream` and `TestMoveEndsWithoutANoticeOnceThePreviousStreamHasCaughtUp`. The race was not forced on real processes.
`TestMovingMirrorSurrendersOnlyWhatNoReadUses` and `TestAgentLeavesANodeThatDoesNotRegisterIt` expected the old stream to close while it was behind. Each now lets it catch up first, with the same assertions.
