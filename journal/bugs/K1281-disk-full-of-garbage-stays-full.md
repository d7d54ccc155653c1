# K1281: a very small disk that is full of garbage stays full

**Open, and narrowed.** It is what remains of [K1073](K1073-slow-voter-fills-its-disk.md). bde1430 fails earlier.

**Found by** a reviewer of that fix.

**How it shows.** Four voters with volumes of 200 MiB, far below the manual's sizing, overwrite 40 MB of keys. A majority stays failed after the load has ended: the store has 103 MiB, the log 96 MiB, and every flush gets `ENOSPC`.
With 300 MiB they recover. On a loaded machine, K1073's own case with 130 MiB also failed, in five of five runs.

**Cause.** The store frees space only by writing, and only the store respects its reserve. The voter's log grows while the store refuses batches, and the archive leaves only a tenth of the volume free.

**Tried.** The share for other files is now at least six segments, 48 MiB, which exceeds one file of the log. K1073's case then passed in two of three runs. The reviewer's case still fails, so that is no fix.
A fix would have the log and the archive respect the reserve too. It was not built.

**Cost.** On volumes below 1.5 GiB, the store delays or refuses batches up to 48 MiB earlier.

**Tests.** `store.TestStoreRecoversAfterAnotherFileGrowsBySixSegments`. `store.TestStoreRecoversAfterAnotherFileTakesItsReserve` is expected to fail.
