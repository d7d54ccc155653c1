# K857: a manager's concurrent listings exhaust a voter's memory

**Found by** an independent model tester.

**How it showed.** With 400,000 grants, 600 concurrent `permissions show` calls with an empty result took the writer from 760 MiB to over 4 GiB.

**Cause.** Each call copied and encoded every row before it filtered them. 512 ran at once, without turns, and reserved only the result's size afterwards.

**Fix.** A listing filters while it iterates, as bulk work, and ends with its caller. A first pass measures the result, so a call holds nothing until it has reserved that.

**Result.** The case goes from 759 to 774 MiB, and all 600 calls are answered.

**Cost.** A listing that is not empty reads the rows twice.

**Tests.** `access.TestListingCopiesNoRowOfAnotherManager` and `test.TestCostliestRequestsStayWithinAMemoryCap`.
