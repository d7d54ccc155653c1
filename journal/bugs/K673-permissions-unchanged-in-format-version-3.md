# K673: `admin permissions apply` changes nothing in format version 3

**Found by** three mutations that no test caught. They removed rules that only format version 3 uses, and their tests had moved to version 4 with the default cluster. The same tests failed at once in version 3. No release had the bug.

**How it showed.** Between a rolling upgrade and `admin upgrade`, the command reported `saved` and the fleet confirmed it, but the earlier grants stayed in force. A withdrawal had no effect.

**Cause.** When grants became rows, the method that lists a replacement in version 3 was renamed, and a new method took its old name. The voter's call kept compiling, and wrote rows that version 3 does not read.

**Fix.** The voter calls `ListReplacementRows`.

**Test.** `cli.TestWithdrawalTakesEffectInFormatVersion3`, and three more in `permissions_format3_test.go`.

**Lesson.** A test that uses the default cluster stops covering a branch for an earlier format, and still passes. Only the full run of the mutations showed that.
