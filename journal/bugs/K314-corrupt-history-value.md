# K314: a corrupt value in a history file fails its whole page, and is never repaired

**Found by** an independent model tester of the operator's tools.

**How it showed.** Each of three voters had one flipped bit in a different value. `history` and `revert` failed, although each change was intact on two voters. `verify --values` reported nothing.

**Cause.** A page failed as a whole, so no voter could supply it. Only a corrupt footer makes a voter copy a file again, and neither `verify` nor the scrub reads the archive.

**Fix.** A page ends before corrupt or unreadable data. The next page then fails on that voter, and comes from another.

**Cost.** One more round of requests for each corrupt value.

**What that left open.** Nothing repairs the value, so it is lost if it becomes corrupt on every voter. A corrupt index block fails all of that file's queries that need it.
Removing the file at the first error was rejected on paper: it would discard intact changes that no other voter may have. Left to try are a copy that replaces the file only once it is whole, and a scrub of the archive.

**Test.** `archive.TestQueryCombinesArchivesWithDifferentCorruptValues`, with a mutation. The tester's case with real processes now passes.

## The repair

**Fix.** A query, the scrub and `verify --values` mark a file as damaged, and its span then counts as missing for [copying whole files](../history-files.md). It is removed only once whole files cover it.
If another voter has the same file, only the corrupt extents are fetched, so two damaged copies repair each other.

**Test.** `archive.TestCorruptValueIsCopiedAgain`, which was expected to fail, and the others of `verify_test.go`. `test.TestVotersRepairTheHistoryAndReportAGapThatNoneCanFill` uses real processes.
