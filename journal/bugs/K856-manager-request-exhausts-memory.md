# K856: a manager exhausts a voter's memory with 20 requests

**Found by** an independent model tester.

**How it showed.** One `ReplaceGrants` call with 1.35 million empty grants took 750 MiB, and 20 killed the voter. With the rows in an edit, 20 took 3.2 GiB.

**Cause.** Admission measures the protobuf, in which both fields are opaque bytes. They were parsed before the checks of the role, the format version and the number of rows.

**Fix.** A client may not use the field of format version 3, and its edit is refused by its size before it is parsed, as bulk work. Parsing stops at 1,000 rows for everyone, also on the writer.

**Result.** The case peaks at 137 MiB. **Cost.** None.

**Tests.** `access.TestParsingOfAnEditStopsAtItsLimit` and `test.TestCostliestRequestsStayWithinAMemoryCap`.
