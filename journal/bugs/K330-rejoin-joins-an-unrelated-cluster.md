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

**Still open.** The variant: the replica keeps its data and refuses reads. Polling the old voters' addresses in `WaitForRejoin` fixed it, but caused wrong answers (K339) and was undone.
`replica.TestWaitForRejoinProbesTheOldVoterAddresses` is expected to fail.

**Cost.** A replica that obeys the `fleet rejoin` of a drill (K310) joins the drill, even if its seeds belong to the running cluster.

**Limit.** The status is kept in memory. A replica that restarts between discarding and joining is an empty replica, which trusts its seeds unless it has `--cluster`.
Before the command, the replica's error message may name the unrelated cluster.

**Test.** `TestRejoiningReplicaJoinsItsSuccessorWhateverItsSeedsReport` and `TestRejoiningReplicaIgnoresASuccessorWithAnotherClusterName`
in `internal/replica`. Each fails under its mutation.

**Real processes.** The case failed in 3 of 3 runs before the fix. After it the replica joins the restored cluster with one, three and four voters at new addresses, and the control passes.
