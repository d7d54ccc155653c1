# K835: after a restore, an agent writes the files of expired keys again

**Found by** a model tester, who read the fix of [K782](K782-agent-restores-an-expired-key.md).

**Symptom.** A file that the agent had removed on time returned with the restored cluster. An agent that started during a suspension wrote the file of a key that was put, and had expired, while it was down.

**Cause.** The agent forgot its expiry times when the cluster changed, and delivered every suspended key that was newer than its files.

**Fix.** In its first view of a cluster, the agent delivers a key with an unknown TTL only if the consumers have that value, and keeps the expiry time that it knew. If they have another value, they keep it until its own deadline, and the key counts as withheld.
A restarted agent takes the deadline from the file's access time. It keeps the file until then, and the key counts as withheld, since an equal value may have been put again with another TTL.

**Cost.** An agent with files that restarts during a suspension fails its confirmations until `resume-ttls`, if one of its keys has a TTL.
A withheld key may be a ban that still holds, so the agent's confirmations fail with its name until `resume-ttls`. Other changes are still delivered.
After that command they succeed only once the consumers have activated the key, although no record has changed.

**Failed attempt.** At first, a missing file in a tree that had reached the key's version counted as proof that the TTL had ended. A tester showed two false confirmations: the agent itself publishes such a tree while it withholds the key, and an added prefix has no files either.

The second fix asked only whether the consumers had the key. A tester showed that an expired `allow` then replaced their `deny`.
This file also claimed that a stored expiry time could not help, because a lease is renewed without a new version. That holds only for etcd leases: the deadline of a TTL changes only with a new version.

**What no fix can cover.** The files of an agent that is down stay, because no process is there to remove them, and its confirmations fail.

**Third fix.** A file whose deadline had passed before the start stayed, because a past access time may be that of a read. The deadline now has a fixed fraction of a millisecond, which a read has once in a million times.
In a suspension the agent removes such a file with its first view. Without a view it waits 10 s first, so that an ordinary restart does not briefly remove a key that has been put again.
If the first copy takes longer, such a key lacks its file until then, as it would in a running agent that is cut off. So does any key with a TTL if the wall clock is far ahead at the start.

**Fourth fix (K1350).** A reviewer kept an expired file under plain `relatime`: a cut-off agent restarted again within those 10 s, after a read. The agent's pruning of the retired trees changes the file's link count, after which a read replaces a past access time.
An agent that finds an overdue file now copies the deadline to its modification time, and resets that if the key has a new TTL. A tester found that any switch reset it, as for the expiry of another file (K1384); now only another deadline does. `files.TestOverdueFileKeepsItsDeadlineAfterARead` shows both.

**Fifth fix.** A read erases the access time under `strictatime`, and under `relatime` from a day after it. The agent now also stores the deadline in the extended attribute `user.tidemark.deadline`, and reads it if the times have none.
That costs about eight system calls for each written file with a TTL. The file must be writable meanwhile, which caused [K1442](K1440-K1442-gaps-in-the-fixes-of-files-and-traefik.md).

**What remains.** A file system without extended attributes, such as a tmpfs before Linux 6.6, still has only the access time. A separate file of deadlines would cover it, but each switch would have to write and sync it, and a name in the tree could collide with a key.

**Tests.** `test.TestRestartedAgentWritesNoNewFileOfASuspendedKey`, `delivery.TestRestoreNeitherReturnsAnEndedKeyNorExtendsATTL` and `delivery.TestConsumersRetainTheirValueOfASuspendedKeyUntilItsDeadline`. `files.TestFileThatHasExpiredBeforeTheStartEndsWithoutASnapshot` shows the third fix, and `files.TestDeadlineOfAFileOutlastsARead` the fifth. The last step of `files.TestRestartedAgentReadsTheDeadlineOfAFile` is expected to fail.
