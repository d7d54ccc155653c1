# K1019: a relay with a backlog stays on a voter whose path has become slow

**Found by** a tester, in the fix of [K868](K868-relay-drops-healthy-voters.md). bde1430 does not have it.

**How it showed.** During a backlog of 40 to 60 MB, the path to the relay's voter fell from 40 Mbit/s to 3 or 6. In three of six runs the relay was current after 70 s to over 130 s. bde1430 needed 13 to 26 s.

**Cause.** The relay keeps the voter that sends its backlog, and compared it with others only if the backlog had not shrunk at all in 15 s.

**Fix.** It also compares its feeds at once when the rate of the backlog stays below a third of its peak for two intervals of 2 s, unless its own store is the cause. The periodic comparison is skipped only if the backlog has shrunk by half of the batches that were saved meanwhile.
With those two rules, one run of six still took 81 s. A comparison therefore also continues, for up to 3 s more, while the primary feed trails another.

With one interval in place of two, the case of K868 failed: a healthy voter was dropped, presumably because a pause of 1.5 s began a comparison. It now passes five runs of five.

**Result.** Current after 21 s in both runs at 6 Mbit/s. With one interval, eight runs took 18 to 21 s.

**Cost.** A relay whose link carries less than 1.5 times the journal receives duplicates for a sixth of the time. A path that is slow from the start of a backlog, but above that, is not left.

**Tests.** `tree.TestRelayComparesItsFeedsOnceAfterItsPathHasSlowed`, `TestRelayComparesItsFeedsIfTheBacklogShrinksSlowly` and `TestComparisonOfFeedsLastsWhileThePrimaryOneTrails`.
