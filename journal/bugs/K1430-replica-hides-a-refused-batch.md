# K1430: a paged list stops a replica's feed, and the replica reports no cause

**Found by** a tester of the fix of [K1371](K1371-feed-bypasses-the-reserve.md), which caused it. It was never released.

**Symptom.** A client paged through a list on a replica whose volume had the documented size. The replica's cursor stopped. `/readyz` succeeded, nothing was logged, and the stale reason was "behind the head of the journal".

**Cause.** The list's pin made the store refuse batches, as in [K1374](K1374-paged-list-stops-writes.md). Only a voter reported such a refusal; a feed retried silently.

**Fix.** The pin yields since K1374. A refusal that remains, for history that is too young to trim, is now a disk error: the replica logs it, names it in its stale reason, and fails `/readyz`.

**Cost.** A replica stays unready for 2.5 s after its last refusal.

**Real processes.** In the tester's case the list now ends, and no read is stale. On a volume a third below the documented size, at 30 MB/s, the replica reports `storage failure`.

**Tests.** `store.TestSignedBatchesRespectTheReserve`, `store.TestPinYieldsBeforeABatchIsRefused`.
