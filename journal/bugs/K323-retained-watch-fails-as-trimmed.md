# K323: a watch fails as trimmed at a cursor that its node retains

**Found by** an independent model tester of the core. A watch began one cursor below a replica's trim cursor, and the voters stopped after it had passed that cursor (3 of 3).

**Cause.** A replay from the voters' archives ran through the node's newest cursor.

**Fix.** It ends at the trim cursor. If the store then fails again, the next replay runs through the newest cursor as before, because the watch could otherwise follow the trim cursor forever.

**Failed attempt.** Returning to the store after a failed page left the real-process case failing, probably because its page ended within a cursor, where the two sources differ in order.

**Cost.** At most one more round trip for each replay. A watch in that second replay still fails if no voter answers, and its client lists again.

**Tests.** `service.TestWatchTakesRetainedChangesFromTheStoreAfterAReplay` and `TestReplayOvertakesATrimCursorThatAdvances`. The real-process case passes.
