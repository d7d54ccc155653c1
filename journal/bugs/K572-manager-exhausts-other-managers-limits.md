# K572: a manager uses up other managers' limits on grants

**Found by** a model's review of the fix of [K483](K483-manager-displaces-the-audit-trail.md), and confirmed by an independent model tester.

**Symptom.** After the manager of `shop/` has granted 56 KiB of prefixes to one client, the manager of `billing/` can grant that client nothing, and cannot withdraw those prefixes.
By reading, the limits of 32 MiB and 500,000 grants are shared in the same way, and then block every client.

**Cause.** `getLimit` reserves an eighth of each limit for administrators, and counts all managers together against the rest.

**Status.** Open. An administrator can still grant, and can withdraw the prefixes. A fix needs a quota for each managed prefix.

**Test.** `access.TestManagerLeavesRoomForAnotherManager` is expected to fail.
