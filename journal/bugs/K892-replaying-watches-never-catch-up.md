# K892: most watches of a region without voters never leave the archive

**Found by** a tester, after an import, a replaced replica and a partition, each at 20,000 writes/s with 10,000 watches.

**How it showed.** Over 8,000 watches were still stale minutes later, and their number had stopped falling. The node was live and ready. In the smaller case, 2,940 of 4,000 were stale after 84 s.

**Cause.** A node has memory for 23 reads of an archive, which is about 120 a second across regions. Each watch chose the end of its replay before it queued for that memory.
Once the queue took longer than the retention, that end was trimmed again when the page arrived, and the watch went to the back of the queue.

**Fix.** A watch takes the end of each query after it has the memory, and that end is the store's head. It returns to the store as soon as a page passes the trim point. So one page suffices, however long the queue is.
An idle etcd watch that resumes from a trimmed revision had the same mistake, and failed as compacted. It now uses the same query.

**Result.** All 4,000 watches are live after 34 s.

**Tests.** `service.TestReplayThatQueuesForLongerThanTheRetentionReadsOnePage` and `service.TestIdleWatchResumesAfterQueueingForLongerThanTheRetention`.
`TestReplayOvertakesATrimCursorThatAdvances` expected two reads, and now expects one.
