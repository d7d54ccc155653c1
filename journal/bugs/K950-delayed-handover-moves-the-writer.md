# K950: the delayed request of an abandoned `handover` moves the writer again

**Found by** the test of every abandoned command, for [K826](K826-delayed-grant-undoes-withdrawal.md).

**How it showed.** `admin handover voter-2` got no answer. The operator repeated it, and later handed over to voter-1. Then the request arrived, and voter-2 became the writer, which the operator may be about to stop.

**Cause.** The request had no condition.

**Fix.** It carries the epoch that the CLI read before the attempt, as `replace-voter` and `force-quorum` do.

**Second fix.** A model tester of the fix kept the writer with `handover voter-1`, which changes no epoch, and the delayed request still moved it. A change of the voters without an effect had the same gap.
The writer now counts the requests of both kinds, and each carries the count that the CLI read. The same tester found that no log named the author of `handover`, `replace-voter` or `force-quorum`, which the voter now logs.

**Cost.** One more call for the command. A voter of the previous release ignores the condition.

**Test.** `cli.TestRequestOfAnAbandonedCommandUndoesNoLaterChange/HandOver`.
