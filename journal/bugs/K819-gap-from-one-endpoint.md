# K819: one endpoint without the batches makes a permanent gap in the backup

**Found by** two independent model testers. The follower started while its voter restarted, and its other endpoint was a new replica.

**Symptom.** The follower skipped to a snapshot at once, and counted no failure. The voter returned with the batches, but their cursors were never restorable.

**Cause.** One answer `OutOfRange` in a round sufficed, whatever the other endpoints had answered.

**Fix.** The follower asks for a snapshot at once only if every endpoint has said so, and otherwise after 15 s. It keeps asking for the batch until that snapshot is stored.
Each listing finds the gaps, also after a restart, and the follower asks for their batches until it has them or every endpoint has lacked them in 64 rounds, about 15 minutes.
The first version gave up after one round, and a tester showed that behind a load balancer that proves nothing.
The goroutine that deletes also fills, and no new object extends beyond a snapshot, so a fill cannot bring back purged text.
`tidemark_backup_gaps` and the alert `TidemarkBackupGap` report what remains.

**Rejected.** Waiting for every endpoint: one dead voter would stop the backup. A delay alone: a longer restart would still lose the batches.

**Tests.** `continuous.TestFollowerWaitsForAnEndpointThatRestarts`, `TestGapIsFilledFromAnEndpointThatReturns`, `TestGapIsFilledThroughALoadBalancer` and `TestFollowerLosesNothingUnderRandomFaults`.
