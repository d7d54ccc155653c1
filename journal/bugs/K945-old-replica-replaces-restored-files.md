# K945: a replica from before a restore can replace an agent's newer files

**Found by** a model tester, by reading.

**Cause.** The guard against earlier states compared cursors only within one cluster. A restarted agent with `--allow-stale` that reached an old replica therefore delivered the discarded state, to files and to OPA.

**Fix.** A restored cluster's cursors exceed those of its source. So until its registration, the agent delivers no lower cursor of any cluster. A cluster that registers it may have any cursor, so an agent can still move to a new one.

**Test.** `files.TestReplicaFromBeforeARestoreDoesNotReplaceTheFiles`.
