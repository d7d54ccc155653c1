# K859: a client's locks bind administrators beyond its revocation

**Found by** an independent model tester.

**How it showed.** A client locked a prefix of over 256 characters, and was revoked. No command could delete its keys, or remove the lock, whose exact prefix the refusal had cut. One client could also take all 64 locks, and no record named it.

**Cause.** An unlock had to name exactly one lock, and only a migration's own command sent one.

**Fix.** An unlock removes every lock within its prefix, and `tidemark admin unlock` sends one. That gives nobody a new right, since whoever may write a prefix could remove each lock in it.
A client gets as many locks as remain free, counted by the keys that it may write, so a lock needs no stored owner. The audit trail records each change of the locks.

**Regression.** A model tester of the fix found that those entries displaced managers' grants, whose category they shared. They now have their own (`sequencer.TestLocksShareNoAuditCategoryWithGrants`).

The same tester blocked every client's first lock with 32 locks in a prefix that all may write. So the first lock under each of a client's prefixes is exempt while 16 remain free.

**Limit.** A running migration did not notice an unlock ([K956](K956-migration-misses-its-lost-lock.md)).

**Not chosen.** Letting an administrator's write ignore locks would also let it corrupt a running migration. Requiring `manage` would break the documented migration by a client.

**Cost.** None for a transaction without a lock.

**Tests.** `cli.TestClientTakesHalfOfTheLocksAndAnAdministratorRemovesThem`. `sequencer.TestLockedPrefixAdmitsOnlyTransactionsThatNameTheLock` expected the refusal of an enclosing unlock, and now expects that of an enclosed one.
