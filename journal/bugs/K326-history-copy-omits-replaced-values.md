# K326: a copy of the history silently omits replaced values

**Found by** an independent model tester of the store.

**How it showed.** A new voter logged `copied history`, but once the original archives were gone, `revert` failed as trimmed. It took either a partition of 8 s during the copy, or, with no fault, five deletes of 4 MB each under a copy limit of 12.5 MB.

**Cause.**
1. The copier asks its own archive too, and that absence outranked the other voters' timeouts. It concluded that no voter has the records, and finished the file.
2. A file's size was checked once for each page. Deletes are small, so one page merged several source files, and the copy limit applied to their sum.
3. Found while fixing those: one record that was really missing ended the records of the whole page, including those of other source files.

**Fix.**
1. If a voter fails, absence counts for a copy only from another voter, and for a replaced record only from one that has the change. Otherwise the file is discarded and copied again, with a warning.
2. A file ends after the transaction whose replaced records fill it, and each transaction has the whole copy limit.
3. The records of each source file are read with their own query.

Requiring an answer from every voter was rejected on paper: the oldest files of a full archive normally lack records, so one stopped voter would block the whole copy.

**Cost.** A partition repeats the file in progress. A replaced value that is corrupt on the only voter with its change stops the copy of that gap, as a corrupt change does. A copied file can exceed the copy limit by 64 MiB.
The copy of a single corrupt file cannot be split, so its limit still applies to the whole file.

**Test.** `history.TestCopyDoesNotTakeAFailedSourceForAbsence`, `archive.TestCopyLimitAppliesToEachTransaction` and `archive.TestMissingRecordDoesNotOmitThoseOfOtherFiles`, with mutations. Both of the tester's cases with real processes now pass.
