# K308: after an outage, an etcd watch receives an event from before its creation

**Found by** an independent model tester of the clients. A watch without a start revision received the last put before it, after its node was stale for 2 s (3 of 3). On etcd it did not.

**Cause.** Until its next response, clientv3 resumes such a watch at the revision of the created response, and not after it. A stale node ends the stream, and skipped
the progress response of [K152](K152-idle-watch-compacted-after-outage.md) if no write had followed.

**Fix.** The node counts that revision as not yet reported. The first version did so for the genesis too, which has no events, and sent a needless progress response on a new cluster.

**Cost.** One more watch state in which a program receives a response without events. A live node that ends the stream still causes the replay, which is [K309](K309-live-node-sends-no-resume-revision.md).

**Test.** `etcd.TestWatchWithoutAStartRevisionResumesAfterItsCreation`. The real-process case passes.
