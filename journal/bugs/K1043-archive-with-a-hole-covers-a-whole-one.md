# K1043: an archive that skips files covers one that has them

**Found by** a tester of the [rule for retiring disks](../history-coverage.md), on real processes.

**How it showed.** New voters with too little room copied the newest files and a small oldest one. `set-voters` succeeded, and 84 of 105 changes were gone. The runbook "Failed disk" lost 154 of 505 with every check passing.

**Cause.** The held extent ended only at a pending change, or at a gap beside a silent voter. A file that did not fit was neither, so the extent reached back to the oldest file.

**Fix.** The extent ends at the newest change that the archive lacks, unless every other voter has answered that it lacks that change too.

**Test.** `archive.TestArchiveThatSkipsFilesAfterASmallOldestOneCoversNoWholeArchive` and `archive.TestGapThatEveryVoterHasConfirmedDoesNotLimitTheCoverageOfAStoppedVoter`.
