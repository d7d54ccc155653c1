# K851: the exhaustive search fails its durability check after a revert

**Found by** the opt-in test `TestLargeSearchWithReverts/Preempted`.

**How it showed.** With four voters, A saved a batch, acknowledged it, and was reverted while the acknowledgement travelled. C then published the batch, and the check of I1 counted two copies.

**Cause.** The checker. Three voters had synced the batch, which is what I1 asks, and I16 allows one of them to forget it. A revert set `hasLostDisk`, which counts as a copy of every batch.
The search clears that flag once the disk is in the membership record, and a reverted disk never left it. So the copy counted for one transition only.

**Fix.** A revert records the batches that were durable on that disk, and only those count. That is stricter than the flag, which also counted batches that the voter never had.

**Review.** A second reader found the check as strict in the search, and stricter outside it. The search's key omits the forgotten batches, so of two states that differ only there, one is checked.

**Test.** `consensus.TestRevertSearch/Preempted` runs the failing schedule in CI. With the mutation "save a batch on half of the voters", the new check reports I1 in the first state.
