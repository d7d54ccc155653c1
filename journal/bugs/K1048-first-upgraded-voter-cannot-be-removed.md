# K1048: the first upgraded voter has "history that the others lack"

**Found by** a tester of the [rule for retiring disks](../history-coverage.md), on real processes. That rule introduced it.

**How it shows.** While all other voters run 0.4.0, `admin voters` on the upgraded one has that remark although the archives are equal. As the writer it does not complete its own removal.

**Cause.** A voter of 0.4.0 does not report what it holds, so it covers no other voter.

**Status.** Open. It loses nothing, and ends when a second voter is upgraded. Assuming that the earlier voters have the history would lose it if they do not. A fix must compare their listings, and each listing of the newest changes makes its source finish a file.

**Test.** `consensus.TestFirstUpgradedVoterIsCoveredByVotersOfThePreviousRelease` is expected to fail.
