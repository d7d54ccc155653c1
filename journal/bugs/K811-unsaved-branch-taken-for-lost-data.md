# K811: a voter takes the end of an unsaved branch for a loss of data

**Found by** the simulator, at seed 70369525202733 on 9f2da214.

**How it showed.** "I6: voter5 recovers {... LostData:true ...}", on a voter that had only been killed. No write was lost, but a second voter beside the reverted one then counted as having lost its data until its admission.

**Cause.** A reverted writer had forked its epoch. The voter had acknowledged one branch through index 10, and its catch-up stored the saved branch, which ended at 8. It was killed before it had reset its log.
The next process reset the log to index 8, and took the index 10 in its resume record as a proof that the disk had lost batches.

**Fix.** When the store's head conflicts with a longer branch of its epoch, and the log still holds the recorded batch, the record is lowered to that head before the log is reset.
A log that lacks the recorded batch still proves a loss. Comparing the record with the log before the reset would have missed a crash during the reset.

**Test.** `consensus.TestCatchUpToTheShorterBranchIsNoLossOfData`, with a mutation.
