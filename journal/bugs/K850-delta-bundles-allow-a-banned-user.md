# K850: with `--opa-deltas`, OPA allows a banned user

**Found by** the test of 200 revocations, when agents were built. [The agent's outputs](../agent-outputs.md) has the measurement: 35 wrong decisions in 42,679.

**Cause.** OPA 1.22.4 compiles its live compiler again while it activates a delta bundle (`activate` in `v1/plugins/bundle/plugin.go`). The manual only warned.

**Fix.** The flag and the delta bundles are removed. Commit bde1430 has their code. No release of OPA is known to be free of the race, so a list of permitted versions would be empty.

**Cost.** A change costs OPA about 60 ms for each MB of the bundle, as it always did by default.

**Test.** `test.TestOPADecidesRightWhileItsDataChanges`.
