# K244: a pending replacement without a quorum blocks the replacement that would restore it

**Found by** an independent model tester of the fix of [K214](K214-revocation-races-replacement.md), in three of three runs.

**How it showed.** `replace-voter` of v2 lost the race against the revocation of v3, and timed out. `replace-voter` of v3 was then refused with `the replacement of v2 is still in progress`.
The cluster stayed at two of three voters until its writer changed. No revocation is needed: v3 may simply fail just before the first command.

**Cause.** The writer keeps one pending replacement, which waits for a quorum of the other slots without a time limit.

**Fix.** A valid replacement of another voter supersedes a pending one that has no quorum. The pending one is only in the writer's memory, so no rule of membership changes.
A call now succeeds only once the old name has left the membership too, since the superseding command may use the same new name.

**Rejected.** Dropping the replacement as soon as its quorum is lost. A brief stall of a follower would then make an ordinary replacement time out.

**Cost.** A superseded command ends with its timeout, and must be given again.

**Test.** `consensus.TestPendingReplacementIsSupersededOnlyIfItHasNoQuorum`.

**Real processes.** After the same race, v3 is replaced.
