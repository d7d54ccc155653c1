# K880: an agent is ready while a staleness bound refuses every read

**Found by** a model tester, who cut off an agent with `--allow-stale` under a bound for all keys.

**Symptom.** Each read failed, while `/readyz` succeeded, the status said `serving`, and the log was silent.

**Cause.** Those three used `GetView`, which applies no bound.

**Fix.** They now fail, or warn, once exceeded bounds cover all the agent's prefixes.

**Test.** `test.TestAgentIsReadyUntilStalenessBoundsCoverAllItsPrefixes`.
