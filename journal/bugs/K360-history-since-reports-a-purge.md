# K360: after a purge, every `history --since` reports a truncated history

**Found by** an independent model tester of the fix for K352. The bug is older than that fix.

**How it showed.** The command listed the right changes, and then said that the history ended at the purge's cursor, although that was before `since`. It repeated in 3 of 3 runs.

**Cause.** The node narrowed the query to hide purged changes that a lagging voter still has. The voter finished that query, which left the caller's unfinished at the purge.

**Fix.** A descending query with `since` is sent whole. It is narrowed and repeated only if its page has a purged change.

**Cost.** One more call to a voter that has not applied the purge.

**Test.** `history.TestFetcherHidesPurgedChangesThatALaggingVoterHas`. The tester's script passes.

**Open.** A second model tester showed that the notice remains if no change lies between the purge and `since`, because the purge's time is not stored.
No fix was tried. `archive.TestHistorySinceATimeAfterAPurgeIsCompleteWithoutAnEarlierChange` is expected to fail.
