# K357: a kill and a read error on the newest history file leave a gap that is never copied

**Found by** an independent model tester of the history fixes.

**How it showed.** A voter was killed under light writes, started once with `EIO` on its newest finished history file, and restarted without the fault. It permanently lacked the changes of the file that was unfinished at the kill.
With the other archives disabled, `history` listed 10 or 20 of 50 changes and reported the gap. The previous release has the bug too.

**Cause.** No new file may overlap the unread one, so the archive continued at the store's cursor, but with the next file ID. A gap is copied only if it has an unused ID.

**Fix.** New files leave 32,768 IDs unused after the last unread file, as at any other gap.

**Cost.** Only those IDs. A gap that an earlier build left in this way still has none: to have it copied, stop the voter and truncate the file after it to 0 bytes. That remedy was not tested on such a gap.

**Test.** `archive.TestGapAfterAnUnreadNewestFileIsCopied`, with a mutation. The tester's case with real processes passed 10 of 10 runs. Four of them skipped the file, which had always failed before.
