# K960: a watch delivers the changes of an outage without the stale mark

**Found by** a tester, as a lead: in two runs, a watch that replayed across an outage delivered live messages that were 4 to 9 s old.

**Cause.** A watch was stale if its node had applied its next change over 1 s ago. After an outage a node applies a backlog of any age within moments, and is then live. Its watches got that backlog as live for the next second.
The check was also skipped for a watch that had reached the dispatcher, which is behind the store after such a burst.

**Fix.** The node records the cursor at which it became live, and a watch is stale until it has reached that cursor. The check of 1 s compares with the store, and not with the dispatcher.

**Cost.** One binary search of the journal for each update that is behind the store's head.

**Test.** `service.TestWatchIsStaleUntilItHasTheChangesOfItsNodesOutage`.
