# K893: lagging watches miss their heartbeats, multiply, and end as overloaded

**Found by** a tester, who cut off a replica with 20,000 watches for 20 s, at 20,000 writes/s.

**How it showed.** 5,975 watches ended for good with "node is overloaded", and 1,093 were live 12 s after the outage. The node had up to 40,318 open watches.

**Cause.** A current watch is told the cursor of its next change. One that was behind read every batch since its cursor, to find one change in 40,000.
That is about 0.5 ms for each second of lag and each watch, so beyond a few thousand watches the lag could only grow. Three things made it worse:

- A watch sent no heartbeat while it waited for a slot of bulk work, so its client opened a new stream after 4 s.
- That wait ignored the end of the call, so the old stream kept its place and its share of the limit.
- The client took the resulting refusal as final.

**Fix.** The store's index has every retained revision of every key. After two steps without an event, a watch lists the cursors of its changes from there (`store.ChangeSearch`), and reads only those batches, without read-ahead.
The cost of a search follows the range's keys, and does not grow with the lag. The list has at most 256 cursors, and covers a shorter span if there are more.

At first a watch searched whenever the journal had more changes left than its range had keys. A tester found that 50 watches of 200,000 keys, with 5% of all changes, then needed 20 s instead of 0.5: each of 200 searches read every key.
A watch now searches only once its scan since the last search has cost twice as much. Those watches need 0.39 s, and 0.31 s on the previous release.

The wait for a slot ends with the call, or after 250 ms with whatever the update has so far. A watch that a node has accepted once retries an overloaded one.

| Other option | Why not |
|---|---|
| The dispatcher lists the matching batches of each watch | It helps only watches that were open at the time. One that resumes from an earlier cursor, as after every failover, would still scan (K903) |
| A second dispatcher for lagging watches | It needs memory for every match, and rules for watches that join or leave a pass |

**Result.** All 20,000 watches are live at the first check, 6 s after the outage, on 7 cores. None ended, and the node never had more than 20,000.

**Cost.** None that shows on a shared machine. In three alternating runs, `BenchmarkWatchers` with 10,000 watches took 134, 117 and 134 µs of CPU time for each write before, and 129, 126 and 151 after.
`BenchmarkWatchFanout` took 92, 81 and 53 ms before, and 89, 56 and 77 after.

**Tests.** `service.TestLaggingWatchSkipsTheChangesOfOtherKeys`, `service.TestLaggingWatchOfManyKeysCostsLittleMoreThanAScan`, `index.TestListedChangesMatchTheJournal`, `admission.TestWaitForASlotEndsAtItsDeadlineOrWithItsCall` and `client.TestOnlyAWatchThatWasOpenRetriesAnOverloadedNode`.
