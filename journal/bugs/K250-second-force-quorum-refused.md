# K250: after a power loss, a forced quorum cannot be forced again

**Found by** an independent model tester of a record of requests. 0.2.0 has it too.

**How it showed.** Two of three voters continued by `force-quorum`. Within 30 s both lost power, and one lost its disk. The repeated command was refused for as long as the third voter was gone,
although the survivor had every saved write.

**Cause.** As in [K225](K225-readmitted-voter-blocks-cold-start.md), a reboot took the watermark back to the store's last sync. The survivor no longer knew that the forced record was saved,
and under the record before it, the other two could have saved writes by themselves.

**Fix.** The log already holds a proof. A writer of any release seals an epoch's second batch only after it has applied the first. So recovery raises the watermark to the first batch of each epoch that has a second one in the log.
Every saved write is such a later batch, and `force-quorum` now returns only after one is saved. No rule of the cold start has changed.

**Rejected.** Syncing the store after a forced record. Writes would be saved before that sync had completed on every voter, so a window would remain.

**Cost.** `force-quorum` takes one more commit. No format changes. A disk that is lost before the command has returned counts as lost before the command: the cluster then needs the absent voter, or a restore.

**Tests.** `consensus.TestQuorumCanBeForcedAgainAfterAPowerLoss` and `TestRecoveryTakesOnlyAnEpochsSecondBatchAsProofOfItsFirst`, with three mutations, and
`voter.TestForceQuorumReturnsOnceItCanBeRepeatedAfterAPowerLoss`.

**Real processes.** The second command succeeds, and both records are read.
