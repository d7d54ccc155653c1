# K1180: giving up a dead voter's history also loses that of the running ones

**Found by** a reviewer of the [rule for retiring disks](../history-coverage.md), by reading.

**Symptom.** `set-voters` to new voters asks for `--abandon-history` because one old voter is dead. With the flag, all old voters leave at once, although the new ones have not copied their history.

**Cause.** The flag waived every check.

**Fix.** If a leaving voter is down or runs 0.4.0, the flag applies only to those. The running ones must still be covered.

**Cost.** To give up the history of running voters too, the operator must first remove or replace the dead one.

**Test.** `consensus.TestAbandonsHistoryGivesUpOnlyThatOfAStoppedVoterBesideRunningOnes`.
