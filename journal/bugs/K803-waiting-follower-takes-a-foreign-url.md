# K803: a follower that waited for its cluster takes over another cluster's URL

**Found by** an independent model tester, who started the followers of two clusters on one empty URL, the first while its cluster was paused.

**Symptom.** When the paused cluster returned, its follower stopped the other one, and stored its own head and snapshot. `restore` then failed for both clusters, since the objects named two.
Two followers that started together did the same in two of six runs. A follower that starts after the first snapshot is refused.

**Cause.** The follower listed the URL, waited for its cluster without a limit, and then wrote the head on the basis of that listing.

**Fix.** It reads the head again after the wait, and exits if that names another cluster.

**Second fix.** Two clusters' followers could both pass that check within one request's time, and mix their objects. Not every store has conditional writes.
So the first backup to a URL stores a claim with its cluster's ID, lists the other claims, reads the head, and only then writes it. Of two that start together at least one finds the other and exits. Both may.

**Tests.** `cli/backup/continuous.TestWaitingFollowerKeepsTheBackupOfAnotherCluster`, and `TestTwoClustersThatStartTogetherDoNotShareAURL`, which starts the second cluster before each request of the first.
