# K1013: a second restore makes an agent remove a ban, and confirmations succeed

**Found by** a tester, who restored an older backup and then the newer one under a running agent. No release has the bug.

**How it showed.** A ban with 59 minutes of its TTL left lost its file until `resume-ttls`, and `put --wait-fleet` exited with 0.

**Cause.** After the first restore the key was withheld, so its expiry time was only the time of the next check. At the second restore the consumers had the restored version, and the tracker inherited that time as the end of the TTL.

**Fix.** The tracker kept a key's deadline in four fields. It now has one rule: while the mirror cannot tell a TTL, the consumers keep the record that they have until that record's `TTLDeadline`. The key counts as withheld unless that record has the mirror's version and value. The maps `hasTTL` and `retainedRecords` are gone.

**Test.** `delivery.TestRestoredRecordInheritsItsDeadline`.
