# K294: a migration ends when its token of etcd 3.4 expires

**Found by** an independent model tester of the migration.

**How it showed.** With `ETCDCTL_USER` and etcd 3.4.23, the command failed with "context deadline exceeded" after its JWT had expired or etcd had restarted. etcd logged thousands of refused calls.

**Cause.** `clientv3` 3.7.5 attaches the invalid token to the `Authenticate` call that renews it. etcd 3.4 refuses that call for its token, and the client renews again, recursively.

**Fix.** `migrate-etcd` and `export-etcd` send `Authenticate` through a second client, which has no token.

**Cost.** One more connection to an etcd that requires a password.

**Test.** `cli.TestExpiredTokenOfAnOldEtcdIsRenewed`. With etcd 3.4.23 the command now follows after both events.
