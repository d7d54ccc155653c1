# K1391 and K1392: alerts that need the writer's metrics, and a deleted resume file

**Found by** a tester who followed the runbooks with Prometheus, on 10bfdb47. bde1430 has both.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| K1391 | After "Lost region", the writer moved to a voter that Prometheus did not scrape. `TidemarkNoWriter` paged, and `TidemarkFleetMemberSilent` and `TidemarkNodeStale` could not | The rules took a scraped writer for the only proof of a writer, and no runbook updated the targets | Any live voter is that proof. The runbooks name the targets | `test.TestAlertsNeedNoScrapeOfTheWriter` |
| K1392 | After a cleanup of `/dev/shm`, a restart of a process beside two stopped voters stopped writes, without the warning of [K1340](K1340-K1342-missing-and-wrong-alerts.md) | The voter checked its resume file only at its start | Each status and scrape checks that the path still names the open file | `node.TestVoterWhoseResumeFileIsDeletedHasAStatusWarning` |

**Rejected.** Creating the file again. Without the lock of the first, a second process may have claimed that path, so the fix would touch the rule of one process for each incarnation.

**Cost.** Two system calls for each status of a voter.
