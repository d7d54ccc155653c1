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

## The rules in full

This is the behavior when format version 4 was introduced. The manual has what users rely on.

### Which cluster

An address in `--join` can pass to a node of another cluster. Give `--cluster NAME` wherever addresses are reused.

| Case | Result |
|---|---|
| An empty replica, with `--cluster` | It uses only the seeds that report that name |
| An empty replica, without it | It joins a cluster once more than half of its seeds answer for that cluster or are listed by it, and none answers for another. It waits up to 1.5 s for each seed |
| A replica with data | It skips nodes of other clusters |
| A restore has replaced the replica's cluster | It refuses reads while its own cluster is not live and a restored voter is. It looks for one at its seeds, at its voters' addresses, and among the voters that those nodes list. The refusal ends when its own cluster is live again, or 10 s after a restored voter last was |
| That cluster has run `fleet rejoin` | The replica discards its data, unless its own cluster is live |
| An unrelated cluster or a `restore --drill` answers at those addresses | It has no effect. A replica that starts there answers no read, and its status names the other cluster |
| A replica that has just discarded its data | It joins the cluster whose voter reported `fleet rejoin`, whatever its seeds answer. It is an empty replica if it restarts before it has joined, or if `--cluster` names another cluster |
| A restore replaces the cluster that an empty replica has selected | It joins the new cluster after `fleet rejoin` with the ID of the selected one, by the rules for a replica with data |
