# K362: after any purge, a read error removes the oldest history file for good

**Found by** an independent model tester of the fix for K357. The bug is older than that fix.

**How it showed.** Long after a purge, a voter started once with `EIO` on its oldest history file. With the other archives disabled, `history` then listed 10 of 20 changes, with a notice, in 2 of 2 runs.

**Cause.** The cursors of an unread file are unknown, so it may hold purged values and must be removed. The archive then saw no gap before its next file.

**Fix.** That removal opens a gap from the purge's cursor, which is copied from the other voters.

**Cost and limit.** The file is copied although it may be intact. A restart before that copy forgets the gap.

**Test.** `archive.TestUnreadOldestFileThatAnEarlierPurgeRemovesIsCopied`. The tester's script passes. No tester has tried to break this fix.
