# K823: `min_free_bytes` silently limits what `revert` can undo

**Found by** two testers, who lowered `history.min_free_bytes` and deleted a few megabytes of old records.

**How it showed.** `revert` failed as trimmed, with 60 GB free and no warning. The default had the same effect on volumes under 75 GiB.

**Cause.** The retention ran only between transactions, so one transaction's copies of replaced values had to fit into the reserve. They stopped at half of it, and nothing counted the rest.

**Fix.** The retention also runs after each MiB within a transaction, and frees the oldest files. Only the documented limit of an eighth of the archive remains, and [reaching it is reported](K920-large-delete-is-not-undone-whole.md).

**Cost.** One `statfs` for each MiB that a large transaction archives.

**Test.** `archive.TestDeleteBeyondMinFreeBytesIsUndoneAndTakesItsSpaceFromTheOldestFiles`.
