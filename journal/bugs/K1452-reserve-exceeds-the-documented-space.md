# K1452: the store's reserve exceeds the free space that the manual asks for

**Open.**

**Found by** a reviewer of the fixes for [K1371](K1371-feed-bypasses-the-reserve.md) and K1430, which caused it.

**How it shows.** A replica has 190 to 225 MiB free on a file system of 4 GiB, a retention of 8 MiB, and 6 MB/s of writes. `/readyz` fails in a third to two thirds of the samples, until 5 s after the load has ended.
With a retention of 32 MiB it is always ready, and so it was in one later run with 283 MiB free. 0.4.0 was ready in two such runs, and unready for 90 s in a third.

**Cause.** Below 160 MiB the store refuses batches while it holds history beyond the retention, which it does if the retention is less than 5 s of writes. The manual's sizing leaves 150 MiB.

**Why it is open.** A smaller reserve would also shrink the room for a voter's log, whose lack is [K1281](K1281-disk-full-of-garbage-stays-full.md). That was not tried. Without the reserve, a replica fills its disk for good.

**Test.** `store.TestStoreWithTheDocumentedFreeSpaceRefusesNoBatch` is expected to fail.
