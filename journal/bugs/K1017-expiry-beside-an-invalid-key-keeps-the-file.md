# K1017: beside an invalid key, an expiry is taken for a deletion, and the file becomes permanent

**Found by** a tester, who shortened a grant's TTL, or rounded up the outage of `resume-ttls`, while the agent rejected its records.

**How it showed.** The agent rewrote the file as a permanent one, which outlasted both deadlines.

**Cause.** The fix of [K834](K834-invalid-key-keeps-an-expired-file.md) inferred the reason for a deletion from the deadline of the delivered file, which is out of date in both cases.

**Fix.** The tracker compares the key's newest record with the mirror's TTL clock, and each snapshot names the keys that have expired. If the clock cannot tell, as for the deletions that precede its first reading after a suspension, the file ends at its own deadline.

**Cost.** A key that a write deletes during a suspension, beside an invalid key, also loses its file at that deadline.

**Limit.** A mirror receives only net changes. An agent that is down or cut off from the shorter put until its expiry still sees a deletion, and keeps the file until the keys are valid. Its confirmations fail meanwhile.

**Tests.** `delivery.TestSnapshotDistinguishesAnExpiryFromADeletion`, `files.TestKeyThatExpiresEarlyBesideAnInvalidKeyLosesItsFile` and `files.TestDeletionThatMayBeAnExpiryKeepsTheDeadlineOfTheFile`.
