# K322: an etcd put with `prev_kv` returns the value of a suspended key

**Found by** an independent model tester of the fixes, from another's lead. After a restore, `etcdctl put --prev-kv` printed a value whose TTL had passed (3 of 3).

**Cause.** A put reads its previous record in the view that mirrors the writer's evaluation, which shows suspended keys. A delete does not.

**Fix.** With `prev_kv`, the put first checks the key in the ordinary view. It is saved, and its error says so.

**Cost.** One more lookup for such a put.

**Test.** `service.TestEtcdPutShowsNoValueOfASuspendedKey`. The real-process case passes.

**A watch is no such case.** With real processes, a watch's `prev_kv` showed a suspended value in the event that replaced or deleted it. That is intended: a watch reports saved changes and reads no clock,
so that every watcher receives the same events. The delete at the end of a TTL has its expired value for the same reason (K149).
