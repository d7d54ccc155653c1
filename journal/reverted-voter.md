# A voter that is reverted with its memory

## Problem

A hypervisor can restore a voter's memory and disk together, so that the incarnation forgets what it has acknowledged, voted for and sealed ([K4](bugs/K004-machine-reverted-with-memory.md)).
Three readings called that unfixable. Each assumed an odd number of voters, whose quorums can share only the reverted one. A model in a design review then counted unsafe schedules:

| Voters | Unsafe, of 2,000 aimed schedules |
|---|---|
| Five | 396 |
| Six | 392, because a reverted writer forks its epoch |
| Six that compare hashes | 0 |

## Why the rules are safe

Take 2k voters, of which R is reverted any number of times. A quorum has at least k of the other 2k - 1, so two quorums share a voter that forgets nothing.

1. An epoch has one writer, since that voter votes once. Only R can fork an epoch.
2. That voter never changes its branch within an epoch, and its acknowledgement names a hash. So the saved batches of an epoch form one chain.
3. Each saved batch is in the log of a voter of every later election. The candidate compares that log with its own when it counts the vote, since it may itself have been reverted since it asked.
4. If the logs conflict within their last epoch, that epoch's writer is R. The candidate takes each voter's first batch that it lacks, and counts its holders, R, and the voters that are absent or have lost data.
   It wins only if no such set is a quorum. With every other voter present, the holders of the last batch that k voters have can win.

Rule 4 applies to each half of a joint record, because another branch may have one half as its whole configuration. The old half is omitted for a branch that shares the record ([K813](bugs/K813-fork-after-a-joint-record-needs-an-operator.md)). A joint record cannot be abandoned, or two branches could end it with disjoint quorums.
`force-quorum` accepts a minority of an even count only if it has two voters of every quorum.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Who wins after a fork? | Reports list 8 bytes of each unsaved hash, only after a fork | The model's rule, that k voters hold a prefix of the candidate's log. It stalls with three branches of 2, 2 and 1 voters |
| An acknowledgement that is ahead of the local log cannot be compared | A queue of up to 1,024 hashes for each peer, and a flag on batches that are shipped after they are saved | Ignoring it, with which the model's lagging follower turned stale |
| How does a voter notice the revert? | It remembers its last 4,096 timestamps. A peer ignores a report whose echo goes backwards, and so keeps echoing the forgotten one | A random token. A snapshot also restores the generators of the process and, without a generation ID, of the kernel. The nanoseconds of a timestamp differ, and earlier releases echo them too |
| A cluster with two releases | A report without a hash counts by its index, as before | A switch by format version, which would protect later and need the store's state in the protocol |
| A follower receives a batch that does not continue its watermark | It ignores the batch. Reports still reveal a real divergence | Halting, which stopped healthy followers in the model |

## Above consensus

- **Refusals.** A node reported a failed sync at once. A revert can undo the failure, so it now waits until the epoch has ended without the write. If no writer can be elected within 15 s, such a write is `unknown` instead of `refused`.
- **Sequence numbers** ([K380](bugs/K380-reverted-node-takes-earlier-result.md)). Each forwarded write has a nonce from the clock, which the writer folds into the entry's session. The format is unchanged.
- **Resends** need no change. The duplicate filter is reverted together with the log, so each branch has a write at most once.
- **Liveness** ([K381](bugs/K381-reverted-writer-makes-follower-live.md)). A follower no longer subtracts a lag that the writer's clock has measured.

The [fault model](../docs/guarantees.md#fault-model) lists what a node without the generation counter cannot know. A replica that is reverted without it also repeats sequence numbers
that the writer drops, so its writes can time out as `unknown` until it restarts or the epoch ends.

## A call that is open at the snapshot (K490)

A client can receive a false `refused` from any node, voter or replica, that is reverted without the generation counter:

1. The node has received a write, and has not forwarded it. The snapshot is taken.
2. The node forwards the write, which is saved. It is reverted before any further byte reaches the client, so the TCP and TLS state of the connection still matches.
3. The node refuses the write on its own knowledge: it is overloaded, reaches no writer within 3 s, or reads that an epoch ended without the write.

If it forwards the write instead, a request ID returns the first outcome. Without an ID the write is evaluated twice, so it is applied twice or fails its own condition.

No rule of the node can prevent this and still refuse. After step 2 its memory, disk and inputs are those of a node that was only paused at step 1, whose refusal is correct.
The clock does not tell them apart, since a hypervisor may restore it or let it run in both cases. The options were:

| Option | Why not |
|---|---|
| Refuse only through the journal, and answer `unknown` otherwise | A node without a writer could never refuse, and overload could be refused only at the cost of a write. Every client would pay that for a fault that the counter detects. A write without an ID is still evaluated twice |
| Let the client echo a nonce before the node forwards | It costs each write a round trip to the client, and etcd and HTTP clients cannot do it |
| Pass a barrier before refusing for an ended epoch | It covers one of the three refusals. The snapshot may also precede the choice of the write's nonce, so the node would not recognize the entry |

A second reader checked this argument with the [rounds of leases](lease-rounds.md) in mind.

- **The journal cannot be the witness.** A lessor may stay silent until it has read the journal. A refusal for lack of a writer is due exactly when the node cannot read it. So the argument holds for every rule that forwards before the client has received a byte.
- **The client can, so "no rule" is too strong.** The node would fix the write's nonce and give up its own grounds for a refusal, then wait until the client has received some bytes, and only then forward.
  A node that is restored to before those bytes no longer matches the connection, so its refusal cannot arrive. One that is restored to after them forwards the same nonce, and reads the outcome in the journal.
  The second row above overstates the obstacle, since every HTTP/2 client answers a PING, and TCP acknowledges an interim response of HTTP/1.1.
- **It was not built.** Every write would wait for a round trip to its client, grpc-go gives a handler no PING, and a write that loses its writer in that interval would be `unknown` instead of `refused`. K490 is open for that cost, and not for lack of a design.

The counter did not prevent it either (K491), because only the forwarder read it, and a call could be anywhere between the socket and the forwarder.
Now a connection from before the restore fails at its next read or write. The second reader showed that this left two cases, which are fixed too.
The forwarder drops a call that was read already, and the listener fails every connection until its backlog has been empty once.

The journal stays correct in each case: every node shows the write, at one cursor. `forward.TestRevertedNodeDoesNotRefuseAWriteThatItHasForwarded` is expected to fail.

## Tests

The simulator restores the objects of a process at their addresses, so that its scheduled closures stay valid, and opens the store again from the restored disk. It takes no snapshot during a catch-up.
The first 1,760 seeds had no lost write and no second journal. Their failures were in checks that assume a clock or a memory which never goes back, or in the fault model's arithmetic for four voters.
Those checks now exempt only the reverted voter, or allow the time that its clock has lost.

`TestRevertedMachineLosesNoBatchWhenNoPeerRemembersMore` had three voters, and was expected to fail. Its successor is `TestRevertedFollowerLosesNoBatch`, with four and six.
Nothing here has run under a hypervisor.
