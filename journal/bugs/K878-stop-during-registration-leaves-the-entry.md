# K878: SIGTERM during an agent's registration leaves its entry

**Found by** a model tester, who stopped agents with `--deregister-on-stop` 20 to 80 ms after their start.

**Symptom.** Each exited with status 0 and no warning, and confirmations of its keys failed from then on.

**Cause.** The signal cancelled `OpenMirror`, which returns nothing to deregister with.

**Fix.** The attempt goes on for up to 5 s after the signal, and the agent then stops by the usual rule. If the mirror does not open, the agent warns that its entry may remain.
`OpenMirror` itself does not deregister when its context ends, because the entry may stand for the consumers of an earlier process.

**Cost.** An agent that cannot reach the cluster at its start takes 5 s to stop.

**Test.** `test.TestAgentThatIsStoppedWhileItStartsLeavesTheFleet`.
