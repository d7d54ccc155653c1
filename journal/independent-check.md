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

## Mirrors, agents and OPA, in format version 4

An independent model tester, which wrote none of the product, listed the manual's promises and wrote [`experiments/enforcement`](../experiments/enforcement) to check them.
Of the project it imports only `api` and `client`. It runs real processes with TLS: five or six voters, three or six replicas, seven mirrors, two agents with files and a
reload command, one agent with two OPAs, and a continuous backup. Over half of the writes edit a record of 15 KiB.

```sh
export TIDEMARK_BINARY=$PWD/bin/tidemark   # opa and curl must be on PATH
go run ./experiments/enforcement --seed 42 --output run-42 --writers 50 --latency-percent 10 --overlap 3 --retained-changes 3000
go run ./experiments/enforcement --seed 51 --output run-51 --upgrade-from OLD_PROGRAM --voters 5 --max-staleness 3s
go run ./experiments/enforcement --check run-51/record.gob --falsify
```

Each write is repeated under its request ID until it has an outcome, so the outcomes fix one journal. Every observer reads whole prefixes, at random times and at once after each confirmation.
Files report no cursor, so the checker finds the cursors whose state equals them. All times are from one process.

| Promise | Rule |
|---|---|
| P1 to P3, P5 | One write at each cursor, in real-time order, with its conditions. Only the end of a TTL takes another cursor |
| P2, P4 | Each node, mirror, local read, tree of files, reloaded consumer and OPA shows the saved state of one cursor, and never goes back. `min_cursor`, `at_cursor` and `linearizable` hold |
| I13, I18, I19 | After a confirmation, none of them shows an earlier state of the written keys |
| I18 | A leased mirror has each write that is 5 s old, and answers nothing after a confirmed withdrawal |
| I9, staleness bounds | A read without the stale mark has each write that is 2.25 s old. No read exceeds `max-staleness` |
| I15 | No read shows a key after its TTL, none lacks it over 1 s earlier, and no consumer gets it back |
| I8, history | Watches from past cursors and the history have each change once. A plan of a revert gives the earlier state |
| Backups | A restored file, and a continuous backup at two cursors, have the records and versions of that cursor. The continuous one also has the history |
| Recovery | No process exits by itself, and after each round of faults the whole fleet confirms within 90 s |

The faults are kills, stops, pauses and power losses of one node or of all voters; empty, old, corrupt, full and slow disks; failed syncs; partitions, also one-way; packet loss; 5 s of clock skew;
`set-voters` with one or two replacements; killed and paused agents, OPAs and backups; slow and failing reloads; and mirrors whose connections are held or reset.
An upgrade starts on cfa861c with three or five voters, kills the writer around `admin upgrade`, and then grows to six.

### Can it fail?

It detects all 18 alterations of `--falsify`. A build in which confirmations wait for no mirror, no reload and no OPA broke the rule of confirmations
199, 522, 1,144 and 25 times in 30 s of faults, for mirrors, files, reloaded consumers and OPA.

### Runs

Each had 45 or 60 s of faults, on four cores and tmpfs, mostly beside a second run.

| Commit | Seeds | Faults | Saved writes | Of 15 KiB | Confirmed | Reads | Changes of the voters | Upgrades | Violations |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 614f919 | 10 to 19 | 307 | 114,551 | 62,778 | 3,718 | 156,975 | 15 | 2 | 0 |
| 92f4f9c | 20 to 24, 27 | 198 | 80,164 | 43,845 | 2,671 | 108,011 | 9 | 1 | 0 |
| 7160573 | 30 to 34, 36 to 38 | 273 | 136,645 | 74,999 | 4,922 | 177,074 | 10 | 2 | 0 |
| 0f323f6 | 41, 42 | 75 | 45,151 | 24,737 | 1,805 | 47,065 | 3 | 1 | 0 |
| 452575c | 43 to 47, 51 | 171 | 102,491 | 56,329 | 3,749 | 127,542 | 11 | 2 | 0 |
| 3bbda08 | 54, 61 | 44 | 35,384 | 19,271 | 1,472 | 40,112 | 4 | 1 | 0 |

The continuous backup is checked from 92f4f9c on, and the return of an expired key from 7160573 on.
One rule was corrected. A first run, on 8b812ca, reported five writes that stayed `unknown` during its upgrade. The manual says that the repeat of a refused write does so in format version 3.
The checker now accepts that answer before `admin upgrade`, and requires that such a write appears nowhere. The runs above had ten.

### Findings

The random faults found nothing. All three bugs came from reading the agent's code behind one promise, and all are fixed:
[K780](bugs/K780-bound-hides-the-end-of-a-ttl.md), [K781](bugs/K781-new-agent-delivers-beyond-a-bound.md) and [K782](bugs/K782-agent-restores-an-expired-key.md).

### The earlier testers' scripts

The [140 cases](reproductions.md) up to K367 ran on 8b812ca, four at a time on four cores, and 128 passed.

| Cases | Result |
|---|---|
| K20, K50, K51, K64, K65, K66, K79, K146 | They cannot finish their setup, as before |
| K72, K148 | They pass with the same adaptations as before |
| K47 | Its setup failed, because it copied a directory while a temporary file was renamed. It passed on one repeat |
| K136 with `--outbound` | **It failed:** one of eight notices took 2.014 s, where the bound is 2 s. The cores were oversubscribed. On one repeat, beside one other case, the slowest took 1.927 s |

The history checker ran seeds 7801 to 7812 on 8b812ca, with 959 faults, 207,053 saved writes, 389,989 reads and 5,571,751 watch events.
It ran seeds 7821 to 7823 on 452575c, with five replicas, short retention and five faults at a time. Three of the 15 reported one violation each:

| Seed | Report | Reading of the record |
|---|---|---|
| 7802 | An event before a watch's first header | The checker. It takes the first header of a watch from cursor 0 as the start, but the Go client's first update can have events |
| 7804 | An etcd delete counted no key | The checker. Two deletes of one key reported the same cursor, and it gave the change to the one that came second and correctly counted none |
| 7821 | A replica saved no write for 5 s | A delay, and no wrong answer. A sync failed during its join, its parent trimmed the 3,000 retained changes meanwhile, and it copied the index again |

### Not covered

- Voters that are restored with their memory, `force-quorum`, `replace-voter`, embedded replicas, S3, schemas and Kubernetes.
- The etcd and HTTP APIs with TLS or with edits. The history checker covers them without either.
- Scale: a run saves a few hundred writes a second on 40 keys, so no flow control, compaction of large segments or congested relay tree is exercised.
- Real disks and separate machines. Each case that depends on timing ran once, and not five times.
