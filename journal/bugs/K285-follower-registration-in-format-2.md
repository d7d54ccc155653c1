# K285: a registration through a follower fails in format version 2

**Found by** an independent model tester of the fix of [K200](K200-relay-without-writer-evicts-children.md). No release has it.

**How it showed.** Before `admin upgrade`, a fenced replica that could reach every voter but the writer stayed fenced for the 50 s of the test.

**Cause.** The follower made the update depend on a row of the table of expired members, and its own forwarder refuses that table before format version 3.

**Fix.** It expects that row only from format version 3 on. The table is empty before.

**Cost.** None.

**Test.** `roster.TestForwardedRegistrationRequiresTheClustersOwnFormatVersion`. In the tester's case with real processes, the replica now serves after 6.2 s.
