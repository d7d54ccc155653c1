# K782: an agent delivers an expired key while TTLs are suspended

**Found by** an independent model tester, who read the fix of [K681](K681-cut-off-agent-keeps-an-expired-key.md) and rebooted every node after a put with a TTL of 12 s.

**Symptom.** The agent removed the key's file on time during the outage, and wrote it again when the cluster returned. Nodes refused the key, since TTLs were suspended.
An agent that started during the suspension wrote the files of all such keys, and passed `/readyz`. OPA received them too, but in bundles whose validity was not renewed.

**Cause.** The agent delivered every key for which its mirror returned `ErrTTLUnknown`, and each view ended the omissions that the agent had made by its own clock.

**Fix.** A key whose TTL has passed on the agent's clock stays omitted until a view shows that it exists. An agent whose output directory has no files yet writes none while a TTL is unknown, and says why.

An agent that restarts during a suspension does not write a suspended key again whose file it had removed.

**Limit.** It keeps the files of the other suspended keys, as it does while it is down. It cannot know which have ended, omitting one could lift a ban, and waiting would hold back revocations.

**Tests.** `test.TestAgentDoesNotRestoreAnExpiredKeyWhileTTLsAreSuspended` and `test.TestNewAgentWritesNoFileWhileATTLIsSuspended`.
