# K936: restored voters give up their state for that of an abandoned restore

**Found by** a second reading of K319, which called this part a choice.

**Symptom.** An operator restores again, to another state. A voter that is restored while the others still run joins their cluster, and gives up its state without a warning.
If only one voter keeps the first restore, the others elect no writer, and their status names no cause.

**Cause.** Voters compared their restored states only before the first election. A report said nothing about the state with which its cluster had begun.

**Fix.** `restore` records a hash of the restored cursor and cluster state in the setting `restore-id`, and each report carries it.
Two voters with different hashes reject each other unless both have a cluster ID, which then decides. `status` names them. A voter that was formatted with `init` joins as before.

**Cost.** Ten bytes in each report of a restored cluster. A voter that is restored late needs the same URL and flags as the others, or `init`.

**Remainder.** Two restores of the same state have the same hash, as K319 explains. Earlier releases record none.

**Tests.** `consensus.TestVoterOfAnAbandonedRestoreDoesNotBlockTheNewOne` and `TestRestoredVoterDoesNotJoinTheClusterOfAnotherRestore`. `experiments/restore/late_restore.py` shows it on processes.
