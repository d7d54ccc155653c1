# A node passes a barrier before it serves

## Problem
A replica does not sync as it applies. It can serve cursor 100, lose power, recover 90, and
catch up with an upstream that is at 95. Answering then would move its cursor back (I7).

## Options
- Sync every batch, or a high-water mark, before serving it. That puts a disk sync of 0.2-1.7 ms,
  and its stalls, in the write-to-visible path of every replica. It also fails with a restored disk.
- Let clients carry their cursor. The Go client does, but etcd and HTTP clients do not.
- **Pass one barrier after each start.** Whatever the node served before was saved, so a batch
  that the writer appends afterwards is beyond it. This costs one commit latency at start and nothing later.

The price is that a node cannot start serving without a writer. `serve_stale` waives the barrier
for a region that must start replicas while it is isolated. It is off by default because a
policy that goes back in time can restore a revoked permission.

`--serve-stale` was later [removed](serving-state.md).
