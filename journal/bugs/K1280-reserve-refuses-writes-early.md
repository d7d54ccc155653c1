# K1280: voters refuse batches with 800 MiB free

**Found by** a reviewer of the fix for [K1073](K1073-slow-voter-fills-its-disk.md), which caused it.

**How it showed.** Volumes of 64 GiB had 900 MiB free, the retention was 16 MiB, and a client wrote 7 MiB/s. Every voter reported storage failures, the writer changed repeatedly, and writes stopped for up to 4.6 s.

**Cause.** The store returned `ENOSPC` anywhere in its reserve of up to 1 GiB, as soon as one segment of history was beyond the retention and too young to be trimmed.

**Fix.** It still runs the maintenance anywhere in the reserve. It refuses only in the last part: four segments, two checkpoints, and a 32nd of the file system up to 128 MiB, and at least 48 MiB since [K1281](K1281-disk-full-of-garbage-stays-full.md).

**Cost.** While the store refuses, other files such as a voter's log have 128 MiB to grow into, instead of 1 GiB. Equal voters still refuse together in that last part, where 0.4.0 went on until the disk was full.

**Test.** `store.TestStoreAcceptsExcessHistoryUntilItsDiskIsNearlyFull`. In the reviewer's case, the longest time without a saved write is now 0.2 s.
