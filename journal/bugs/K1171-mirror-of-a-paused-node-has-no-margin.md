# K1171: the mirror of a paused node has 50 ms to tell its subscribers

**Found by** `test.TestWriterFailoverMakesNoMirrorRefuseARead`, which once saw three notices after 2.1 to 2.3 s on busy cores.

**Cause,** by reading. A paused node sends no notice, so its mirrors rely on their own timers. A renewal kept a mirror live until 1.95 s after the node's safe time, which on the writer is very recent.

**Fix.** A renewal keeps a mirror live for at most 1.6 s from its heartbeat. The node decides that, so it applies to earlier clients too.

**Cost.** A mirror sends a heartbeat each second. At a round trip of 200 ms, a renewal that is 400 ms late now marks its reads stale. That took up to 750 ms before, and 450 ms on a node whose safe time is 300 ms old. Leases are unchanged.

**Test.** `mirroring.TestRenewalOfACurrentNodeLeavesAMarginOnBothSides`.

**A lead.** On badly starved cores, one of 24 mirrors had no notice for 4.9 s after a failed sync. The cause is not established.
By reading, a mirror that moves to another node drops the old stream with its unread notice, and the new node reports no failover from before its stream. That is fixed as [K1290](K1290-moving-mirror-loses-a-notice.md).
