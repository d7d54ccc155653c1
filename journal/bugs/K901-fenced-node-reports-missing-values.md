# K901: a fenced node reports that it lacks values

**Found by** a tester, on bde1430.

**How it showed.** With `max-staleness` and a lost quorum, `tidemark_complete` was 0 on every node, so `TidemarkJoinStuck` would have fired.

**Cause.** Only a serving node counted as complete.

**Fix.** So does one that is past its staleness bound.

**Test.** `test.TestPauseOfAVoterDoesNotDelayFencing`.
