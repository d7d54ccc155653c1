# K870: a voter reports a storage failure after a catch-up

**Found by** a tester at the full size, and repeated on one machine with a catch-up of 400 MB on a disk that takes 40 ms for each request.

**How it showed.** "A write to the log has not completed within 5s", on a healthy disk. The voter left the quorum and reopened its disk. One voter did so six times.

**Cause.** The first disk task after a catch-up also syncs the store, which then has a backlog of segments and, after a snapshot, the whole index to write. That took up to 28 s, under the timeout for a hung write to the log.

**Fix.** Such a task has a timeout of its own, of 2 minutes, and an error that names it. The voter applies and serves saved batches meanwhile. A writer still steps down after 5 s.

| Other option | Why not |
|---|---|
| Sync the store as the last step of the catch-up | The voter would apply nothing for that time, and could need the next catch-up when it ends |
| No timeout | A disk that hangs in this task would never be reported as failed |

**Cost.** A disk that hangs in this one task is reported as failed later. The voter acknowledges nothing meanwhile, as before.

**Test.** `consensus.TestSyncOfTheStoreAfterACatchUpHasItsOwnTimeout`.
