# K864: while the archives throttle, one large write stops all ordering

**Found by** a tester, with slow disks, an archive backlog of 0.53 and one transaction of 3 MiB.

**How it showed.** Nothing was ordered for 25 s. A lock that was being renewed was lost, and linearizable reads, a confirmation and a put of one byte timed out.

**Cause.** The throttle had one debt for all requests, and a large write added tens of seconds to it. Barriers and lease calls waited for that debt. They also shared a stream and a send window with the node's writes, and the writer stops reading a stream whose request waits.

**Fix.** Barriers, lease calls and small state updates are a class of their own, with a second stream on the live connection and a window of their own. The writer orders them in turn with the other requests, whatever the throttle and the pacers say.
Live and bulk writes have separate debts, and each repays at half of the rate or more. So a large write delays only bulk writes.

**Rejected, on paper.** Making a large write wait for its budget first: at the least rate, 5.5 MiB would wait 88 s, time out as unknown, and then be saved anyway. Exempting barriers only at the writer: they would still wait behind their own node's writes.

**Cost.** One more stream for each forwarder that is in use, and barriers no longer share a message with writes. The protocol is unchanged: a writer of the previous release takes the second stream as a live one.

Three voters and the load shared four cores, for 100,000 puts of 1 KiB in 12 s beside 16 linearizable readers. The builds ran alternately, and the second also has the fixes of K823, K824, K863 and K871. The differences are within the noise.

| | Voters' CPU time | Linearizable read, median | p99 |
|---|---|---|---|
| Before | 24.6, 24.5, 24.8 s | 90, 91, 90 ms | 102, 108, 107 ms |
| After | 25.6, 24.5, 23.7 s | 93, 90, 89 ms | 111, 124, 103 ms |

**Test.** `voter.TestBarrierAndLeaseCallPassTheWritesThatTheArchivesHoldBack` and `TestControlRequestsPassTheThrottleAndTakeTurnsWithWrites`, with mutations.
`TestWriteWaitsUntilTheArchivesCatchUp` required that a small put waits behind a large one, and now uses two large ones.
