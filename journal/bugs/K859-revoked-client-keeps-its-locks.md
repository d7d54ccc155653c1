# K859: a client's locks bind administrators beyond its revocation

**Found by** an independent model tester.

**How it showed.** A client locked a prefix of over 256 characters, and was revoked. No command could delete its keys, or remove the lock, whose exact prefix the refusal had cut. One client could also take all 64 locks, and no record named it.

**Cause.** An unlock had to name exactly one lock, and only a migration's own command sent one.

**Fix.** An unlock removes every lock within its prefix, and `tidemark admin unlock` sends one. That gives nobody a new right, since whoever may write a prefix could remove each lock in it.
A client gets as many locks as remain free, counted by the keys that it may write, so a lock needs no stored owner. The audit trail records each change of the locks.

**Regression.** A model tester of the fix found that those entries displaced managers' grants, whose category they shared. They now have their own (`sequencer.TestLocksShareNoAuditCategoryWithGrants`).

**Not chosen.** Letting an administrator's write ignore locks would also let it corrupt a running migration. Requiring `manage` would break the documented migration by a client.

**Cost.** None for a transaction without a lock.

**Tests.** `cli.TestClientTakesHalfOfTheLocksAndAnAdministratorRemovesThem`. `sequencer.TestLockedPrefixAdmitsOnlyTransactionsThatNameTheLock` expected the refusal of an enclosing unlock, and now expects that of an enclosed one.
