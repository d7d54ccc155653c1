# K302: `backup --allow-stale` skips the most advanced endpoint if it is slow

**Found by** an independent model tester of the operator's tools, as a remainder of K262.

**How it showed.** Without a quorum, each connection to the voter with the greatest cursor was delayed by 2.5 s. With `--timeout 6s` the command copied a voter that lagged and exited with 0, so the backup lacked a saved write.

**Cause.** It waited a fixed 2 s for the endpoints' cursors.

**Fix.** A stale backup waits for them for `--timeout`, if that is longer.

**Cost.** A silent endpoint delays a stale backup by `--timeout` instead of 2 s. It is then still skipped, since an unreachable node must not prevent a recovery.

**Test.** `cli.TestStaleBackupWaitsForASlowEndpointsCursor`, with a mutation. With real processes the backup now has that write.

**Second fix.** Another tester paused that voter, and it was skipped after 3 s, when the connection attempt ended. A call that fails that late now waits for a connection until `--timeout`.
A refused connection is still skipped at once. The test is `cli.TestStaleBackupWaitsForAnEndpointBeyondOneConnectionAttempt`. With real processes, a pause of 35 s no longer loses the write.

**Third fix.** A model reader of the manual's caveats showed that an endpoint whose every handshake took over 3 s was still skipped, whatever `--timeout` was. A stale backup's connection attempts now last for `--timeout`.
The cost is that a replica's backup also waits that long, instead of 3 s, for each silent voter that it asks for request IDs. `cli.TestStaleBackupWaitsForASlowHandshake` has a mutation.
With real processes and 4 s for each connection, the voter was skipped before the fix, and is copied after it.
