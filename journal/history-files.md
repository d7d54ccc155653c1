# Copying history files whole

## Problem

A voter rebuilt each gap from queries, into file numbers that had to stay in cursor order. Numbers ran out, pages lost replaced records, and a skipped part could not be
requested again. About 11 bugs came from that, and K314, K326 and K328 stayed open after several fixes each.

## Design

Files may overlap, and a footer identifies a file on every voter. Each round subtracts the whole files from the retained span, asks all voters for their files in the rest, and copies
the one with the newest missing change until none is left. No round depends on an earlier one.

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Which file is next? | The nearest voter's that has the newest missing cursor | All offers by their last cursor: voters end files at different cursors, so each offer adds a little, and five sources give five copies |
| How is a removed file not copied again? | It must fit beside all newer ones | A cursor of what was removed: it is wrong once the operator raises `bytes` |
| A file that is damaged on every voter | Copy it anyway, and merge equal files by their corrupt extents | Refusing it: one bit would cost a new voter 64 MiB of changes |
| A source that does not know of its damage | The copier tells it | Verifying before each transfer: a file can have 3.75 GiB |
| Whole files that others cover | Kept; a gap costs at most two | Removing them: the covering file may only refer to replaced records that this one holds |
| Names in format version 3 | Numbers, in the order of creation | Spans: the previous release ignores those names, so after a rollback a purge would leave them |

One cursor is durable after all. Without `start.marker`, a restarted voter cannot tell expired changes from a gap before its oldest file. It decides only the warning, and whether a query says "trimmed". No copy depends on it.

## The highest change time

`--since` needs a bound of the times of removed changes (K355, K360).

- A row of the cluster state would change in every batch, which costs bytes and invalidates the cached settings. Rounding it to seconds would keep K360 for that second.
- So `Cluster.MaxChangeTime` is derived from the batch headers, as the uptime is. Snapshots carry it, and a footer has its value at the file's start.
- The purge row needs no copy. After a purge, either the store still has the purge's cursor or the next file starts there.

## What was deleted

The old copy had 361 lines in `copy.go`, and about 150 for details, confirmed absence and reserved numbers in other files. The new copy with its RPCs has about 560, so this removal saved none.
Verification, warnings and the throttle are new besides.

| Deleted tests | Successor |
|---|---|
| `TestGapThatNoPeerHasDoesNotBlockLaterGaps` | `TestGapOnEveryVoterIsReportedUntilAVoterFillsIt` |
| `TestMissingRecordDoesNotOmitThoseOfOtherFiles`, `TestCopyWithTheLastIDHasTheSameCopyLimit`, `TestCopyWithTheLastIDAppliesTheLimitToEachTransaction`, `TestCopyOfMergedFilesHasTheRecordsAfterAMissingOne`, `TestCopiedFileEndsBetweenTransactionsAtItsSize`, `TestUndoOfCopiedChangesTakesARecordWithALeaseAsAbsent` | `TestCopyHasEveryReplacedRecordOfItsSource`, which compares the bytes |
| `TestCopyReplacesACorruptFileOfAnyDuration` | `TestCopyReplacesACorruptFileWhole` |
| `TestCopyContinuesAfterThePeersRemoveTheStartOfItsGap`, `TestNewVoterCopiesAFullArchiveWhileAVoterIsUnresponsive`, `TestNewVoterCopiesOverwritesWhileAVoterIsUnresponsive`, `TestChangesBeforeTheOlderHalfAreCopiedAfterTheirSourceRecovers`, `TestSkippedChangesAreCopiedAfterTheirSourceRecovers` | `TestChangesThatOnlyAnUnreachableVoterHasAreCopiedAfterItRecovers` |
| `TestSplitGapBeforeTheOldestFileIsCopiedAfterARestart` | `TestCopyTakesTheNewestFileFirstAndResumesAfterARestart` |
| `TestCopyDoesNotTakeAFailedSourceForAbsence` | `TestFetcherFindsTheVoterThatHasThePage` |
| `TestPageWithoutDetailsIsNotCopied`, `TestFetcherPrefersAVoterThatSuppliesDetails`, `TestDetailsAreEncoded`, `TestSkipsMissingRecordsIsEncoded` | None: pages have no details |
| `TestNothingIsArchivedBeforeFormatVersion3` | None: no node runs in those versions |

## The rules in full

This is the behavior when format version 4 was introduced. The manual has what users rely on.

### How it works

The archive follows the voter's store as a watch does, so it sees only saved batches. The store keeps a batch until the file with its changes is durable,
so a crash leaves no gap unless the voter then installs a snapshot or cannot read its newest history file, or a log file is damaged before the archive has read it again. A store that has lost data also removes the files beyond its cursor. If the archive's disk writes fail, or it falls 4 GiB or 2 million puts behind, the store trims anyway. In each case the voter then copies the changes from the others.

A file ends at 64 MiB, after 10 minutes, or when the store is due to trim its changes. It has its own index by key, so a query reads
two blocks of each file. A voter reads one page at a time, and clients take turns.

An edit that arrived as a delta is stored as one if the same file has its base.

An undo needs the value that a change replaced, which may be far older than the archive. So a file has a copy of each replaced value, unless the newest eighth of the archive has that value already.
One transaction's copies stop at an eighth of the archive's size, or at half of the space that it leaves free. A delete of more, by default 3.75 GiB, cannot be undone whole.
