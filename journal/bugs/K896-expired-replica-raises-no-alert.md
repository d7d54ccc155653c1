# K896: no alert reports an expired replica

**Found by** a tester, on bde1430.

**How it showed.** A replica was killed, and every confirmation failed. `tidemark_fleet_region_blocking_members` stayed 0, so no alert fired.

**Cause.** The metric counted an expired node only if it lacked a staleness bound. That was the rule for confirmations in 0.3.0.

**Fix.** It counts every expired node, so `TidemarkFleetMemberSilent` fires until the node returns or is removed.

**Test.** `monitoring.TestFleetMetricsCountSilentExpiredAndBlockingMembers`, which had asserted the count without that node.
