# K309: a live node that ends an etcd watch stream does not tell idle watches their revision

**Found by** an independent model tester of the clients. A `Mutex.Lock` waited on one replica, five unrelated puts followed, and an empty replica joined. When the first replica stopped, `Lock` failed
on the new one with "required revision has been compacted" (3 of 3).

**Cause.** clientv3 resumes from the last revision that it was told. A live node tells it a newer one only if the old one is trimmed on that node, but the next node's history can be shorter.
For the same reason, a watch without a start revision can receive the events of the revision at which it was created, as after a restart of etcd.

**Failed attempt.** Sending the progress response before every such error shows programs an unrequested response without events at each restart. That failed
`test.TestRollingRestartFailsNoCallOfAClientWithTwoEndpoints`, whose client expects an event in each response, as programs written for etcd can. A compaction is an error that they must already handle.

**Fix.** For an etcd watch from before its own history, a node asks a voter's archive whether any of the watch's keys changed in between. If none did, the watch continues.
That also covers a node that is killed. A watch that has missed an event there, or that no archive answers within 5 s, is compacted as before.

**Unchanged.** clientv3 resumes a watch without a start revision at the revision of its creation, so it can receive that revision's events. The request is the same as that of a program which asks for them.

**Test.** `etcd.TestIdleWatchResumesFromBeforeTheHistoryOfANode`, with a mutation. It replaces `TestIdleWatchIsToldItsRevisionBeforeANodeStops`, which expected the failed attempt.
