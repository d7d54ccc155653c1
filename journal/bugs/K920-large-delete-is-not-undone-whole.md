# K920: a delete of more than an eighth of the archive cannot be undone whole, and nothing says so

**Found by** a reading of the manual's admitted limits.

**How it showed.** `revert` failed as trimmed, even while the voters' stores still had every deleted value. `status` had no warning.

**Cause.** One transaction's copies of replaced values stop at an eighth of the archive's size, and the file did not record that.

**Fix.** An undo takes a value that the file lacks from the store, so the delete can be undone for as long as a voter's store retains it.
The file's footer names the cursor, in a field that earlier releases ignore. `status` and `tidemark_archive_truncated_cursor` report it for as long as the file is kept.

**What stays.** After the store's retention, the limit holds, as the manual says. No promise covers more: `revert` is promised for 10,000 keys and 5.5 MiB at one cursor.
Some limit must exist, because the data can be larger than the archive, as it is at the brief's size. A higher one was rejected on paper: one delete would then displace the audit history of all other keys, and its copy would throttle every write for minutes. `history.bytes` raises it.

**Test.** `archive.TestDeleteBeyondTheCopyLimitIsUndoneFromTheStoreAndThenReported`.
