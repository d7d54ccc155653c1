# K841: a repeat of its request ID saves a refused write

**Found by** a tester, on bde1430.

**How it showed.** The writer's sync failed for a write with `first_attempt`. Its node answered `refused`, and a repeat through a node nearer to the new writer was saved.
A node that was starting also answered `refused`, and any later repeat was saved.

**Cause.** A node refused a first attempt by itself. After a failure it answered before the record that closes the ID was ordered, and without a writer it closed nothing.

**Fix.** The native API reports `refused` for an ID only if a saved record decides it, or if every node rejects the request as malformed. After a failure, the answer waits for the close, and keeps the failure's code.
Any other refusal of a first attempt is `unknown` with `attempt_refused`. The Go client turns that into `refused` for an ID that it has generated and sent once, since it shows that ID to nobody.

**Rejected.** A plain `unknown` would make the Go client resend into an overload. Remembering refused IDs on the node does not bind another node.

**Cost.** A refusal in a failover takes one more round trip to the new writer. A Go client of bde1430 ignores the new field, so it resends until its deadline where it used to be refused.

**Review.** A tester found no violation among 26,000 request IDs under faults. Clients of earlier releases also report `unknown` for a denied write, where they reported `refused`.
A node could recognize their generated IDs, but that would be code for old programs only, so the changelog says to upgrade clients first.

**Test.** `forward.TestRefusedFirstAttemptClosesItsID`, `TestFirstAttemptReportsARepeatThatOvertookItsClose`, `native.TestRefusalThatClosesNoIDIsReportedAsUnknown` and `client.TestRefusedFirstAttemptIsFinalAndHidesItsID`.
Three tests of `forward` and one row of `test/options_test.go` asserted the early refusal, and now assert its absence.

The later answers changed the simulator's schedules, so that none of the 40 seeds of `TestDeltaSeeds` reached the path "subscriber lacked a base". No check had failed. The test now runs 160 seeds, which include those 40; 17 of them reach it.
