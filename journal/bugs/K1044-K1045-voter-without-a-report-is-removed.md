# K1044, K1045: a voter without a report is removed with the only old history

**Found by** a tester of the [rule for retiring disks](../history-coverage.md), on real processes.

**How it showed.** One voter had a larger archive than the others. It stopped and they restarted (K1044), or it ran 0.4.0 (K1045). `remove-voter` succeeded, and 117 of 150 changes were gone. A refused removal also completed by itself after the restarts.

**Cause.** Reports are kept in memory, and 0.4.0 sends none. The writer took the absence of a report for an empty archive.

**Fix.** Such a voter may have any change. It is covered only by an archive that has dropped nothing, apart from what was purged or what no voter had.

**Cost.** Once the remaining voters have dropped a change, also by their `duration`, its removal needs `--abandon-history`, even if its archive was equal to theirs. The same holds if their archives are disabled.
Saving each voter's limits in the membership record would avoid that, but changes the format.

**Test.** `consensus.TestVoterThatStoppedBeforeTheWriterStartedIsReplacedOnlyBesideAWholeArchive`, `consensus.TestVoterOfThePreviousReleaseIsReplacedOnlyBesideAWholeArchive` and `archive.TestArchiveLacksOldHistoryUnlessNoVoterCanHaveMore`.
