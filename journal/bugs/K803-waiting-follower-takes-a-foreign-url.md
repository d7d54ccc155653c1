# K803: a follower that waited for its cluster takes over another cluster's URL

**Found by** an independent model tester, who started the followers of two clusters on one empty URL, the first while its cluster was paused.

**Symptom.** When the paused cluster returned, its follower stopped the other one, and stored its own head and snapshot. `restore` then failed for both clusters, since the objects named two.
Two followers that started together did the same in two of six runs. A follower that starts after the first snapshot is refused.

**Cause.** The follower listed the URL, waited for its cluster without a limit, and then wrote the head on the basis of that listing.

**Fix.** It reads the head again after the wait, and exits if that names another cluster.

**Remainder.** No write is conditional, so two clusters' followers can both pass that check within one request's time. The first then exits at its next check of the head.
If it has stored a snapshot by then, the other follower counts failures and `restore` names the foreign object.

**Test.** `cli/backup/continuous.TestWaitingFollowerKeepsTheBackupOfAnotherCluster`.
