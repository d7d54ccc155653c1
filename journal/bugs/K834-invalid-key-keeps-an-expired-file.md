# K834: one invalid key keeps the files of expired keys

**Found by** two model testers, who put `policy/team/member` beside `policy/team`, or a key with a trailing slash.

**Symptom.** A grant's file still existed 20 s after its TTL.

**Cause.** The agent rejected the whole snapshot, including its removals.

**Fix.** While it rejects the records, the agent publishes its last tree without the temporary keys that have ended, and reloads. Their files are read-only, with the end of the TTL as their access time, so a restarted agent recognizes them without a further file to keep in step.

**Failed attempt.** The first fix removed every temporary key that the records lacked. A tester replaced a temporary ban by a permanent one in one transaction, and the agent delivered only the deletion. The second fix kept the file until its deadline, which only postponed that split. It also knew no deadline for a key that had arrived during a suspension.
A key that is deleted more than 1 s before its deadline now gets a permanent file, until the records are valid. The agent carries a deadline through a restore, and sets it when the TTLs resume.

**Limits.** A deleted temporary grant stays like a deleted permanent one, beyond its TTL, and its confirmation fails. That is the behavior of bde1430.
A deletion that the agent first sees in the last second of the TTL or later, as after its downtime, counts as the end of the TTL. So does any deletion of a key whose deadline the files never had, because of a suspension.
An etcd lease has no end that the agent knows, so any deletion of such a key counts as its end. So does any deletion after a restart on a file system that loses the access time.
A temporary key that is overwritten while the records are rejected keeps its earlier value, like every other key. That write's confirmation fails.

**Second reading.** The limits hold for as long as a mirror receives only net changes. An agent that has missed the history sees the same two states whether the key expired or a transaction deleted it, and the right results differ.
The same holds for a [shortened TTL](K1017-expiry-beside-an-invalid-key-keeps-the-file.md). That is no proof that no fix exists: a deletion could carry its cause, for as long as the node has the history. It needs a change of the mirror's protocol, and has not been built.
By reading, it would cover only an agent that keeps running: a restarted one receives a whole snapshot, which has no deletions. Without TLS, an event's author does not tell an expiry from a client's deletion either.

**Another failed attempt.** The agent removed a file only if this process had seen its TTL end, and made every other one permanent. The expected failure then passed, and four other tests failed, because the files of keys that end while the agent is down stayed. That is the worse bug.

**Test.** `files.TestInvalidKeyDoesNotKeepTheFileOfAnEndedKey`, `files.TestKeyThatIsDeletedBesideAnInvalidKeyKeepsItsFileBeyondItsTTL` and `delivery.TestRestoredRecordInheritsItsDeadline`. `files.TestLateDeletionBesideAnInvalidKeySplitsNoTransaction` is expected to fail.
