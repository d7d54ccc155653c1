# K327: a voter that is rebuilt from a clone of a replica's store copies no history

**Found by** an independent model tester of the store.

**How it showed.** Each voter was rebuilt in turn from a replica's store. Every archive stayed empty, and `revert` failed as trimmed.

**Cause.** The gap before the oldest file began at the store's trim cursor, which was the replica's. So the voter saw no gap.

**Fix.** If the history directory has no file at the start, that gap begins at the first cursor, as on a new voter.

**Cost.** A voter that starts with an empty archive for another reason, such as a restore, also asks the others for those changes every 10 s, until it removes its first file or restarts with one.

**Test.** `archive.TestVoterWithAClonedStoreCopiesTheHistory`, with a mutation. The tester's case with real processes now passes.
