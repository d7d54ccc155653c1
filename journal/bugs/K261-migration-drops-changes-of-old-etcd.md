# K261: a migration drops the changes of an old etcd, and reports a lag of 0

**Found by** an independent model tester of the clients, with Debian 12's etcd 3.4.23.

**How it showed.** The migration resumed after 20 s of writes, or waited 12 s for Tidemark's quorum. It reported a lag of 0 with 54 to 97% of the keys missing.

**Cause.** That etcd answers a progress request at once with its current revision, also if the watch is behind (`etcdserver/api/v3rpc/watch.go`). The migration saved that revision, and discarded every later event below it.
By etcd's changelogs, 3.4.25 and 3.5.8 fixed the order, and 3.4.31 and 3.5.13 a missing answer.

**Fix.** Before each watch the migration reads etcd's version. With an earlier or unknown one it requests no progress. It watches every key instead, so that each revision has an event, and drops the events outside its prefix.
A denied status call counts as a fixed release, because 3.4.30 and 3.5.12 do not restrict it. An event at or below the saved revision now stops the command, which covers mixed releases behind one address.

**Rejected** without a trial. Refusing such an etcd would require an upgrade of the system that is being retired. Watching every key of every etcd would break clients with a grant for one prefix.

**Cost.** With an old etcd and a prefix: permission to read every key, their events on the network, and progress writes for their revisions.

**Test.** In `cli/migration`: `TestOldEtcdIsFollowedWithoutProgressRequests`, with a mutation, `TestProgressIsReliableOnlyInFixedReleases` and `TestEventBelowTheSavedRevisionStopsTheMigration`.
Both cases with the real etcd 3.4.23 now miss no key.
