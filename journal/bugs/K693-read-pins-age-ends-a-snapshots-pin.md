# K693: the age limit of a read's pin ends a snapshot's pin

**Found by** an independent model tester, as the second reader of [K467](K467-read-pin-shortens-a-snapshots-pin.md). It was shown on a store, not on real processes.

**How it showed.** A store with an open export kept the batches after its cut for a minute. With a long read at the same cursor, it trimmed them, far below the limits on bytes and changes.

**Cause.** After K467's minimum age, a batch with both pins still took the read's rule. That ends at four times the retention's duration, while a snapshot's rule has no limit on age.

**Fix.** Such a batch is trimmed only when both rules allow it.

**Test.** `store.TestAgeLimitOfAReadPinDoesNotEndAnExportPin`.
