# K1034: a schema change refuses valid writes through a node that is behind

**Found by** a tester, in the unreleased fix of [K1001](K1001-lagging-node-runs-out-of-write-memory.md).

**How it showed.** After one `admin schema set`, a replica that was 2 s behind refused 230 of 1,000 valid writes with "the schemas changed after each validation of the write".

**Cause.** The writes had receipts, so the node had released the values that it had to validate again.

**Fix.** The writer sends no receipt for a write with a put that was validated against an outdated schema. It decides that from the write and not from its outcome, because a resent copy has none.

**Cost.** Those writes stay in the send window for the whole lag, as in bde1430, so the node can refuse others as `overloaded`: 39 and 0 in two runs, against 106 in one with bde1430.

**Test.** `sim.TestLaggingNodeKeepsTheValuesThatItMustValidateAgain`.
