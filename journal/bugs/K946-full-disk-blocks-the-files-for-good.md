# K946: after its disk has been full once, an agent never delivers files again

**Found by** a model tester, who filled a volume of 10 MB with keys and then deleted them.

**Symptom.** Every later switch failed with `ENOSPC`, also after a restart. Confirmations failed, and the deleted values stayed on disk.

**Cause.** After a failure or a restart, the agent wrote a second copy of every file. Only a switch would have freed the space for that.

**Fix.** A switch links each file of the current tree whose mode and bytes are right. A failed switch removes its tree, and repeated failures no longer postpone the pruning of the retired ones.

**Test.** `files.TestSwitchAfterAFailureLinksTheEqualFiles`.
