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
whose lock admits one process.

## Wrong guesses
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
