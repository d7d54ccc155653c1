# K464: the simulator counts the echo of an earlier report as contact with a voter

**Found by** the simulator, at seed 105553896270681 on 1e6196e.

**How it showed.** Half a second after an election, one batch stopped the lease clock for 25 ms, where the check of I15 allowed none.

**Cause.** The simulator's. A voter heard two processes with the writer's name, and treated the writer as the duplicate. Between two such echoes, one report accepted the writer, but echoed an earlier
report than its predecessor had. The writer drops such a report (`hasForgotten`), so it had no confirmed quorum for 224 ms, and correctly stopped the clock. The simulator counted any changed echo as contact.

**Fix.** The simulator ignores an echo of an earlier report.

**Test.** `sim.TestEchoOfAnEarlierReportIsNoContact`. The seed passes.
