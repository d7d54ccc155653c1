# Batches hold effects, and results travel in the journal

## Problem
Two things must be decided: what a batch says about a transaction, and how the node that took
a write learns its outcome. Replicas number in the thousands, may lack values while they join,
and must never disagree.

## What a batch holds
| Option | Cost |
|---|---|
| Commands, evaluated on every node, as in etcd | A joining replica cannot evaluate a value comparison without the value. A watch cannot be served from a batch, because a prefix delete does not list its keys. The writer must evaluate anyway, to put the state digest in the batch |
| **Effects, evaluated on the writer** | A prefix delete is as large as its keys. Evaluation is serial on one core |

Effects won. Applying a batch takes no decision, and the etcd adapter recovers the branches
and previous values of a transaction by repeating `txn.EvaluateConditions` at the cursor before it.

The first limit on an expanded delete was 72 MiB, so that all 2M keys would fit in one. That
was wrong: the writer and then every node would spend seconds in one batch, longer than the
600 ms election timeout, and the election would refuse the very write that caused it. The limit
is now 250,000 keys and 20 MiB. This was reasoned from the per-write cost below, not observed.

## How the result returns
A reply from the writer was rejected. It takes a full round trip to the writer's region even
where the forwarding node's own tail knows sooner, and it is lost in exactly the failovers
that matter. So every request gets an entry of about 20 bytes, barriers and failed conditions
too, and the forwarder reads it from its own store. The one reply that remains is the refusal
after a failed sync, which the journal can never carry.

Forwarding along the relay tree would bound the writer's connections, but it needs a routed
path back for that refusal, and a relay's upstream is often not the writer. Forwarders dial the
writer on their first request instead, and close the connection after an idle minute.

## Forgetting sessions without a clock
The writer drops duplicates with a bitmap for each forwarder session, and 400 new replicas an
hour would add sessions for ever. Expiry by time would make safety depend on a clock. Each
message now carries the index that its sender has read through. Every copy of a write that was
ordered at index i carries a smaller index, so the writer may forget a session after 65,536
batches if it also drops messages that are that far behind.

## Request IDs
The table of results is kept on voters only: 2M entries would cost every replica about 64 MB
and lengthen every join, and only the writer looks them up. The window counts IDs, not time. An
arbitrary ID does not reveal its age, so a client also sends a cursor that it saw before its
first attempt, and the writer answers `expired` if it has evicted a result at or after that cursor.
First attempts are checked too, since one can be delayed until its retry has been evicted.

That check can livelock: 2M failed conditions at one cursor would expire every later write,
including those that advance the cursor. The first fix let first attempts pass at equality, on the
guess that the gap needed a whole window at one cursor. The simulator (seed 799, a window of 32)
showed that it only needs the newest evicted result to have the client's cursor: a retry closed the
ID, the client was told `refused`, and the delayed first attempt was applied later. Now the check
is exact, and the livelock is prevented at its source: a result that changes nothing is not recorded
if it would evict one of the current cursor. That request is answered `expired`.

A retried ID can be refused only by a saved entry that closes it. The Go client marks its first
attempt, which lets a node refuse that one at once when there is no writer.

## Cost on the writer
Evaluation is serial, so it bounds throughput. Saved writes stopped at about 85,000/s with the
writer at 2.4 cores, which first looked like a disk limit. A profile at 60,000/s showed the voter's
mutex held 70% of the time: 5.7 µs for each write in `Sequencer.Add`, 2.9 µs in `Store.Apply` and 1.4 µs in `Seal`.

The pending writes were in a B-tree, chosen so that a range delete could find them. That made
every put pay three ordered searches for a rare operation. They are now in a hash map, and a range
scans the queue of all pending writes: about 2,000 at peak, and bounded by the writer's window.
Building the tree only when a range arrives was considered, but that costs more than the scan.

`go test ./internal/voter/sequencer -bench Add -benchtime 500000x -cpu 4`, alternating, on a busy machine:

| Pending writes in | µs for each write, with its share of `Seal` |
|---|---|
| B-tree | 2.67, 2.99, 3.04 |
| Hash map | 2.22, 2.09, 1.95 |

Marking a replaced record when its successor is added, instead of looking it up when it is dropped,
made no difference (1.99, 2.29, 2.00). What remains is mostly cache misses, and allows about 500,000 writes/s.
