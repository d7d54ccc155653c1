# K1371: the store's reserve does not apply to a replica, or to a voter that catches up

**Found by** a tester who read the fix of [K1073](K1073-slow-voter-fills-its-disk.md). bde1430, which has no reserve, fails alike.

**Symptom.** A replica with 20 MiB of data on a volume of 300 MiB replayed 400 MiB of overwrites. Its disk stayed full, and it stayed unready until another restart.

**Cause.** `Store.Apply` restored the reserve, but the feed calls `ApplySigned`, which `Store` inherited from the embedded `applier`. The two changes were written in parallel.

**Fix.** Both are methods of `Store` that restore the reserve, and the `applier` exports neither.

**Cost.** That of K1073, now on replicas too: one that is within its reserve lags while it frees space.

**Real processes.** In the tester's case the replica now becomes ready, with 86 MiB free.

**Test.** `store.TestSignedBatchesRespectTheReserve`.
