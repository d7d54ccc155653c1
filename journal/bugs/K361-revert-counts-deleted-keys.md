# K361: `revert` counts keys that were created and deleted again

**Found by** two independent model testers of the operator's tools, of which the first read it and the second showed it.

**How it showed.** A prefix had one key at both cursors. After 250,000 others had been created and deleted under it, the revert was refused as too large, in 2 of 2 runs. With 240,000 it succeeded.

**Cause.** The plan keeps a hash of each changed key, because only a key's first change after the cursor gives its earlier state. The limit bounds the memory of that set.

**Status.** Open; no fix was tried. One would need the archive's changes in key order, or a set on disk. The manual now states the limit.

**Test.** `native.TestRevertIgnoresKeysThatWereCreatedAndDeleted`, which is expected to fail.
