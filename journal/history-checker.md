# The history checker

## Problem

The simulator checks the deterministic cores. It does not run the goroutines, sockets, adapters and client around them,
and it shares its authors' assumptions. The promises also need a check from outside, on real processes, by an author who
wrote none of the nodes' code.

## Design

**The oracle comes from the clients' record, not from a node.** The first idea was to take one watch as the true journal
and compare all else with it. That trusts the watch path, and fails when the history is trimmed. Instead every write
that can change data puts a value with its own ID, deletes included. The outcomes then give each write a cursor. A write
whose outcome stays unknown gets its cursor from the first record that shows its value.

**Cursors are the linearization, and Porcupine is the second opinion.** Porcupine's search is exponential in the
concurrent operations on a key, and F2 has 500 on each. With cursors as a witness, strict serializability takes a sort
and a replay, for all keys together. Porcupine runs on the keys with at most 16 concurrent operations, and treats
versions as opaque.

**Nodes are called directly as well as through the client.** The Go client adds a minimum cursor to each read, which
would hide a node that goes back. The client is checked as an endpoint of its own, which found the worst bug below.

**Staleness is checked without knowing the faults.** A read that claims to be live must include each write that anyone
saw 2.25 s earlier. This was added as an afterthought to the check of stale notices, which needs the fault's time. The
afterthought found two bugs, and the planned check found none in the product.

## What it found

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| Killing the writer under 4,000 clients; not at the default size | The Go client returned another key's record, even another client's: 110 violations. `Close` could hang | After a stream error, an `append` to an empty slice overwrote the queue that shared its array. Some callbacks ran twice, and left a result in a pooled waiter | The unanswered gets are copied |
| Old disks, with a paused voter | A resumed voter served data 4.6 s old as live, for 300 ms | Batches from its socket buffers counted as signs of life | Reports echo the recipient's timestamp, and a voter is live only with a watermark dated within 1 s |
| An isolated region, on a race build | After the partition healed, replicas were live while over 2.25 s behind | Reports of a stale upstream had earned credit, which the first live report released | Only live reports count |
| Random overlapping faults, seed 7 | A voter that started on a full disk exited, so it never rejoined | Only storage errors after the start were retried | The first incarnation is retried too |
| Separate machines | No violation, but writes resumed 5 to 6 s after a partition had healed | TCP's retransmission backoff, which the local cluster does not model | A `TCP_USER_TIMEOUT` of 2 s on dialed connections |
| Soak with 200 KiB values | No node could list its keys | For two minutes the code had a read path that returned no bytes from a cold file, which its author also found. Every node took the same intact values for corrupt, and discarded their locations | The read path, and the root: a value that cannot be read keeps its location until another copy replaces it. The tests now also fail if a node reports corruption on an intact disk, because repair from a peer hides such a bug from the checker |

## Can the real-process tests fail?

Corrupted histories show that each check can fail, but not that a test produces the history that would expose a bug. So
the tests also ran against builds with one safety rule removed (`go build -overlay`, then `go test ./test -executable`).

| Rule removed | Result |
|---|---|
| Recovery drops the writer's unconfirmed batches | `TestRefusedWritesStayAbsentAfterAnImmediateRestart`: 75 sightings of refused writes. **The F1 test itself passes** |
| A retried request is refused only by a record that closes its ID | `TestPausedWriterGetsNothingAccepted`: 71 sightings of refused writes, and seven checks fail |
| A node answers only after a barrier | `TestPowerLossOnAllNodesKeepsEverySavedWrite`: 83 reads go back |
| A cold start needs every voter | `TestOldDisksCatchUpBeforeTheyCount`: a restored voter serves |
| A quorum is a majority | `TestPartitionedWriterIsReplaced` fails, but only since it leaves the writer a minority in two regions. At first it isolated the writer alone, and passed |
| A batch is shipped only after its sync | The writer panics on its own assertion, so this says nothing about the checker |

The first row is the lesson. F1 as usually told restarts the nodes afterwards, but by then a new epoch has superseded the
failed batch, and any protocol passes. The hazard needs a restart of all voters before that epoch is saved.

## Mistakes in the tests

- F1 first held its joiners in mid-bootstrap with a copy that took 8 s. On two busy cores a joiner finished before the
  test looked. Now the copy cannot finish until the test lifts its rate limit, after all nodes have restarted.
- F1 first required a refusal with the code `storage_failed`. A small batch can hold only writes with caller-chosen
  request IDs, which the next writer refuses as `writer_changed`. The test now finds the failed sync in the node's log.
- The 2 s of a stale notice were first counted from before the call that injects the fault. On a saturated machine that
  call took over 1 s, and the check failed with notices that came 1.1 to 1.3 s after the fault existed. Counting from the
  call's return was wrong too: reaping a killed process, writing the manifest and polling a log all follow the fault, and
  were added to the limit. The 2 s now count from just before the first signal or command, after the writer has been
  found and the plan written. Delivering a command counts against the nodes, so the check can only err on the strict side.
- The first random schedule ended each fault before it began the next, so it could not have found the full-disk bug.
- The first run on separate machines reported that a replica never recovered. The script that wiped it had started the
  new process before the killed one had released its port. The script was fixed and the whole schedule repeated.
- Two test clusters saturate two cores, and the slowest notices then came close to the limit. The tests now run one
  cluster for every two cores, which takes 284 s on two cores instead of about 210 s.

## The checks

| Check | A violation is |
|---|---|
| P1 durability | A node whose final list of all keys differs from the replay of the saved writes |
| P2 only saved | A read or a watch that shows a refused write, or bytes that no client sent |
| P3, P5 one order | Two writes at one cursor, one write at two cursors, or a skipped cursor |
| P3 conditions | A saved write whose condition was false, or a refused one whose conditions held |
| P3 real time | A write or a linearizable read that is ordered before a cursor that any client had seen when it began |
| P3 Porcupine | A key without a linearization. This ignores the order of cursors, and skips keys with over 16 concurrent operations |
| F2 counters | A counter that differs from its saved increments |
| F2 increments | A sum that is skipped or repeated, or that a retry changes |
| I15 locks and leases | A guarded write after the loss of its lock; a lease that ends before its TTL |
| P4 read state | A get, multi-get or paged list that differs from the state at its cursor |
| P4 read options | A missed minimum cursor, exact cursor or maximum staleness |
| I4 request IDs | Two attempts of one write, concurrent or not, with different outcomes |
| I7 monotonicity | A read below a cursor that the same node or client had shown |
| I8 watches | A missing, repeated or reordered event, or progress past an undelivered one |
| I9 live reads | A read that is not marked stale and lacks a write from more than 2.25 s before: 2 s, plus the write's travel time |
| I9 stale notices | A watch that has no notice 2 s after the first signal or command of a fault. Only the tests declare outages |
| I13 confirmations | A read below a cursor whose confirmation had succeeded when the read began |
| I6 recovery | After the last fault: an unresolved request ID, a refused write, or a node that does not catch up |

`go test ./internal/dev/checker` corrupts a valid history in 35 ways, and requires that each check fails at least once.
