# K942: an agent with `--allow-stale` logs nothing when its registration is refused

**Found by** a model tester, as a lead.

**Symptom.** The agent delivered, no confirmation covered it, and nothing said so.

**Cause.** The reason appeared only in the error of a read, and such an agent stops refusing reads after 2 s. The refusal of a later registration was silent for every agent.

**Fix.** The mirror keeps the reason, `Mirror.GetRegistration` returns it, and the agent logs it.

**Test.** `mirror.TestAgentThatDeliversKeepsTheReasonOfARefusedRegistration`.
