# K1238: a starting node logs a denial for the watch of a client that has the grant

**Found by** a tester, in the logs of joining replicas. The client got `UNAVAILABLE`, which is right.

**Cause.** `cmp.Or` evaluates all its arguments, so the watch checked its grant before the store had any, and that check counts and logs a denial.

**Fix.** A watch checks its grant only on a node that does not refuse it.

**Test.** `service.TestStartingNodeCountsNoDenialForAWatch`.
