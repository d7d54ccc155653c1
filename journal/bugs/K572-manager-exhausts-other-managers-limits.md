# K572: a manager uses up other managers' limits on grants

**Found by** a model's review of the fix of [K483](K483-manager-displaces-the-audit-trail.md), and confirmed by an independent model tester.

**Symptom.** After the manager of `shop/` has granted 56 KiB of prefixes to one client, the manager of `billing/` can grant that client nothing, and cannot withdraw those prefixes.
By reading, the limits of 32 MiB and 500,000 grants are shared in the same way, and then block every client.

**Cause.** `getLimit` reserves an eighth of each limit for administrators, and counts all managers together against the rest.

**Fix.** A manager may use as much of a limit as then remains free, the rule that the table of agents has. Within one grant, its usage is the size of the rules that it may edit.
Across all grants, a row for each managed prefix counts the cost of the rules that managers have added there, less that of the rules that anyone has removed.
A rule costs as much as a row of its own, and at least 67 bytes, so one counter covers the limits on bytes and on rows.

**Rejected.** A fixed quota for each prefix is either small or exhausted by a few managers. Computing the usage from all grants would stop the writer for a scan of up to 500,000 rows, and a cache would still do so after each election.

**Limit.** Each manager that fills its quota halves what remains. A manager of a prefix within another's counts toward both, and the outer one can withdraw its grants.

**Test.** `access.TestManagerLeavesRoomForAnotherManager`, `access.TestManagerOfManySmallGrantsLeavesRowsFree` and `access.TestUsageNeverExceedsTheRulesWithinItsPrefix`.
