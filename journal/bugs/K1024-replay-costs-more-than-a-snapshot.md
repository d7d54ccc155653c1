# K1024: a replay costs 40 times the bytes of a snapshot

**Found by** a tester, on 2f866aa3. It is a regression of 33eeb793, and was never released.

**How it showed.** A replica on 8 Mbit/s followed 200 edits/s of 1.5 MB of data. After a partition of 60 s it was stale for 65 s. On bde1430 it took a snapshot, and was current in 3 s.

**Cause.** A node that waited for its link always continued its replay, on the assumption that deltas are the fewer bytes. A snapshot skips all but the last version of a busy key.

**Fix.** A source drops its trimmed deltas while its log exceeds both its live bytes and 2 MiB. A subscriber that is further behind then finds that it needs a snapshot, so no message changes.
A subscriber that is reading a larger backlog pins the history, as one of whole values does.

**Limit.** The bound is the cost of a full copy. A node that has most of a large store would fetch only the changed values after a snapshot, so a replay of a few busy keys can still cost more. The source does not count the distinct keys of a backlog.

**Tests.** `store.TestReplayCostsNoMoreThanTheData` and `store.TestSubscriberPinsABacklogThatTheDeltaLogWouldDrop`.
For the limit, `store.TestReplayOfOneBusyKeyCostsLittleMoreThanItsValue` is expected to fail.
