# K225: an earlier force-quorum blocks a cold start although the omitted voter was admitted again

**Found by** an independent model tester of the core. It is a regression from K6's fix. Within 30 s of the admission all voters reboot, one with an empty or full disk, and no writer is elected.

**Cause.** After a reboot the watermark is the store's durable head, which was up to 30 s old. The admission was in the log, but not known to be saved, so the forced record still counted.

**First fix.** A voter starts a sync of its store as soon as it applies a record that gives an incarnation to a slot without one. That covers `replace-voter` too.
It left a window of one store sync, in which the voter was already shown as admitted.

**Second fix.** The admitted voter writes a saved position to its log's state, and reports its admission only once that is durable. Recovery raises the watermark to that position
if the log contains it, hash included, as it does for a resume record. No rule of the cold start has changed. The delay costs no quorum, because an excluded slot was in none.

**Rejected.** Ignoring a forced record that a later one in the log supersedes. The later one may be unsaved, and a second `force-quorum` may have retired a disk meanwhile, which is K6 again.

**Cost.** One more sync of each voter's store, and one of the admitted voter's log, for each such admission. Failovers and ordinary reboots add none.
The state gains an optional field, without a format version. Earlier releases ignore it and drop it with their next write.

**The wait remains** if a cold start admits the voter. That record is saved by the voter's own acknowledgement, so the voter cannot withhold it until it has a proof. The proof is the next batch
([K250](K250-second-force-quorum-refused.md)), so the window is one commit, in which no write has been saved yet. A second power loss in it, together with a lost or full disk, needs `force-quorum`. With a full disk the status then says only `missing voters`. If the voter's process restarts during the sync of its proof, the window of one store sync remains.

No rule can end that wait. Let A and C hold the record, with no proof, and let B be blank. Either B had it too and it was saved, or B never got it, was forced to continue with a new disk for A,
saved more writes and then lost its disk. The three disks are the same in both histories, and a cold start in the second loses writes. Only a new field in the report could keep `admin voters` from showing the admission before its proof is durable.

**Tests.** `voter.TestReadmittedVoterCountsInAColdStart` and `TestReadmittedVoterCountsInAColdStartBeforeTheStoreSyncs`. `consensus.TestExcludedVoterCountsInAColdStartOnceItIsAdmitted` and
`TestAdmissionProofSavesNoOtherBatchAtItsIndex` have three mutations. `consensus.TestColdStartNeedsForceWhileAnAdmissionHasNoProof` asserts the wait, and that `force-quorum` ends it.

**Second reading.** Another model reader agrees. In the second history B is in every quorum of the forced record, so its `force-quorum` is accepted and meets the command's assumptions.
A's old machine may boot again, and only B has lost data, so that history is within the fault model.

**Real processes.** With slow disks, all voters lost power as soon as the admission was reported. A writer is elected with an empty and with a full disk. With only the first fix, none was in 20 s.
