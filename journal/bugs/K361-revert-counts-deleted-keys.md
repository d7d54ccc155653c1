# K361: `revert` counts keys that were created and deleted again

**Found by** two independent model testers of the operator's tools, of which the first read it and the second showed it.

**How it showed.** A prefix had one key at both cursors. After 250,000 others had been created and deleted under it, the revert was refused as too large, in 2 of 2 runs. With 240,000 it succeeded.

**Cause.** The plan keeps a hash of each changed key, because only a key's first change after the cursor gives its earlier state. The limit bounds the memory of that set.

**Fix.** The set was not needed for these keys. After a key's first change, the archive returns only the puts that created it again, and each is undone by a delete.
So a delete of a key that is absent now can be dropped without being remembered. The set then holds only keys that exist or are in the plan. The first guess, that a fix needs the archive in key order or a set on disk, was wrong.

**Test.** `native.TestRevertIgnoresKeysThatWereCreatedAndDeleted`.
