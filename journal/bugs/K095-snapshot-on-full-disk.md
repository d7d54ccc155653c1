# K95: a replica with a full disk installs a snapshot, and then fails reads

**Found by** an independent model tester of the store.

**How it showed.** A complete replica with a full disk fell behind the trim point. 20 of 20 reads then failed with status 503.

**Cause.** An index is installed in memory, so that succeeded. The values that it lacked could not be stored, not even for a read.

**Fix.** A store that has data writes a probe file before it copies an index, and again before it switches to it. The selector starts no transfer while the disk is known to fail. The known error alone would miss a node that restarts on a full disk and has had nothing to write.

**Cost.** Two small synced writes for each snapshot.

**Tests.** `snapshot.TestFullDiskKeepsTheStateThatItCanServe`.

**Real processes.** The case failed before the fix. With it no read failed, in five runs in a row.

## A disk that fills after the switch

Once the write buffers were full, a read could not store the value that it had fetched, and so failed.

**Fix.** The read puts the verified value in a cache in memory. The index does not refer to it, so it still counts as missing, and is copied once the disk has space.
The fetch still returns the disk's error, so a watch never relies on the cache for previous values, which it would omit after an eviction.

**Rejected.** Letting reads exceed the write buffers has no bound. Dropping an unwritten segment would have to undo its locations in the index.

**Cost.** Up to about 66 MiB until the node is complete, and only after this fault. A fetch stops after one request, so a scan of missing values needs more round trips.
A read still fails if other reads cache 32 MiB between its fetch and its lookup.

**Tests.** `snapshot.TestMissingValuesAreReadableIfTheDiskFillsAfterTheInstall` and `store.TestValueCacheKeepsTwoGenerationsAndVerifiesHashes`.

**Real processes.** A replica's disk filled just after it installed the index of 400 values of 1 MB. Before the fix 103 of 400 reads failed, and now none. It became complete once it had space.

## A `prev_kv` watch on that disk is no bug

An etcd watch that needs a previous value which the node cannot store ends with `Unavailable`, before it delivers that event. `clientv3` resumes it at the same revision, on its next endpoint or once the disk has space.
So it skips no event and omits no `prev_kv`, which is what a watch promises; a full disk may cost time. The node has also stopped applying batches by then, since the same write buffers are full, so its watches could not advance anyway.

`service.TestWatchOmitsNoPreviousValueThatAFullDiskCannotStore` checks the error and the resumed watch. This was not run on real processes.
