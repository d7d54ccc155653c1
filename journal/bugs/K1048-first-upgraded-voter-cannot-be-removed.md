# K1048: the first upgraded voter has "history that the others lack"

**Found by** a tester of the [rule for retiring disks](../history-coverage.md), on real processes. That rule introduced it.

**How it shows.** While all other voters run 0.4.0, `admin voters` on the upgraded one has that remark although the archives are equal. As the writer it does not complete its own removal.

**Cause.** A voter of 0.4.0 does not report what it holds, so it covers no other voter.

**Fix.** An upgraded voter lists the files of each running voter of 0.4.0 once a second, and compares those. It asks only for finished files, because a listing of the newest changes makes its source finish one.
Assuming that the earlier voters have the history would lose it if they do not.

**Cost.** Two calls a second to each voter of 0.4.0, with about 100 bytes for each of its files. They end with the upgrade.

**Test.** `consensus.TestFirstUpgradedVoterIsCoveredByVotersOfThePreviousRelease` and `archive.TestListingOfThePreviousReleaseCoversOnlyItsIntactFiles`.
