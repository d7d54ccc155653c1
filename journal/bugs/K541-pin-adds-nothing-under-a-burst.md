# K541: a snapshot's pin added nothing when writes reached the retention limits within the minimum age

**Found by** seed 224 of the simulator, once [a batch every 2 ms](../event-loop.md) had changed its schedule.

**How it showed.** A voter that was alone in its region installed 25 snapshots in a minute, and never caught up. Each took 1 s, and its source had trimmed the tail by then.

**Cause.** The pin doubled the limits on bytes and changes, but not `Retention.MinAge`. The writes of 400 ms exceeded twice those limits, so a pinned batch lasted as long as any other.

**Fix.** A pinned batch stays for at least four times `MinAge`, which is 20 s by default. A transfer that takes longer under such a load still starts again.

**Test.** `store.TestExportPinOutlastsMinAgeWhenWritesExceedTheLimitsAtOnce`.
