# K1026: a joiner whose copy outlasts the retention never completes

**Fixed in part.** It is the rest of [K867](K867-lagging-replica-gets-whole-values.md).

**Found by** a tester, on ca5a643b. On bde1430 the joiner was not ready after 153 s either.

**How it shows.** A replica joins 45 MB of data on 8 Mbit/s, under 200 edits/s, from a source with a retention of 20 MiB. It copies the index every 33 s, and is still stale after five snapshots. With 2 GiB it is live after 82 s.

**Cause.** An edit of a base that the joiner lacks travels whole, so the joiner lags by up to the time of a full copy. Past its trim point the source has the delta, but not its result.
The joiner cannot decode it and takes another snapshot, and the edits in the meantime have replaced the values that it had copied.

**Fix.** A joiner that keeps reading now pins its backlog. Before, it pinned nothing while the delta log had that backlog, although it needs whole values.
The pin may exceed twice the retention's bytes by as much as then remains spare on the disk. It keeps the limits on changes and age of the other pins, which bound the memory. Since [K1266](K1266-joiner-replays-a-burst.md) it holds only for a backlog of deltas that costs less than a snapshot.

**Result.** In the scenario `K1026` of `experiments/overload`, a replica joins 18 MB on 8 Mbit/s, with a retention of 5 MiB. In three alternating runs it was incomplete after 80 s and four snapshots before, and is now live after 25, 26 and 24 s.

**Cost.** While a joiner lags, its source uses up to half of its spare disk space. An etcd `Compact` waits for that pin as for the others, and a purge does not.

**What remains.** A copy that outlasts those limits still never completes. Only a joiner that applies a batch without some of its values would need no history, and the hash chain covers those values.

**Tests.** `subscription.TestSourceRetainsAJoinersBacklogWhileItsDiskHasSpace`. `subscription.TestJoinerBehindTheTrimPointContinuesWithoutABase` is still expected to fail.
