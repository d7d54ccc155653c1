# K347: TTLs stop during an outage after an upgrade from format version 1

**Found by** an independent model tester of the core.

**How it showed.** After `admin upgrade` from format version 1, a key with a TTL of 2 s was served 12 s into a loss of the quorum, and by a linearizable read after the quorum's return.
A rolling restart did not help. It repeated in 5 of 5 runs, and in none on a new cluster or after an upgrade from format version 2.

**Cause.** A batch of format version 1 has the uptime 0, but its writer counts on, so the uptime jumps at the upgrade. Each node kept its sample of such a batch,
because a sample gives way only to one that projects a lower uptime. The estimate was then too low by the jump.

**Fix.** The estimator ignores a sample that has neither an uptime nor a downtime row, also in the file `ttl-clock` of an earlier build.
Ignoring every uptime of 0 was rejected: a new cluster has it for its first 200 ms, and would refuse reads of keys with a TTL.

**Cost.** A count in format version 1 walks the index twice. Time that an earlier build failed to count is not restored.
An independent model tester found that installing the fix with all voters stopped suspends the TTLs of such a cluster once, since no voter then has a valid sample. A rolling upgrade does not.

**Test.** `ttlclock.TestSampleOfFormatVersion1DoesNotStopTheClockAfterAnUpgrade`, with a mutation. The tester's script passes, with its rolling restart.
Over seven upgrade paths with five faults each, the second tester saw no early or late expiry in about 12,000 reads. Voters of the earlier build still caused late ones.
