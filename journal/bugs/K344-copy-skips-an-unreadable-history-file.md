# K344: a copy of the history permanently skips a file that its source could not read

**Found by** a model developer who followed up a lead about the fix of [K328](K328-retention-overtakes-a-history-copy.md).

**How it showed.** The only voter with some changes got `EIO` from one history file during one start. Another voter copied a gap meanwhile, and did not request that file's changes again once they were readable.
After the source's archive was disabled, `history` listed 20 of 30 changes if the copy had replaced a corrupt file, and 10 of 30 if it was a new voter's. Without `EIO` it listed all 30.

**Cause.**
1. An archive skips an unreadable file until its next start, and reported that file's changes as absent. So every voter seemed to lack them.
2. Only the first skipped change needed an answer from every voter. The query that finds the last one did not.
3. A new voter skipped whatever the answering voters lacked, and everything before it. Its first file took the ID 1, which left none for earlier changes.

**Fix.**
1. A query for a change or replaced record that may be in an unread file fails as unavailable.
2. An absence is confirmed only if every voter has answered both queries. For the second, one answer that the change has expired is enough.
3. After an unconfirmed absence the copy splits the gap: it leaves 4,096 file IDs for the skipped changes, and requests them every 10 s. A gap now reserves 32,768 IDs, so it can be split seven times.
   A voter whose oldest file has the ID 4,097, as after such a split, also looks for earlier changes after a restart.

Only waiting for the file was rejected on paper: one bad sector could keep a new voter from copying anything for 7 days.

**Cost.** Two queries every 10 s for a skipped part that no voter has, until the retention passes it. A gap that cannot be split, such as that of a corrupt file, waits at the unreadable file.
So does a copy whose replaced records may be in that file, if no other voter has the change.

**Limits.** A source of an earlier release still reports the file as absent. A gap before the oldest file that has fewer than 8,192 IDs is still copied from where the answering voters' history begins.

**Test.** `archive.TestUnreadFileIsNotReportedAsAbsent`, `archive.TestSkippedChangesAreCopiedAfterTheirSourceRecovers` and `archive.TestSplitGapBeforeTheOldestFileIsCopiedAfterARestart`, with mutations.
Both cases with real processes now list 30 of 30.
An independent model tester then split a new voter's gap in three runs with real processes, under kills, pauses and partitions. That voter's archive alone matched the tester's reference model in all 268,900 changes.
