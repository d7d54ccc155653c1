# K892: most watches of a region without voters never leave the archive

**Found by** a tester, after an import, a replaced replica and a partition, each at 20,000 writes/s with 10,000 watches.

**How it showed.** Over 8,000 watches were still stale minutes later, and their number had stopped falling. The node was live and ready. In the smaller case, 2,940 of 4,000 were stale after 84 s.

**Cause.** A node has memory for 23 reads of an archive, which is about 120 a second across regions. Each watch chose the end of its replay before it queued for that memory.
Once the queue took longer than the retention, that end was trimmed again when the page arrived, and the watch went to the back of the queue.

**Fix.** A watch takes the end of each query after it has the memory, and that end is the store's head. It returns to the store as soon as a page passes the trim point. So one page suffices, however long the queue is.
An idle etcd watch that resumes from a trimmed revision had the same mistake, and failed as compacted. It now uses the same query.

That ends the backlog, but at one watch for each read. So the watch that gets the memory also reads for up to 31 others in the queue, with one query of all their ranges.
A voter of an earlier release ignores the ranges and returns the keys between them too, and the node filters every page.
A watch whose shared page fails, or covers less than half of its span, continues in a group of a quarter of the size, and finally alone. So a busy range holds back no other, and only a watch's own query can end it.

| Time until every watch is live | Before | End at the head | And shared pages |
|---|---|---|---|
| 4,000 watches, replaced replica | Never | 34 s | Under 4 s |
| 10,000 watches, partition of about 60 s | Never | About 116 s | 18 s |

The 116 s are from the first attempt at sharing, which shared only each watch's first page. A full page ends within a transaction, and such a request could join no group. Shared pages now end between transactions.
That attempt had groups of 128 and no limit on a page. A voter reads 16 KiB for each scattered value and one page at a time, so 23 such pages risk the timeout of 6 s. A shared page now has at most 512 changes.

A tester found that idle etcd watches then failed as compacted beside watches of changed keys. They needed a second shared page, and their timeout of 5 s counted the wait for it. A limit of 32 pages replaces that timeout (`TestIdleWatchResumesAfterALongWaitForItsSecondPage`).

| Other option | Why not |
|---|---|
| One query of the range that covers a group, without a new field | With a few thousand scattered watches it would fetch most of the journal |
| Less memory for each read, and so more reads at once | They would only queue on the voter, and time out there |

**Cost.** A new field in the query between nodes.

**Tests.** `service.TestReplayThatQueuesForLongerThanTheRetentionReadsOnePage`, `service.TestIdleWatchResumesAfterQueueingForLongerThanTheRetention`, those of `replay_queue_test.go`, and `archive.TestQueryOfSeveralRangesHasEachOfTheirChangesOnce`.
`TestReplayOvertakesATrimCursorThatAdvances` expected two reads, and now expects one.
