# K328: the copy of a full archive stops once the other voters' retention overtakes it

**Found by** an independent model tester of the store.

**How it showed.** The archives were at `[history]` `bytes`. A new voter was killed after its first copied file, and the cluster wrote a fifth of `bytes` before it restarted. It kept 5 MB, and did not copy the 47 MB of its gap that the others still had.

**Cause.** A copy runs oldest first, where the other voters delete. Only the gap before the oldest file could skip changes that no voter has.

**Fix.** Any other gap skips them too, if every voter has answered that it lacks the first. The next file takes the next ID, so the skipped changes are not requested again. The protocol is unchanged.

**Cost.** One more query every 10 s for a gap that no voter has.

**Test.** `archive.TestCopyContinuesAfterThePeersRemoveTheStartOfItsGap`, with a mutation. The tester's case with real processes now passes.

## While another voter is paused

**Cause.** Such a gap was not skipped, since that voter may hold the only copy. Also, each absence waits 6 s for a paused voter. Under writes the start that a new voter had found was removed in that time, so it copied nothing until the pause or the writes ended.

**Fix.** The copy splits the gap, so that the skipped changes are requested again ([K344](K344-copy-skips-an-unreadable-history-file.md)). If the start that it found is already removed, it begins halfway between that start and the gap's end.

**Cost.** The older half can still wait until the pause or the writes end, while the other voters' retention removes it.

**Test.** `archive.TestNewVoterCopiesAFullArchiveWhileAVoterIsUnresponsive`, with a mutation. In the tester's case with real processes, a pause of 40 s, the new voter copied the newer half within 20 s, and the rest after the pause.

## With a paused voter and overwrites

**Found by** an independent model tester of that fix. A new voter copied no file in 165 s.

**Cause.** The source's oldest file refers to replaced records in a removed file, so each page waited 6 s for the paused voter, and the retention removed the source file first.
The query for replaced records then failed as unanswered, not as absent, so the newer half was not tried.

**Failed attempt.** Trying the newer half after any error. In a unit test, one transient error then made a new voter permanently skip changes that only the paused voter had.
The older half cannot be split, and such a gap before the oldest file skipped whatever the answering voters lacked. The previous fix could already lead there.

**A second attempt, undone.**
1. After a file's copy fails, its first page is requested again. If that is absent now, the failure counts as an absence.
2. The gap before the oldest file, like any other, skips changes permanently only if their absence is confirmed.

With real processes, the new voter then copied the newer half within 40 s. But the next independent model tester showed two regressions with a dead voter, which is the more common fault:
a new voter copied only the newer half in 2 of 16 replacements, and corrupt oldest files were not copied again. A test had also been weakened for it, and is restored.

## What that left open

A gap that cannot be split waits until the unreachable voter answers or is removed, while the other voters' retention removes it. That is the older half, the gap of a corrupt file, or a gap with the 4,096 IDs of an earlier release.
Copying its end would leave no ID for changes that only that voter may have. Before the oldest file, such changes are skipped permanently instead.
`archive.TestNewVoterCopiesOverwritesWhileAVoterIsUnresponsive` and `TestChangesBeforeTheOlderHalfAreCopiedAfterTheirSourceRecovers` were expected to fail, for the two cases of the undone attempt.

## The redesign

**Fix.** All of the above was deleted in favor of [copying whole files](../history-files.md). A copy runs newest first, away from where the others delete, and nothing records that a change was skipped.
A query that only an unreachable voter can answer fails as unavailable, where it was called trimmed.

**Test.** `archive.TestChangesThatOnlyAnUnreachableVoterHasAreCopiedAfterItRecovers`, `TestCopyTakesTheNewestFileFirstAndResumesAfterARestart` and `history.TestFetcherFindsTheVoterThatHasThePage`.
