# K913: a watch delivers the changes of an outage without the stale mark

**Found by** two testers. After a partition of 10 s, a watch that resumed from before it got six live responses at cursors that were 11 s old.

**Cause.** A watch was stale if its node had applied its next change over 1 s ago. After an outage a node applies a backlog of any age within moments, and is then live. Its watches got that backlog as live for the next second.
The check was also skipped for a watch that had reached the dispatcher, which is behind the store after such a burst.

**Fix.** The node records the cursor at which it became live, and a watch is stale until it has reached that cursor. The check of 1 s compares with the store, and not with the dispatcher.

**Cost.** One binary search of the journal for each update that is behind the store's head.

**Test.** `service.TestWatchIsStaleUntilItHasTheChangesOfItsNodesOutage`.
