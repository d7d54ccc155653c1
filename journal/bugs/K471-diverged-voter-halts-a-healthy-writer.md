# K471: a diverged voter halts a healthy writer

**Found by** a model that wrote the missing test for an earlier fix of the same symptom. It was never released.

**How it showed.** After a wrong `force-quorum`, two histories had an epoch 2. A voter of the old one returned with a longer log, and the new writer halted as "restored from a snapshot".

**Cause.** A writer takes an unknown batch of its epoch as proof that it was reverted. The first fix excused a voter that had voted for another writer, but not one that had missed the election and has no vote.

**Fix.** Only a voter that voted for this incarnation counts. The check only shortens a fork, and the echo of timestamps still covers the other voters.

**Test.** `consensus.TestWriterOutlastsADivergedVoterWithBatchesOfItsEpoch`, with a mutation.
