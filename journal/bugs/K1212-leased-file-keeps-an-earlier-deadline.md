# K1212: the file of a key that gets a lease keeps its earlier deadline

**Found by** a tester, by reading. It was shown only in a unit test, and never released.

**Cause.** A key with a TTL that was put again with an etcd lease and the same value kept its file, and so the deadline in its access time. A restarted agent that was cut off would remove the file at that time.

**Fix.** The agent sets the access time of every temporary file, to zero if it has no deadline.

**Test.** `files.TestKeyThatGetsALeaseLosesItsDeadline`.
