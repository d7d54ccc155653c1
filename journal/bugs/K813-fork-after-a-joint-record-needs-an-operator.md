# K813: a fork after a joint record needs an operator although all voters run

**Found by** the simulator, at seed 105553897274310 on 9f2da214.

**How it showed.** No writer was elected. All eight voters ran, and asked for `force-quorum --keep-log-of`.

**Cause.** A reverted writer forked its epoch after a joint record. One branch had a majority of only the old voters, and the other a majority of only the new voters.
A candidate assumed that either half alone may have saved the other branch, so neither could win.

**Fix.** The old half alone counts only if the other branch may lack the candidate's latest record. A joint record cannot be abandoned, so every later batch of a branch that has it
is saved under that record or under the new voters alone. Both need a majority of the new voters, which the candidate still checks.

**Test.** `consensus.TestForkAfterAJointRecordNeedsNoOperator`. `TestForkBeforeAJointRecordKeepsTheBranchOfTheOldVoters` covers the case in which the old half must count. Each has a mutation.
