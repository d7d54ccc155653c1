# K816: a partition during `set-voters` retires every copy of the history

**Found by** two testers, who cut the new voters off from the old ones during an exchange of all voters.

**How it showed.** The change completed within a second of the partition's end, and the old voters exited. A key had 0 of its 200 versions.

**Cause.** A round of copies was settled if any source answered, even another empty learner. All that was missing then counted as uncopiable until the end of the next round, so the learners reported no pending copy while they copied.

**Fix.** A missing change is pending until there is evidence that nobody can supply it (`archive/completeness.go`):

- Every other voter has answered without it, or one has whose own archive is complete. An empty or invalid listing is no answer, and an archive that has not loaded its files gives none.
- A listing that offers a change makes it pending before the copy starts. It stays pending if that voter then falls silent.
- The start marker keeps the settled prefix, in a second field that the previous release ignores. So a restart needs no answer.

The writer removes a running voter only when every running voter that remains has finished, and one [covers its archive](../history-coverage.md). A majority was too weak, since voters with a disabled archive could be part of it. A voter that is down is removed once half of the others have finished.
`replace-voter` had no check at all, and now has the same one. `--abandon-history` waives it. The writer keeps that flag in memory, so after a failover the command must be repeated.

A narrow link had the same effect as a partition, because each chunk timed out. That timeout now doubles, from 20 s to 320 s, and a listing has 5 s instead of 2 s.

**Rejected, on paper.** Comparing each voter's oldest gapless cursor: archives of equal size start at different cursors, and one permanent gap hides everything before it. Requiring an answer from every voter, always: no new voter would become ready while another is down.

**Found in review,** on real processes, and repaired:

- A new voter that archived an overwrite before it had the replaced value reported nothing until the file was finished, ten minutes later. 9 of 20 such changes could not be undone after an exchange. Those changes are now pending, and the file is finished as soon as the store has its values.
- The first version refused a removal if any remaining voter lacked space. Archives that their disks limit always differ a little, so no voter could be replaced.
- After a restore from a file with one voter absent, all cursors before the restore stayed pending. A backup without history now settles them.

A second review found that the repair for disk-limited archives took the absence of a warning for evidence. A disabled archive, one with a low `history.bytes`, or a voter that had just restarted released the removal, and up to 49 of 50 changes were lost.
Two more flags repaired that, but the remaining voters still judged themselves by their own settings: an exchange for voters with a shorter `history.duration` lost 100 of 100 changes.
The comparison of the archives' extents has replaced those flags. [K1004](K1004-unreachable-holder-is-removed.md) had the same cause.

**Cost.** A removal waits for the slowest new voter instead of the majority.

**Test.** `archive.TestRandomCopiesLoseNoChangeThatAVoterHad` replaces disks and exchanges voters as soon as the checks pass, with errors, delays, empty answers and crashes. 500 seeds erased 4,318 disks and lost nothing (`-copy-seeds`).
`archive/completeness_test.go` and `consensus/retirement_test.go` have the single rules, with mutations, and `archive/coverage_test.go` has the comparison. `TestRemovalWaitsUntilEveryNewVoterHasTheHistory` replaces the test that accepted a majority.
