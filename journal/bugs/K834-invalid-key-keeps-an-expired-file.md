# K834: one invalid key keeps the files of expired keys

**Found by** two model testers, who put `policy/team/member` beside `policy/team`, or a key with a trailing slash.

**Symptom.** A grant's file still existed 20 s after its TTL.

**Cause.** The agent rejected the whole snapshot, including its removals.

**Fix.** While it rejects the records, the agent publishes its last tree without the temporary keys that have ended, and reloads. Their files are read-only, so a restarted agent recognizes them without a further file to keep in step.

**Not chosen.** Delivering every deletion would split transactions, such as one that replaces a ban.

**Limit.** A temporary key that is overwritten while the records are rejected keeps its earlier value, like every other key. That write's confirmation fails.

**Test.** `files.TestInvalidKeyDoesNotKeepTheFileOfAnEndedKey`.
