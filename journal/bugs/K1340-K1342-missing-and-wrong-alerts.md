# K1340 to K1342: missing and wrong alerts

**Found by** a tester who followed the runbooks with Prometheus. K1341 was that tester's lead, which its test confirmed.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| K1340 | With a `/dev/shm` that was no tmpfs, a restart of a process beside two stopped voters stopped writes, although the runbooks call it safe | The voter had no resume file, and only its log said so | A status warning, and the alert `TidemarkVoterLacksResumeFile` | `node.TestVoterWithoutAResumeFileHasAStatusWarning` |
| K1341 | One stale voter that Prometheus still scraped suppressed `TidemarkFleetMemberSilent`, `TidemarkFleetRegionExpired` and `TidemarkAgentsInDoubt`, and could raise `TidemarkAgentStalled` | The rules read every voter's roster, and a stale voter's does not change | They read only those of live voters | `test.TestFleetAlertsIgnoreAStaleVoter` |
| K1342 | `TidemarkJoinStuck` said that a revoked or replaced node lacked values | As in [K901](K901-fenced-node-reports-missing-values.md), only a serving or fenced node counted as complete | So does one that is revoked or replaced, if it has a state with every value | `service.TestReplacedNodeStaysComplete` |

**Rejected.** For K1340, refusing to start, because a voter without the file is safe and is better than none. A file elsewhere could be restored with the disk, which is unsafe.

**Cost.** One more metric. A scrape during a failover, when no voter is live, restarts the duration of the two alerts about agents.

**Corrected in the manual only.** A stopping voter refuses an HTTP client's write as `unavailable`. That is a true refusal, and a process that exits cannot avoid it, so "a restart refuses no write" was wrong.
The new voters of an abandoned `set-voters` must be erased before they are added again. The sample scrape of the backup follower had the wrong port.

**A lead that was no bug.** A diverged replica rejoins without an erasure once its source has trimmed its position. After two forks had written different values at the same keys and versions, such a replica had only the cluster's values.
