# K125: a restart brings trimmed history back, and resets its age

**Found by** an independent model tester of the store.

**How it showed.** With a retention of 20 s and a restart every 15 s, an overwritten value was still readable after 80 s.

**Cause.** A batch's age counted from when this process applied it, and recovery applies every batch after the checkpoint again.

**Fix.** Each batch carries the writers' total uptime, which never runs faster than real time. Recovery dates the batches by it. Trimming takes the greater of the local age and the difference in uptime, which adds the node's downtime once it has caught up. The batch's wall time was not used, because a clock that steps would trim all history.

**Cost.** A replica that replays a backlog keeps it for less time. Time without a writer is forgotten at a restart, and format version 1 has no uptime.

**Test.** `store.TestRestartDoesNotRenewTheRetention`.

**Real processes.** The case failed before the fix, and passes with it.

## Repeated kills

A model tester of the clients noted, as a lead, that the value outlasted its retention if all nodes were killed every 7 s.

**Cause.** A log segment is written 10 s after its first change, and that delay too began anew with each process. So no process wrote it, each one applied the batches again from the
write-ahead log or the upstream, and a batch stays for 5 s after it is applied. The value was readable for the first 5 s of every start.

**Fix.** The 10 s also count in the writers' uptime. And a batch from the store's own files that exceeds the retention's duration no longer gets the 5 s.

**Rejected.** Dropping the 5 s for every old batch would end the watches of a node that catches up.

**Cost.** A node that catches up writes smaller files, but no more than a node that kept up. The files still lose the value only in a purge, which needs a process that lives for a minute or more.

**Tests.** `store.TestRepeatedKillsDoNotRestoreExpiredHistory` and `TestExpiredBatchAtTheEndOfTheRecoveredLogIsTrimmedAtOnce`.

**Real processes.** With a retention of 20 s and kills every 7 s, all four nodes still served the value after 70 s. Now none does after 25 s, or after 29 s with kills every 3 s. One run each.
