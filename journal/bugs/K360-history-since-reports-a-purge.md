# K360: after a purge, every `history --since` reports a truncated history

**Found by** an independent model tester of the fix for K352. The bug is older than that fix.

**How it showed.** The command listed the right changes, and then said that the history ended at the purge's cursor, although that was before `since`. It repeated in 3 of 3 runs.

**Cause.** The node narrowed the query to hide purged changes that a lagging voter still has. The voter finished that query, which left the caller's unfinished at the purge.

**Fix.** A descending query with `since` is sent whole. It is narrowed and repeated only if its page has a purged change.

**Cost.** One more call to a voter that has not applied the purge.

**Test.** `history.TestFetcherHidesPurgedChangesThatALaggingVoterHas`. The tester's script passes.

**Remainder.** A second model tester showed that the notice remained if no change lay between the purge and `since`, because no time of the purged changes was stored.
The [highest change time](../history-files.md#the-highest-change-time) now is. `archive.TestHistorySinceATimeAfterAPurgeIsCompleteWithoutAnEarlierChange` was expected to fail, and passes.
