# K1373: within the store's reserve, `admin upgrade` stops writes for the whole backfill

**Found by** a tester. The fix of [K1073](K1073-slow-voter-fills-its-disk.md) and the [backfill](../format-version-5.md) caused it together, and it was never released.

**Symptom.** Three voters with 7 GB of values had 900 MiB free of 64 GiB. After `admin upgrade`, no write was saved for 6.6 s.

**Cause.** Within the reserve, `Apply` repeats the maintenance until that is idle. That included hashing all values, and warming segments, which free nothing.

**Fix.** `Apply` omits both, and leaves them to the background. In the tester's case, the longest time without a saved write is now 0.1 s.

**Cost.** None.

**Test.** `store.TestApplyWithinTheReserveDoesNotRunTheBackfill`.
