# K720: a voter's stale reason hides slow disks

**Found by** a model that tried the product as an operator.

**How it showed.** Three slow disks made a put take 1.3 s. Every voter, the writer included, logged several times a second that it "is behind the writer or cannot reach it".

**Cause.** `GetStaleReason` had one text for every missing proof of freshness, although each voter's report holds its disk latency.

**Fix.** `explainLag` names the cause from the reports. The log record adds the bottlenecks of [the diagnosis](../slow-write-diagnosis.md), and repeats one reason at most every 10 s.

**Tests.** `consensus.TestStaleReasonNamesTheCauseOfTheLag` and `test.TestLogsNameTheSlowDisksOfAMajority`.
