# K1015: after a restore, etcd watches that have received lost changes resume without an error

**Found by** a tester, with 500 idle watches and 500 that had received a change after the end of a continuous backup. No release has the bug.

**How it showed.** After the restore, 106 to 132 of the changed watches were neither ended nor given an event, so their caches kept the lost value.

**Cause.** Such a watch starts within the restore's gap, where its own query fails. With the shared pages of K892, it could join an idle watch that starts before the gap. That query skips the whole gap with an empty page, which counted as proof that the member's keys were unchanged.

**Fix.** `replay.readPage`, the only way into a shared page, refuses a start within the gap. The other refusals that depend on the start, for a purge or a missing file, also fail the leader's query, which starts no later.

**Test.** `service.TestWatchFromWithinARestoreGapSharesNoPage`.
