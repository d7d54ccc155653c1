# K1141: after a reboot, `backup --allow-stale` omits up to 30 s of saved writes that are on the disk

**Found by** a tester of the fix of [K933](K933-restarted-survivor-gives-no-backup.md).

**Symptom.** Four voters saved 200 writes and lost power, and two lost their disks. The backup of the survivors succeeded with no record, although their write-ahead logs had all 200.
The outage that `resume-ttls` asks for was then also up to 30 s too short.

**Cause.** A reboot took the watermark back to the store's last sync. Only a majority could raise it again, and a backup reads only the store.

**Fix.** Every frame of the log records the watermark, and recovery continues from it if the log has a batch with exactly that position and hash. That equals a store which had synced later, so the protocol has no new state.
The position follows the admission proof in the frame's state, where earlier releases ignore it. It causes no write of its own, and needs no format version.

**Rejected.** Backing up the whole log would show batches that may be unsaved.

**Remainder.** A batch that was saved after the voter's last frame began is still omitted. A heartbeat writes a frame every 100 ms, so those are the last moments before the power loss. A minority cannot tell them from unsaved ones.
A backup that begins while the restarted voter still applies its log has the cursor of that moment.

**Test.** `voter.TestVoterWithoutAMajorityAppliesOnlyTheSavedBatchesOfItsLogAfterAPowerLoss`. The simulator runs the same disk code, and checks I2 after every event.
