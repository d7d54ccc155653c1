# Why the protocol is not etcd-io/raft

## Problem
Elections, log matching and the commit rule here are Raft's. etcd-io/raft implements them, has no I/O, and has years of
production behind it. A protocol of our own has to earn its 3,000 lines. No version on that library was built: this
comparison is reasoned from its interface, and the latencies are computed from the topology.

## What differs
| Need | With the library | Here |
|---|---|---|
| A write whose sync failed on the writer appears nowhere | The caller can hold messages until the sync, but must add a confirm record below the library, and hide the entries from it after a restart | Synced and confirmed are two indexes of the protocol. The writer ships through one and acknowledges through the other |
| Every region sees a write as early as physics allows | Followers acknowledge to the leader, which announces the commit index: 120 ms in us-west and eu-west | Acknowledgements go to all voters, and each computes the watermark: 40 ms there |
| A voter with a restored or empty disk never counts | Stable storage is assumed. The caller would remove and add the member at every doubtful restart, and a power loss on all would leave no quorum | Incarnations, admission and the cold start |
| A voter proves that it is current without trusting a clock | `ReadIndex` costs a quorum round for each proof | Each report echoes a timestamp |
| A voter with a full disk keeps following | An entry must be stable before it is applied | It publishes what the others have saved |
| A slow disk or a distant writer causes a handover | `TransferLeadership` exists, but health needs a second protocol beside it | Health is in the reports |

The first and last rows can be built around the library. The second and third change whom it counts, which is its core, so
they need a fork, and a fork has none of the original's production record.

## What it costs
- Every rule needs evidence of its own: scripted schedules, a simulator, and a mutation for each rule.
- Every safety fault that was found in it since the first release was in the part that is not Raft, the cold start (`voter-identity.md`).
- Reports grow with the square of the voters, which limits the design to a handful.
- A power loss needs every voter, or an operator. Raft needs a majority, because it trusts the disks.
