# K836: after a restart, an agent deletes the tree that it has just replaced

**Found by** a model tester, who restarted an agent while its keys changed and four readers loaded the files.

**Symptom.** Loads within 250 ms of resolving `current` saw as few as 169 of 200 deny rules, or none.

**Cause.** The tree of the earlier process took no turn, so the second switch removed it as unknown. The same followed a failed switch or a restore.

**Fix.** Every tree that the agent finds takes its turn, and stays for 250 ms like the others. That is possible because a switch [no longer assumes a tree's content](K837-manual-change-returns.md).

**Test.** `files.TestTreeOfAnEarlierProcessStaysForItsReaders`.
