# K835: after a restore, an agent writes the files of expired keys again

**Found by** a model tester, who read the fix of [K782](K782-agent-restores-an-expired-key.md).

**Symptom.** A file that the agent had removed on time returned with the restored cluster. An agent that started during a suspension wrote the file of a key that was put, and had expired, while it was down.

**Cause.** The agent forgot its expiry times when the cluster changed, and delivered every suspended key that was newer than its files.

**Fix.** In its first view of a cluster, the agent delivers a key with an unknown TTL only if the consumers have that key, and keeps the expiry time that it knew.
A withheld key may be a ban that still holds, so the agent's confirmations fail with its name until `resume-ttls`. Other changes are still delivered.
After that command they succeed only once the consumers have activated the key, although no record has changed.

**Failed attempt.** At first, a missing file in a tree that had reached the key's version counted as proof that the TTL had ended. A tester showed two false confirmations: the agent itself publishes such a tree while it withholds the key, and an added prefix has no files either.

**What no fix can cover.** The files of an agent that is down stay, because no process is there to remove them, and its confirmations fail. An agent that starts during a suspension keeps the suspended keys that have files.
A stored expiry time would not tell it which have ended: a lease is renewed without a new version, so removing a file could lift a ban that holds.

**Tests.** `test.TestRestartedAgentWritesNoNewFileOfASuspendedKey` and `delivery.TestRestoreNeitherReturnsAnEndedKeyNorExtendsATTL`.
