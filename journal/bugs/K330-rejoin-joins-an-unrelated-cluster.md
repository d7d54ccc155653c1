# K330: `fleet rejoin` makes a replica join an unrelated cluster

**Found by** an independent model tester of the fix for K310.

**How it showed.** A replica had no `--cluster`, and its only seed was a lost voter whose address had passed to the cluster "staging". After `fleet rejoin` it joined staging:
a linearizable read returned staging's value, and a confirmed put was absent from the restored cluster. In a variant the replica refused reads, and never saw the command.

**Cause.** After discarding its data, the replica selected a cluster from `--join` again. The ID of the cluster that allowed the rejoin only waived the majority of the seeds,
and excluded no other cluster. The bug is older than K310, whose fix made more replicas discard their data. In the variant, staging's voter was the last to answer
the probes that proved the replacement, and `WaitForRejoin` polled only the seeds and that voter's cluster.

**Fix.**
- The status of the voter that allowed the rejoin becomes the reopened replica's selected seed. It fixes the cluster ID, and lists the new voters. This replaces K310's waiver.
  If `--cluster` names another cluster, the seeds decide as before.
- For the variant, `selectSuccessor` replaces the last answer. It prefers a cluster at a seed, unless that has another name, because seeds are polled anyway.
  Next come a cluster at most of the voters' addresses, one without another name, and the one at more addresses.
- Only a live voter lets a replica discard its data. A lost voter of an abandoned restore has no quorum.

**What stayed open.** The replica chooses once. If an unrelated cluster or an abandoned restore is preferred, or proves the replacement before the restored cluster answers, the replica sees the command only at a seed
or at an address of the chosen cluster. Otherwise it keeps its data and refuses reads. Polling the old voters' addresses in `WaitForRejoin` fixed that, but caused wrong answers (K339) and was undone.
Doing so only for a successor of another name would obey a drill beside a cluster that was restored under a new name.

**Cost.** A replica that obeys the `fleet rejoin` of a drill (K310) joins the drill, even if its seeds belong to the running cluster.
No replica discards its data while the restored cluster lacks a quorum. A replica without `--cluster` that has not reached its own cluster since its start knows no name.
If only an unrelated cluster answers at its seeds, it now always chooses that one and refuses reads, where the order of the answers used to decide.

**Limit.** The status is kept in memory. A replica that restarts between discarding and joining is an empty replica, which trusts its seeds unless it has `--cluster`.
Before the command, the replica's error message may name the unrelated cluster.

**Test.** `TestRejoiningReplicaJoinsItsSuccessorWhateverItsSeedsReport` and `TestRejoiningReplicaIgnoresASuccessorWithAnotherClusterName`
in `internal/replica`, and for the variant `TestSuccessorDoesNotDependOnProbeOrder` and `TestWaitForRejoinSkipsAStaleVoter`. Each fails under its mutation.

**Real processes.** The case failed in 3 of 3 runs before the fix. After it the replica joins the restored cluster with one, three and four voters at new addresses, and the control passes.
The variant refused reads in 2 of 4 runs without `selectSuccessor`, and in 0 of 4 with it. A stale voter of an abandoned restore at the first seed blocked the replica before the fix, and does not after it.

**Final fix.** With [lineages](../lineage.md) the replica chooses no successor in advance. Each round probes every address, and a drill cannot allow a rejoin, so K339 does not return.
`replica.TestOtherClustersDoNotHideFleetRejoin` fails under its mutation.
