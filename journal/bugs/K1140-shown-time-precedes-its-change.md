# K1140: `restore --to-time` with the time that `history` shows omits that change

**Found by** a tester, who followed the advice that [K843](K843-restore-within-a-batch.md) had added to the manual.

**Symptom.** The restore succeeded, one cursor early. `history --until` omitted the change too.

**Cause.** The text output of `history` and `watch` cut a time to milliseconds, and both flags compare nanoseconds.

**Fix.** It prints all nine digits, as JSON does. Taking a time as the end of its millisecond would also select later batches, and the operator restores in order to exclude those.

**Test.** `cli.TestHistoryPrintsChangesNewestFirstUntilTheyArePurged`.
