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

**Test.** `history.TestCopyDoesNotTakeAFailedSourceForAbsence`, `archive.TestCopyLimitAppliesToEachTransaction` and `archive.TestMissingRecordDoesNotOmitThoseOfOtherFiles`, with mutations. Both of the tester's cases with real processes now pass.

**Regression of fix 2.** An independent model tester of that fix truncated two adjacent files that held deletes of 14, 10 and 18 MB, under a copy limit of 25 MB. The first copy now ended after the first delete. The other two shared the gap's last file ID, whose limit had not been raised, so the third could not be reverted.
That file now has the same limit as any other copy, the copy limit plus one file size, and its maximum size grows by as much. `archive.TestCopyWithTheLastIDHasTheSameCopyLimit` shows it, with a mutation.

**Cause 3 in a copy of a copy.** The same tester deleted 6 MB under a copy limit of 4 MB, and later three small keys, which could not be reverted after the fourth disk replacement.
The first copy merges both source files and reports one `Uptime`, so the next sent one query, which the first missing record ended.

The copier now repeats such a page with the new field `skips_missing_records`, and the source returns the records that it has. That costs one more query for each page with a missing record. A source of an earlier release ignores the field, and its copy omits the same records as before.
Resuming at the next transaction was rejected on paper, since it costs a query for each transaction without records.
`archive.TestCopyOfMergedFilesHasTheRecordsAfterAMissingOne` shows it, with two mutations. The tester's case with real processes now passes.

**What that left open.** In both cases `revert` fails as trimmed once the other archives are gone. No answer is wrong.
1. The file with a gap's last ID cannot be split, so its transactions share that limit. Fix 2 can move transactions into that file, so the regression is narrowed, not excluded. A limit for each transaction was rejected on paper: replaced records could fill the file before the gap ends, and no ID would remain for the other changes.
   `archive.TestCopyWithTheLastIDAppliesTheLimitToEachTransaction` was expected to fail.
2. By the code, a page whose records are incomplete on every voter comes from one voter, although another may have some that this one lacks.

## The redesign

**Fix.** All of the above was deleted in favor of [copying whole files](../history-files.md), which cannot omit a record. The builder applies the copy limit to each transaction, so what can be undone no longer depends on where a voter ends its files.
A file whose store lacked a replaced value says so in its footer, and is replaced by another voter's.

**Test.** `archive.TestCopyHasEveryReplacedRecordOfItsSource`, `TestCopyLimitAppliesToEachTransaction` and `TestFileThatLacksAReplacedValueIsCopiedAgain`.
