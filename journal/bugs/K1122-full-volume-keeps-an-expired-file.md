# K1122: a value that does not fit the volume keeps the files of expired keys

**Found by** a tester, on 7a364663. bde1430 has it too.

**How it showed.** A new value failed with `ENOSPC`, and the file of a grant still existed 10 s after its TTL.

**Cause.** The fix of [K834](K834-invalid-key-keeps-an-expired-file.md) removed ended keys only beside an invalid key.

**Fix.** Any failed switch now reopens the directory and removes the ended keys. It publishes a tree, and reloads, only if that changes a file.

**Limits.** Those of K834 apply. The removal needs room for the directories and links of one tree.

**Test.** `files.TestValueThatDoesNotFitKeepsNoFileOfAnEndedKey`.
