# K824: an archive without space lists nothing, not even what the store retains

**Found by** a tester, with volumes on which the store's peaks crossed `min_free_bytes`.

**How it showed.** `history` listed no change of a key that was put three times in the last 2 s. No alert fired.

**Cause.** Without space the archive moved its cursor to the head, and queries read only its files. [K871](K871-removed-files-keep-their-space.md) caused about half of the swing.

**Fix.** A query reads a change that no file has from the store's batches (`archive/retained.go`). So the history always reaches back at least to the trim point, and needs no disk space for that. [An alert](K899-full-disk-runbook-erases-the-disk.md) reports the shortage.

**Rejected, on paper.** A least size of the archive: it would take space that `min_free_bytes` reserves for the store. Archiving again from the trim point when space returns: each swing would rewrite the retained batches, into an archive that is too small for them.

**Test.** `archive.TestHistoryHasWhatTheStoreRetainsWhileTheDiskLeavesNoSpace`. Three older tests expected an error for changes that the store still had, and now trim the store first.
