# Lineage

## Problem
A restore did not say what it replaces. A replica guessed from the number of its seeds and voter addresses at which another cluster answered, ranked several
such clusters by four rules, and then stopped for good. About 13 bugs came from that guess, and K310 and K330 stayed open.

## Design
A lineage is a cluster and everything restored from its backups. `lineage.Detector` does no I/O, and decides from one round of probes:

1. While the replica or a probed node of its cluster is live, nothing has replaced it.
2. A live voter that has run `fleet rejoin` for the replica's cluster makes it discard its data.
3. A live voter of its lineage with another cluster ID makes it refuse reads, for the next 10 s.

| Question | Options | Choice |
|---|---|---|
| Who draws the ID? | The first writer; `admin upgrade`; nobody | Nobody: without a row, the lineage is the cluster ID. So clusters and backups of formats 1 to 3 need no migration, and no feature gates the row, since a restored cluster has format 4 |
| How does a drill draw one? | A random row; a flag with a value; no row | No row. Each voter restores alone, and random rows would give them different digests |
| When does a refusal end? | Never; when the own cluster is live; also when the successor is silent | The last, after 10 s, which outlasts the successor's failover. Otherwise a drill without `--drill` would end stale reads for a whole outage, even after it was stopped. So a refusal no longer suffices for removing `replicas-before-restore` |
| May another lineage run `fleet rejoin`? | No; yes, unless it is a drill | Yes. A cluster that cfa861c restored has no row, and one from `init` has no backup. A drill refuses the command, and hides the rows of it in its backup |
| Is the refusal a liveness fault? | It was | No. The fault would hide that the replica is live again, which is a latch |
| When is the data discarded? | At the stop; at the next open | At the open, which knows the successor. An embedded replica stops in between, and would otherwise choose a cluster from its seeds (K330) |

## Cost
A replica on an unrelated cluster's directory no longer exits with a failure when it is stopped. It answers no read, and names the other cluster.
A running replica whose cluster was replaced by `init` serves stale reads until `fleet rejoin`, as in a partition.

## Removed
The counting and ranking, `ReplacedError` and `WaitForRejoin` had 220 lines of product code. The review's estimate of 450 included the choice of an empty replica's cluster, which has no lineage to go by, and stays.
The detector, its rows and its probes have 227.

| Deleted test | Successor |
|---|---|
| `TestOneVoterProvesAReplacementOnlyAfterFleetRejoin` | `lineage.TestOnlyALiveVoterOfTheLineageReplacesACluster`, `TestOneRestoredVoterStopsReadsBeforeFleetRejoin`, `TestNodeThatDoesNotProveItIsAVoterReplacesNothing` |
| `TestWaitForRejoinProbesTheOldVoterAddresses`, `TestWaitForRejoinSkipsAStaleVoter` | `TestOtherClustersDoNotHideFleetRejoin` |
| `TestWaitForRejoinIgnoresARetiredVoterAddress` | `cli.TestDrillTakesOverNoReplicas` |
| `TestSuccessorDoesNotDependOnProbeOrder`, `TestStaleSeedOfTheDiscardedClusterProvesNoReplacement` | `lineage.TestOnlyALiveVoterOfTheLineageReplacesACluster` |
| `TestEmptyReplicaKeepsItsClusterWithoutFleetRejoin` | `lineage.TestRefusalOutlastsAFailoverAndIsNotLatched` |
| The case "cluster ID" of `TestReplicaStopsOnMismatch` | `TestReplicaOfAnUnrelatedClusterKeepsItsDataAndNamesTheCause` |
| `TestRestoreStartsAboveAnEarlierOneThatWasAheadOnMostVoters` | `TestStartCursorFollowsAClockThatIsAhead`, `TestStartCursorFlagReplacesOnlyAClockThatIsBehind` |
