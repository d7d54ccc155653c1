# K310: a replica that reaches a minority of the restored voters ignores `fleet rejoin`

**Found by** an independent model tester of the operator's tools.

**How it showed.** Three of five voters were lost, and restored at new addresses. A replica reached the other two. 40 s after `fleet rejoin` and a confirmed revocation,
it still served the old data, marked stale, to the revoked client.

**Cause.** Addresses are reused, and one foreign seed once stopped the replicas of a healthy cluster. So a replica required another cluster at most of its voters' addresses,
or at all seeds, and looked for `fleet rejoin` only after that. The runbook had the operator attest only that each replica "has reached the new voters".

**Fix.**
- One node that proves to be a voter and lists the replica's cluster ID as rejoining suffices. A restore drill may include the command, so it is ignored while the replica
  or a probed node of its cluster is live, or most of its voters answer. At an address that is only a seed, it is ignored while any of them answers.
- Without `--cluster`, the emptied replica would then have waited for a majority of its seeds (K26). It joins the cluster that allowed the rejoin instead (K330).
- The runbook has `fleet rejoin` before the review, and the attestation is that each old replica refuses reads or has joined.

**Rejected.** Refusing reads before the command, on a minority of the addresses. Two foreign voters and three silent ones are also what a replica sees when a drill uses two machines
and a partition hides the three that still run. The drill has the same backup, name and CA, so no field of a status could separate the cases. The runbook promised that refusal, and no longer does.

**Failed attempt.** A build stopped the replica for one live voter with its cluster's name and another ID, under the overrides above. It ran as real processes in two cases, each with a restored cluster on two of five voter addresses:

| The other three voters | Without the change | With it |
|---|---|---|
| Lost: a real restore | Stale reads | Refusal |
| Paused and resumed: a drill during an outage | Stale reads, then live | Refusal, also 25 s after the quorum had returned |

**Why we thought that no fix exists.** Until the three voters resume, the replica receives the same messages in both cases, so it must act alike in both. In the second, it is promised to keep serving stale reads without a quorum.
A refusal that ends with the outage breaks that promise too. If the restore moves every voter, the replica receives no message at all, as in a partition. Only the operator can separate the cases, by `fleet rejoin`,
or give up the promise, by `max-staleness`. With a bound of 5 s the replica of the first case refused reads. With and without it, `put --wait-fleet` on the restored cluster exited with status 6, so nothing was wrongly confirmed.

**Cost.** A replica that is cut off from most of its voters obeys the `fleet rejoin` of a drill that has the same CA and one of its voters' addresses, or one of its seeds if it reaches no voter of its own.

**Limit.** The new ID is kept in memory. A replica that restarts between discarding and joining selects a cluster from `--join`, as any empty replica does.

**Test.** `TestOldReplicasRejoinThroughAMinorityOfTheirVoterAddresses` in `test` fails without the fix. `replica.TestOneVoterProvesAReplacementOnlyAfterFleetRejoin` has five mutations.

**Real processes.** The case failed before the fix. After it the replica rejoins within 4 s, with and without `--cluster`, and the control passes.
Beside a drill that had one voter's address and ran `fleet rejoin`, a replica kept its data through its own restart and a failover.

**Final fix.** That argument assumed that a drill and a restore send the same messages. With [lineages](../lineage.md) they do not, and one live restored voter makes the replica refuse reads.
The rules under "Fix" and "Cost" are gone. `replica.TestOneRestoredVoterStopsReadsBeforeFleetRejoin` fails under its mutation.

**Remainder.** If no seed and no old voter address reaches the restored cluster, the replica receives nothing, as in a partition. A second model reader tried to break this.
Having the new voters dial the backup's roster would miss each replica that joined or moved after the backup, and each one behind a partition, so the limit would be the same.
It is in the fault model, and `TestReplicaThatReachesNoRestoredNodeKeepsServing` asserts it.
