# K781: a new agent delivers records from beyond their staleness bound

**Found by** an independent model tester, who started an agent with `--allow-stale` while the voters were stopped.

**Symptom.** The prefix had a `max-staleness` of 1 s, so the replica and the agent refused reads of its keys. The agent still wrote their files, and passed `/readyz`.

**Cause.** The agent takes its records from `View.ListChanges`, which applies no bound.

**Fix.** The agent waits for a view within all its bounds before its first delivery. It still delivers later states beyond a bound, since its consumers would otherwise keep older ones.

**Test.** `test.TestAgentThatStartsBeyondAStalenessBoundWritesNoFile`.
