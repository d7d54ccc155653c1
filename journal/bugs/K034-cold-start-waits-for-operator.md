# K34: a cold start waits for an operator in two rare states

**Found by** the project's simulator and random schedules. The manual recorded both as limits.

## A witness with a conflicting log: fixed

**Cause.** A voter with a full disk votes only for a log that is as advanced as its own, and could pass its batches only to a log that they continued.

**Fix.** A follower's batch may now replace a suffix of earlier epochs. Its writer was elected without that suffix, so the suffix was not saved, and the log becomes more advanced.
The wait remains if, for every other intact voter, the first conflicting batch is of no later epoch than that voter's last. We built no schedule for that.

**Tests.** `consensus.TestWitnessWithAConflictingLogBlocksNoColdStart` and `TestExtensionReplacesNoBatchOfALaterEpoch`, each with a mutation. There is no case with real processes.

## An old disk during an unsaved admission: required

A voter returns on its old disk while another voter's log has the admission of a newer one. The cold start waits until that disk is wiped, and every status names it.

We tried three ways, each on paper: ignore an admission that only a minority holds, count the old disk as blank, and let the voter wipe it. Each fails on the same history.
The admission was saved, a second voter was then moved too, both old machines boot, and the third voter is restored from a backup. The three disks are then exactly those of the harmless case,
and a cold start forks the journal. That history is within the fault model (`consensus.TestOldMachinesAndRestoredVoterFormNoSecondCluster`), so progress here would cost safety.

### No rule can end the wait

`consensus.TestUnsavedAdmissionCannotBeDistinguishedFromAMovedCluster` runs two histories. In both, C stops, a new machine c takes its name, the writer A confirms c's admission on its own disk, and A stops.

1. No other voter has received the admission. A, B and C reboot, C on its old disk.
2. B receives it, so it is saved. B and c elect a writer and admit a new machine a. B is restored from a backup. A, B and C boot, cut off from a and c, which go on saving writes.

The test asserts that A, B and C have equal disks in both. They have no resume records and hear only each other, so every rule acts alike in both, after any timeout.
The second has one restored disk and two replaced machines, which the fault model allows, and a cold start there breaks P1 and P3. So none may happen in the first.

A second phase of the admission only moves the problem. B and c must be able to continue without A after some last write to A's disk, and both histories can stop A after that write.
With five voters, the admission is saved by three, of which two may be restored. Only an operator can know that the newer disk is gone, and the wipe states that.

A second model reader checked this argument and agrees. The second history stays within the fault model at every step, and the voters have no other input: they could dial c, but it may be cut off.
One step was too short. A second phase, which retires the old disk first and admits the new one afterwards, does make the first record harmless by itself. But the wait then begins with the second record, one commit later,
and lasts for good, since an old disk is refused after a saved admission too. The operator would need the same wipe.

The simulator's recovery check therefore keeps its wipe. Without it the check would have to accept a cluster that never recovers, and would no longer test the operator's step.

### The proof of a restore

The simulator's restores erase the disk ID from the resume record, so that the voter does not notice the loss, which is the harder case. `ResumeRecord.provesLoss` is not dead code:
it acts when a disk is restored without a reboot. `consensus.TestResumeRecordProvesThatAcknowledgedBatchesAreLost` reaches it, and fails under its mutation.

### Test

A third model reader agrees for three voters. With four or six, an admission is saved by more voters than may be restored, so a rule might prove some admissions unsaved. None was built, since the wait loses nothing.

`consensus.TestColdStartWaitsWhenAnOldDiskReturnsDuringAnUnsavedAdmission` asserts the wait, its status, and that the wipe ends it. The manual's row and the simulator's wipe stay.
