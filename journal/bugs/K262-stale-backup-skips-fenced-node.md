# K262: `backup --allow-stale` skips the most advanced endpoint if it is fenced

**Found by** an independent model tester of the operator's tools, as a remainder of K70.

**How it showed.** Without a quorum, the endpoint with the greatest cursor was fenced and lacked `recovery.pem`. The command copied a node that lagged and exited with 0, so the backup lacked a saved write.

**Cause.** It took that refusal like any unavailable endpoint, and tried the next.

**Fix.** A stale backup tries only the endpoints with the greatest reported cursor. If they all refuse, it fails with one's address and error.

**Cost.** To accept an older state, the operator must omit those endpoints. One that answers no status is still skipped, since its cursor is unknown; see also K302.

**Test.** `cli.TestStaleBackupSkipsNoEndpointWithAGreaterCursor`, with a mutation. With real processes the command now fails and names `recovery.pem`, and the control passes.
