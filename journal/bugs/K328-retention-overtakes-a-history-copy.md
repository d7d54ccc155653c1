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
