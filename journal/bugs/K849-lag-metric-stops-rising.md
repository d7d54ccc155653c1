# K849: `tidemark_replication_lag_seconds` stops rising

**Found by** a tester at the full size.

**How it showed.** The metric showed at most 23 s for a lag of 79 s.

**Cause.** The lag is the age of the oldest reported head that the replica has not applied. The replica kept 64 reports, and dropped the oldest.

**Fix.** It keeps the newest 64, which decide whether it is live, and 64 evenly spaced samples of the earlier ones, with the oldest. The lag is exact while it grows, and within 5% of its peak while it shrinks.
In the case of K868 the relay needs 53 s, and reports up to 51 s.

**Test.** `liveness.TestLongLagIsMeasuredInBoundedMemory`.
