# K248: a compaction with `wait-fleet` is confirmed while a replica serves the compacted revisions

**Found by** an independent model tester of the clients. Release 0.2.0 has it too.

**How it showed.** A secret was put and deleted, and a replica was cut off. An etcd `Compact` with `wait-fleet` succeeded at once, and that replica still returned the secret at its old revision.

**Cause.** The confirmation of a write waited for its cursor. A compaction adds no cursor, so every node had reported that one already.

**Fix.** A compaction is confirmed by a barrier after it, as `fleet wait` is. So is the revocation of a lease, which adds no cursor if the lease has no keys.
Changes of permissions and revocations already used a barrier. A transaction that changes no key has no effect to confirm, beyond the cursor at which it was evaluated.

**Cost.** With `wait-fleet`, these two calls take one commit latency longer.

**Test.** `node.TestWriteWithoutANewCursorIsNotConfirmedBesideAStoppedNode`, with a mutation. In the tester's case with real processes, the call now fails and names the replica.
