# The independent check

## Problem

`internal/dev/checker` was written together with the nodes, so it shares their assumptions. Its run on separate machines
used 128-byte values and a few thousand keys, did not check stale notices, and left no script. `test/audit` was written
from the requirements, the manual and `api/tidemark.proto`, without reading that checker.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| How to check strict serializability of millions of writes | Each saved write reports its cursor, so the outcomes fix one journal. Every read is then a lookup | A search for a linearization, which is exponential in the concurrent operations on a hot key |
| How to identify a value | Its 64-bit hash. Values are unique, and the hash covers every byte | An ID inside the value, which needs a second check of the other bytes |
| Writes through the etcd API, which stay unknown | Each also puts a key that nothing else changes, so the final lists give its cursor | Allowing as many gaps in the order as there are unknown writes, which would excuse lost writes |
| Real time without synchronized clocks | Times are compared only within one recorder. Recorders have no added delay to any region | Recorders inside the regions: a request's 40 to 100 ms of travel hides any smaller violation |
| Stale notices without the faults' times | A response must be stale if it lacks a write seen 2.25 s before, or if no write has been saved for that long despite the load | Passing fault times to the verifier, which needs the injector's clock |

A promise that no operation exercised fails the run. For stale marks, only the responses that had to carry one are counted.

## Can it fail?

`verify_test.go` alters a valid record in 39 ways, at least one for each check. That tests the verifier, but not whether
the load and the faults provoke a bug. So nodes were also built with one rule removed, and run under `tidemark dev`.

| Rule removed | Faults | Result |
|---|---|---|
| A resent write is ordered once | Random, 60 s | Caught: 19 gaps in the order |
| A refused retry closes its request ID | Random, 60 s | Caught: 14 refused writes appeared |
| No read before the first barrier | Random, 60 s | Caught: 40 reads went back |
| Stale within 2 s (timeouts raised by 3 s) | The test's | Caught: 165 reads, 15 watches |
| A quorum is three of five, not two | Random, 60 s | **Missed.** No fault left the writer with exactly one voter of another region |
| The same | The test's, with that partition added | Caught: 192 conflicts in the order. The schedule has the partition too |
| Ship only after the first sync; stop after a failed sync | Random, 60 s | **Both missed** |
| Never refuse a shipped write; take no liveness from a stale upstream | Random, 60 s | **Both missed** |

The four misses were not investigated further. The first two show a limit of any check from outside: a client cannot tell
which sync carried its write, so a write that fails on one disk, is saved by the others and is reported as saved looks
correct. `test/mutation` has a deterministic test for each of the four.

## Findings

1. **A documented transaction was always refused.** The API says that deleting a prefix and then putting keys under it
   replaces that set. The service applied etcd's rule against duplicate keys to the native API too, and a unit test
   expected the refusal. The first run counted 16 writes refused as invalid and reported no violation, because a refusal
   is always safe. The verifier now requires that a well-formed write is never invalid. Fixed in 855bfd7, with
   `TestOperationsRunInOrderAndChangeEachKeyOnce`.
2. Two errors in the documents: read options cannot all be combined with an exact cursor, and the fault endpoint needs a
   `Content-Type`.

A wrong guess: the first rehearsal ended with 3,200 unresolved writes, which looked like a failed cold start. The script
had restarted killed nodes before their last thread had released the port, and three voters had exited.

## Runs

[Testing](../docs/testing.md) has the latest results.

| Commit | Where | Saved writes | Reads | Watch events | Violations |
|---|---|--:|--:|--:|--:|
| f820619 | 14 machines, 17 nodes, 20,000 writes/s for 340 s. No leaves, slow link or slow disk yet | 6,068,265 | 3,127,881 | 29,470,162 | 0 |
| c0c111b | 14 machines, 23 nodes, the same load | 6,061,181 | 3,108,803 | 32,313,670 | 0 |
| 8389193 | The same, after the last change to the snapshot server | 6,067,941 | 3,120,280 | 32,208,530 | 0 |

The nodes' logs showed two flaws in the second run. Its slow disk and one failed sync hit a follower, so the schedule now
moves the writer first. One join began 28 s late, because the script again restarted a replica whose port was still
bound. The records of a run take 1.3 GB, and verifying them takes 140 to 170 s.

Nine more runs used `tidemark dev` with random faults, on the commits that added compression and reworked the read and
write paths: 1.6 million saved writes and no violation. One ran a race build, and four also corrupted files and restored
old disks. Their script is not committed.

## Not covered

- HTTP, the CLI, the embedded replica and TLS. The check uses the Go client, the unary gRPC calls and the etcd client.
- Real-time order between two recorders. Each one samples all nodes.
- A 30 GB data set, and 50 joiners at once. The runs end with about 1.1 million keys, and six replicas join at a time.
- Torn sectors: a power loss on these machines drops whole 4 KiB blocks. Failed syncs come from `--fault-control`.

## The run for release 0.1.0

This is its run of commit 8389193 on fourteen 8-core VMs: five voters, three replicas in each of six
regions with the default topology's delays, and three clients.

For 340 s the clients offered 20,000 writes/s of about 1 KiB, half JSON and half random bytes, on a Zipf distribution over
2M keys. They also sent 900 conditional increments/s on 10 keys and 9,000 reads/s, and kept 210 watches open.

| Operations | Count |
|---|--:|
| Writes saved; refused; left unknown by the etcd API | 6,067,941; 607,057; 16,610 |
| Reads answered; failed | 3,120,280; 205,866 |
| Watch events | 32,208,530 |

Every check applies to the whole run, and so to all faults of the [schedule](../test/audit/schedule.txt). They were the
machines' own, except for the failed syncs, which came from `--fault-control`.

| Fault | Injected |
|---|---|
| Power loss | 4: on the writer, on its region, and twice on every server, once during joins and once just after a failed sync |
| Failed sync | 4: three times on the writer, and once on three voters and a replica together |
| Partition | 6: the writer's region both ways and each way alone, three sides, a remote region, the writer with one other voter |
| Pause | 1: the writer and a region's replicas, for 4 s |
| Clock step of 5 s | 7, in both directions |
| Replaced disk | 4: a voter and a replica with disks 190 s old, and a voter and a replica with empty ones |
| Join of an empty replica | 18, six at a time |
| Kill and restart; graceful restart | 2; 2 |
| Slow link; slow disk on the writer; 1% packet loss everywhere | 1; 1; 1 |

| Promise | What is checked | Checked | Violations |
|---|---|--:|--:|
| P1, F3 | Each node ends with exactly the saved writes | 23 nodes, 25,090,332 records | 0 |
| P2 | A value in a read or a watch belongs to a saved write | 61,624,473 values | 0 |
| P2, F1 | A refused write appears nowhere | 607,057 writes | 0 |
| P3, P5 | One write at each cursor, without a gap | 6,070,837 writes | 0 |
| P3 | A write is saved only if its conditions hold, and fails them only if they do not | 396,530 writes | 0 |
| P3, F2 | No increment is lost | 26,566 saved increments | 0 |
| P3 | Writes and linearizable reads respect real time | 6,761,703 calls | 0 |
| P4 | A get, multi-get or list shows the state at its cursor | 3,120,280 reads | 0 |
| P4 | Minimum cursor, exact cursor and maximum staleness hold | 1,046,631 reads | 0 |
| P5 | A well-formed write is never refused as invalid | 607,057 refusals | 0 |
| I4 | A repeated request ID gets one definite outcome | 268,762 writes | 0 |
| I7 | The cursor of a node or a Go client never decreases | 2,779,089 reads | 0 |
| I8 | A watch delivers each change once, in order | 6,421,955 updates | 0 |
| I9 | A read is marked stale within 2 s, plus 250 ms for a write's travel | 32,747 reads that needed the mark | 0 |
| I9 | A watcher is told within the same time | 1,038 updates that needed it | 0 |
