# K936: restored voters give up their state for that of an abandoned restore

**Found by** a second reading of K319, which called this part a choice.

**Symptom.** An operator restores again, to another state, and one voter keeps the first restore. It has the longest log, so it is elected, and the others adopt its state without a warning.
Restoring the voters one at a time had no effect at all, since each joined the running cluster.

**Cause.** Voters compared their restored states only before the first election. A report said nothing about the state with which its cluster had begun.

**Fix.** `restore` records a hash of the restored cursor and cluster state in the setting `restore-id`, and each report carries it.
Two voters with different hashes reject each other unless both have a cluster ID, which then decides. `status` names them. A voter that was formatted with `init` joins as before.

**Cost.** Ten bytes in each report of a restored cluster. A voter that is restored late needs the same URL and flags as the others, or `init`.

**Remainder.** Two restores of the same state have the same hash, as K319 explains. Earlier releases record none.

**Tests.** `consensus.TestVoterOfAnAbandonedRestoreDoesNotReplaceTheNewOne` and `TestRestoredVoterDoesNotJoinTheClusterOfAnotherRestore`. `experiments/restore/late_restore.py` shows it on processes.
