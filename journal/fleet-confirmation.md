# Fleet confirmation

## Problem
With ap-south isolated and `deny` saved, its replica vanished from `tidemark fleet` within a second, `verify` exited 0,
and the replica kept serving `allow`. The fleet was whatever the relay tree reached, so a node in trouble was no member.

## Asking for reports
The floor from us-east is 195 ms: 100 ms until ap-south has the write, and 95 ms back. These times are computed.

| Design | Result |
|---|---|
| The waiting node asks the relays once it knows the write's cursor | 80 ms to know it, then a round trip of 190 ms: 270 ms |
| The write, then a barrier that requests reports | 275 ms |
| Every node reports every batch | At the floor, but doubles the fleet's messages when nobody waits |
| A barrier sent beside the write | Fair queues can put it first, and it then proves nothing |
| **A field of the write, which the writer turns into a request in the same batch** | Chosen. p50 204 ms and p99 215 ms for 65 processes on one machine, at 100 confirmations a second |

Reports list member IDs by position, 8 bytes each, instead of bitmaps. A bitmap needs both ends to agree on one version
of the roster, during the very churn that changes it. A list states facts that stay true, so loss, duplication and
cycles in the tree need no care. 1,000 members cost the waiting node 8 KB for each confirmation.

## On separate machines
One run each at 600 writes/s, of which 100 waited for the fleet, with TLS and 0.1% loss.

| Replicas | Confirmed p50 and p99, ms |
|---|---|
| 12 | 212, 227 |
| 1,002, with 11 on 3 cores that were 80 to 96% busy | 307, 500 |
| 1,032, with 17 on 8 cores that were about half busy | 241, 285 |
| 2,052, with 34 on 8 cores | 303, 517 |

A confirmation takes as long as its slowest member, and some machines lost up to 39% of their time to their host. We
did not separate that from the depth of the tree, which a report climbs again. Sending reports to a higher ancestor is untried.

### Where the time goes with 1,000 replicas
A second cluster gave [232 and 257 ms](earlier-figures.md#a-large-fleet) for 1,002 replicas on 90 machines that were about half busy. Its runs separate some causes of the 37 ms over the floor at p50:

| Part | Evidence | ms |
|---|---|---|
| The cluster's tunnels | 12 replicas confirm in 210-212 ms there, and in 199-200 ms in namespaces | 16 |
| Three more levels, down and up | A deepest replica shows a write about 6 ms after a relay. We assume the same for the way up | 12 |
| The slowest of 125 leaves, on machines that lose up to 40% of their time | The remainder | 9 |

The rate is no cause: at 120 writes/s the figures are 231 and 255 ms. Nor are moves in the tree: that run had about 260, as the tree settled, and its slowest wait took 268 ms.
The p99 of 450 ms with 2,082 replicas is unexplained. Their machines were 54% busy on average and 71% at most, each batch woke 23 processes on 6 cores at once, and the run
began seconds after 1,100 joins. The six replicas that we timed were never more than 65 ms over their floor. A next run should record which member was last.

One 32-core machine holds the depth of that fleet if all replicas are in the farthest region: `confirm --records 1000 --loss 0.1 --duration 20s --replicas ap-south=100,...`. The runs alternated.

| Machine | 12 replicas: p50, p99, ms | 111 replicas | Writer's MB/s with 12 and 111 |
|---|---|---|---|
| Its own, but the host withheld 1-9 cores | 216, 272 | 225, 330 | 5.3, 5.3 |
| | 199, 206 | 214, 318 | 5.9, 5.4 |
| | 203, 218 | 209, 261 | 5.7, 5.8 |
| Shared, at a raised priority | 200, 205 | 213, 225 | 6.0, 5.9 |

At 12 writes/s, 149 more replicas raised the writer's egress from 0.30 to 0.31 MB/s. That is about 0.1 MB/s for 1,000, so it does not explain the 2 MB/s more on separate machines.
There, 102 replicas also cost 11% more than 12, and two equal runs differed by 18%, although no relay changed its voter. The cause is unknown.

We suspected the merge timeout, because 161 replicas at 12 writes/s confirmed 18 ms later than 12 did. A build with a timeout of 300 ms logged each expiry: 50 replicas
had none in 12 s of load on a settled tree. It did show one delay, which remains. A replica that has just registered reports before it has seen a request, so each ancestor
waits out the timeout, or the next request. That may be part of the evacuation's tail.

Reports to a grandparent would save two of the eight hops, about 3 ms (computed), and quadruple a node's report streams. We did not build that.

### What a replica costs
Means of 40 replicas on loopback, one run each on a machine with other load. The load is 600 writes/s with 100 confirmations.

| `GOMAXPROCS` | Idle: cores, context switches/s | Under load |
|---|---|---|
| 4 | 0.025, 535 | 0.155, 3,885 |
| 2, and so without the [timer slack](write-path.md) | 0.034, 833 | 0.187, 4,997 |
| 1 | 0.027, 649 | 0.150, 3,572 |
| 1, with a timer slack of 1 ms | 0.018, 321 | 0.124, 2,097 |

We expected needless wake-ups, and an execution trace showed few. Under load a replica receives about 440 batches, 180 announcements and 100 reports a second, and on average sends as many.
Half of its time is in system calls and the scheduler, 8% in the store's apply, and about 2% in receiving reports. An idle one wakes for 10 batches a second, the statuses of its links, and about 60 timers.
Aligning those timers would save at most 0.005 cores (computed). Grouping batches on the way down would save more, but would delay every write to fit more replicas on a test machine. We built neither.

### The hour of churn needs CPU time
At normal priority under a load average of 150-200, voters did not answer for seconds. Ten of the first 45 or so stopped replicas were then listed after their exit, because they had not reached the writer in time.
Eight of those stayed, and were reported as expired, which is safe. At a raised priority none of 204 was listed.

## Fencing
The waiting node must know the greatest bound that a silent member may hold. The setting does not tell: the member may have
been cut off before it was set. A history of settings does not either, since "no bound" is in every history. So each
member writes the bound that it applies into its own entry, and raises it only after that is saved. The
entry is conditional on the setting's row, which has a nonce: without one, a delayed entry for 1 s was accepted after the
setting had gone 1 s, none, 1 s, while the member had last seen none.

Taking the greater of the monotonic and the wall age would count a suspend, but a clock step would fence a node, and an
upstream's suspend would still understate the age of its proof. `GetElapsed` now counts a suspend for everyone.

## Replacing an entry
A name does not prove that the previous process has ended: the default, `127.0.0.1:7460`, is the same on every machine. An ID
on the disk is lost with it, and is copied by a machine image. The key is the host name, the advertised host and the data directory,
whose lock admits one process. Containers share all three, so the directory [later got an ID too](fleet-lease.md#replacing-an-entry).

## Wrong guesses
- A voter reported the lag of its last cycle, and the replica dated it at the report. After a pause of the voter, a fenced replica answered for
  up to 350 ms more. The simulator ticks before every input, and so could not see it. Proofs now travel inside a process as times, never as ages.
- We first let a `--serve-stale` process serve under its predecessor's entry. But a wiped one can copy that entry from a
  lagging peer. It now needs a file with the last synced index, which a wipe removes too.
- We thought that `admin upgrade` could close the gap after the upgrade record by waiting for registrations. The
  history checker confirmed in that gap, and found three reads below the cursor. The record now adds an entry that blocks confirmations.
- A parent forwarded a child's report at once if it had not seen the request yet. With 10,000 members in random order that made 22,925 reports instead of 10,000.
- Draining clients beside the deregistration ended the gRPC server first, which stopped the forwarder. In the next
  evacuation 299 of 300 stopped replicas stayed in the roster, and every confirmation failed, as it should.
- Random faults never caught the four mutations of `--serve-stale` in 200 seeds. Restarts aimed just after a confirmation catch two; the others have a test of their own.

## The path of a report

The write carries a request for reports, so it reaches every node with the journal. Each replica merges its position
with its children's and sends one message to its parent. Relays and voters send theirs straight to the waiting node,
which repeats the request every 400 ms while a member is missing. The writer only adds the request to a batch, whatever
the size of the fleet. Once a second it requests reports for the voters, which is how they notice silence.
