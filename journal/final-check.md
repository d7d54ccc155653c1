# The final check of every promise

An independent model tester, which wrote none of the product, updated the list of promises from the README and the manual.
It then recorded what clients, mirrors and enforcement points sent and received while nodes failed under load, and checked each record against that list.

**No record shows a lost write or a wrong answer.** Of the 166 promises, the records cover 43, cover 61 in part, and [do not cover 62](#promises-that-no-record-covers).
They do not contain the triggers of the README's [known issues](../README.md#known-issues), so they do not show that those are absent.

## The four records

Each runs the unchanged program as separate processes, with TLS and format version 5, and by default with six voters, three replicas and round trips of 80 to 200 ms.
In the last three, a change of the voters can leave five. All times come from the one recording process.

| Record | Clients | Checker |
|---|---|---|
| load | Go, unary gRPC, HTTP and etcd clients, four mirrors, and in some runs an embedded replica and backups. Three quarters of the writes edit 15 KiB | Replays the requests in the order of their reported cursors, and compares every reply, read, watch, history and restored state with that model |
| consumers | Go clients, seven mirrors, two agents with files, one agent with two OPAs, and backups | [The earlier rules](independent-check.md#mirrors-agents-and-opa-in-format-version-4), and new ones for C2 and A9 |
| revocations | Six agents, ten OPAs of versions 1.22 and 1.14, and Traefik | No consumer allows a rule after its confirmed deletion. The faults of nodes are new |
| access | Native, HTTP and etcd clients with several certificates, and the CLI | New. It compares every attempt, read and command with the final history |

The last three are modes of [`experiments/enforcement`](../experiments/enforcement):

```sh
export TIDEMARK_BINARY=$PWD/bin/tidemark   # opa, opa-1.14, traefik and curl must be on PATH
go run ./experiments/enforcement --seed 140027 --output consumers --writers 25 --overlap 3 --opa-validity 3s --max-staleness 3s
go run ./experiments/enforcement --seed 140028 --output revocations --revocations deploy --node-faults --overlap 2 --duration 70s
go run ./experiments/enforcement --seed 140016 --output access --access --failed-syncs 6 --overlap 3 --replicas 5 --duration 70s
go run ./experiments/enforcement --check access/record.gob --falsify
```

The program of the first is not in the repository. An earlier tester wrote it for 0.4.0. This one read it, and added the cursor of every backup and assertions on the restored cluster.

The faults are kills, stops, pauses and power losses; empty, old, corrupt, full and slow disks; failed syncs; partitions, also one-way; packet loss; 5 s of clock skew; handovers; and changes of the voters.

### What the access record adds

| Gap in the earlier records | Method |
|---|---|
| A client cannot tell which write's sync failed | While replicas join, it arms the fault on an idle writer and sends one put. A burst follows, with repeats of that put on every node, and in half of the cases a restart of the writer |
| A change of permissions has no cursor | An administrator writes a marker after each withdrawal, revocation or stricter schema, and another before it is undone. No forbidden put may lie between them, and no read of that client at or after the first |
| Repeats of refused writes | A third of the requests repeat an earlier request ID on another node, often after the grant has returned |
| Locks | A holder never renews its lease, and keeps sending guarded puts |
| Commands | Two users run `apply`, `revert`, `import --atomic` and `export` on one prefix at once |

## Can the checkers fail?

| Checker | Evidence |
|---|---|
| load | It detects all 26 alterations of a record. The assertions on the restored cluster (B7, B9, B10, T5) have no such test |
| consumers | It detects all 20 alterations |
| revocations | It has no alterations. The same query finds the rule after over 99% of the confirmed puts |
| access | It detects all 24 alterations, and the build below |

One build sent batches before their first sync, and its writer checked neither the grants of a transaction nor the version of its schemas.
With seed 140026, the access checker reported 3 of 3 puts whose sync had failed as applied. It reported puts during 6 of 20 withdrawals from a client, 2 of 11 from a replica, 2 of 8 revocations and 2 of 12 schemas.

## Runs

Two runs at a time shared five cores of a busy machine. A drawn fault also counts if its node was already down. No run in these tables violated a rule, apart from one [timing rule](#observations).

After the last change to the Go code, seeds 150001 to 150007 repeated all four records on 966ca531. None had a violation, and the checkers detected their 70 alterations.

### load

| Commit | Seed | Focus | Faults | Saved writes | Refused writes | Reads | Watch events | Confirmations | Changes of the voters | Restores |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 10bfdb4 | 140002 | All faults, backups, an embedded replica | 34 | 52,681 | 53,629 | 16,671 | 163,084 | 37 | 1 | 2 |
| 10bfdb4 | 140006 | Failed syncs and disk faults during joins; short retention | 46 | 48,384 | 24,409 | 17,712 | 163,638 | 22 | 0 | 0 |
| 10bfdb4 | 140007 | `set-voters`, `replace-voter`, `force-quorum` | 37 | 63,521 | 39,520 | 32,088 | 178,723 | 37 | 1 | 0 |
| 10bfdb4 | 140008 | Backups under partitions | 43 | 89,728 | 13,122 | 37,570 | 178,796 | 76 | 0 | 3 |
| 10bfdb4 | 140009 | Elections | 59 | 61,820 | 51,027 | 16,461 | 111,298 | 33 | 0 | 0 |
| 10bfdb4 | 140010 | Full, slow and corrupt disks | 53 | 84,386 | 6,005 | 29,444 | 222,389 | 100 | 0 | 0 |
| 10bfdb4 | 140011 | The whole history through power losses and lost disks | 41 | 45,217 | 24,423 | 11,265 | 89,371 | 23 | 0 | 0 |
| 10bfdb4 | 140012 | Upgrade from 0.4.0, then all faults with `max-staleness` | 26 | 175,288 | 52,157 | 68,401 | 353,458 | 306 | 1 | 0 |
| 10bfdb4 | 140021 | Backups under partitions, and the restored cluster | 28 | 43,501 | 14,430 | 23,387 | 79,126 | 56 | 0 | 3 |
| 10bfdb4 | 140022 | The whole history through changes of the voters | 47 | 58,237 | 20,194 | 37,157 | 208,248 | 60 | 2 | 0 |
| 10bfdb4 | 140023 | Upgrade from 0.4.0, then joins and corruption | 41 | 138,848 | 3,327 | 86,358 | 308,923 | 281 | 0 | 0 |
| d0b132e | 140024 | Values of up to 1 MiB | 27 | 12,667 | 7,782 | 18,839 | 46,535 | 42 | 1 | 0 |
| d0b132e | 140025 | Lost regions | 11 | 64,583 | 6,836 | 35,330 | 161,780 | 37 | 0 | 0 |
| d0b132e | 140030 | Small writes, up to 8,000 saved a second | 23 | 311,127 | 80,869 | 16,505 | 130,120 | 27 | 0 | 0 |
| d0b132e | 140031 | A real file system, `max-staleness`, `disable_compression` | 25 | 63,128 | 60,444 | 19,821 | 106,837 | 71 | 1 | 0 |
| d0b132e | 140032 | Lost regions, at 300 writes/s | 12 | 26,490 | 2,321 | 53,928 | 121,114 | 49 | 0 | 0 |
| d0b132e | 140033 | `force-quorum` and power losses | 40 | 13,639 | 18,241 | 15,409 | 40,510 | 19 | 0 | 0 |
| ceb53a7 | 140041 | All faults, backups, an embedded replica | 29 | 68,267 | 10,033 | 22,922 | 170,544 | 57 | 1 | 2 |
| ceb53a7 | 140042 | Runbooks | 32 | 48,784 | 8,169 | 29,610 | 112,336 | 48 | 1 | 0 |
| ceb53a7 | 140043 | Failed syncs during joins | 25 | 36,147 | 2,211 | 20,565 | 114,209 | 48 | 0 | 0 |
| 2fca228 | 140051 | All faults, backups, an embedded replica | 39 | 60,205 | 28,486 | 27,449 | 169,785 | 42 | 1 | 2 |
| 2fca228 | 140052 | Runbooks | 35 | 39,629 | 12,054 | 22,519 | 100,818 | 19 | 0 | 0 |
| 2fca228 | 140053 | Failed syncs during joins | 36 | 31,193 | 5,976 | 20,205 | 69,167 | 22 | 0 | 0 |
| a005641 | 140058 | Backups under partitions and changes of the voters | 40 | 37,783 | 25,177 | 16,285 | 131,136 | 53 | 1 | 3 |
| Sum | | | 829 | 1,675,253 | 570,842 | 695,901 | 3,531,945 | 1,565 | 11 | 15 |

| Commit | Seed | Scenario | Result |
|---|---|---|---|
| 10bfdb4 | 140013 | Five handovers and graceful restarts of the writer, at 1,500 writes/s | 53,929 writes saved within 400 ms, and none refused |
| 10bfdb4 | 140014 | TTLs through a failover, as in K842 | Keys vanished at most 43 ms early, with round trips of up to 50 ms, and none returned |
| d0b132e | 140034 | A replica on 30 Mbit/s after a partition of 30 s, as in K867; three voters | Its lag fell from 32 s to 6 s within 45 s, and no write failed |

### consumers

| Commit | Seed | Focus | Faults | Saved writes | Reads | Confirmed | Failed confirmations | Changes of the voters |
|---|---|---|--:|--:|--:|--:|--:|--:|
| 10bfdb4 | 140003 | `max-staleness` | 42 | 7,930 | 20,404 | 325 | 30 | 3 |
| 10bfdb4 | 140019 | Short retention | 28 | 9,550 | 17,684 | 371 | 117 | 1 |
| 10bfdb4 | 140020 | Upgrade of five voters from 0.4.0, with crashes | 31 | 10,196 | 33,221 | 990 | 192 | 3 |
| 10bfdb4 | 140027 | Bundles that are valid for 3 s | 45 | 6,413 | 20,356 | 398 | 25 | 2 |
| ceb53a7 | 140046 | Bundles that are valid for 3 s | 37 | 5,983 | 18,152 | 365 | 61 | 1 |
| 2fca228 | 140056 | Bundles that are valid for 3 s | 33 | 6,282 | 16,609 | 281 | 90 | 1 |
| a005641 | 140060 | Bundles that are valid for 3 s | 44 | 4,750 | 14,496 | 276 | 9 | 1 |
| Sum | | | 260 | 51,104 | 140,922 | 3,006 | 524 | 12 |

### revocations

| Commit | Seed | Focus | Faults of nodes | Faults of agents and consumers | Confirmed revocations | Of those in Traefik | Answers after them |
|---|---|---|--:|--:|--:|--:|--:|
| 10bfdb4 | 140004 | Without `--node-faults` | 0 | 109 | 685 | 51 | 19,550 |
| 10bfdb4 | 140017 | All faults | 21 | 51 | 385 | 36 | 17,332 |
| d0b132e | 140028 | All faults | 29 | 65 | 338 | 29 | 13,945 |
| ceb53a7 | 140047 | All faults | 5 | 25 | 271 | 27 | 6,133 |
| 2fca228 | 140057 | All faults | 12 | 22 | 249 | 33 | 10,811 |
| a005641 | 140061 | All faults | 10 | 38 | 435 | 59 | 12,931 |
| Sum | | | 77 | 310 | 2,363 | 235 | 80,702 |

### access

| Commit | Seed | Focus | Faults | Identified failed syncs | Denials | Attempts | Saved puts | Refusals that were repeated | Saved under a lock | Commands | Reads and events |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 10bfdb4 | 140018 | Partitions and pauses; before the commands were added | 78 | 0 | 102 | 24,265 | 5,102 | 354 | 1,482 | 0 | 40,262 |
| d0b132e | 140016 | All faults, five replicas | 61 | 6 | 71 | 24,304 | 3,778 | 392 | 1,206 | 99 | 44,452 |
| d0b132e | 140029 | Four faults at a time | 74 | 3 | 77 | 19,944 | 4,830 | 428 | 1,173 | 120 | 37,967 |
| ceb53a7 | 140045 | All faults | 53 | 4 | 42 | 14,796 | 2,370 | 226 | 767 | 63 | 23,953 |
| 2fca228 | 140055 | All faults | 36 | 4 | 49 | 14,259 | 2,406 | 209 | 691 | 69 | 25,144 |
| a005641 | 140059 | All faults, six replicas | 62 | 10 | 66 | 24,356 | 3,071 | 372 | 925 | 89 | 49,068 |
| Sum | | | 364 | 27 | 407 | 121,924 | 21,557 | 1,981 | 6,244 | 440 | 220,846 |

### Runs that failed because of the check

| Seed | Report | Cause and correction |
|---|---|---|
| 140001 | The alterations could not finish | A control of 15 s had no suitable plan of a revert. Seed 140005 recorded for 40 s |
| 140015 | One watcher was not told of a failed sync | It had been stale since 230 ms earlier, when its parent was erased, and the rule accepted only a change to stale. The rule now requires a stale period that overlaps the 2 s |
| 140016 | A withdrawal was never saved | An attempt with exit status 4 was saved, so each repeat was refused for lack of that grant. That refusal now counts as saved |
| 140016 | The values of nine refused runs of `apply` appeared | The next input still had those values. It now drops them. The table has the third run of this seed |

### Observations

- In seed 140006, a watch that replayed the archive on a replica was silent for 2.4 s, once in 3,622 intervals, where R8 says 500 ms. It was marked stale, and missed no event. The cause was not found.
- After the loss of a region, the longest pause of saved writes was 1.3 s at 300 writes/s (140032), and 3.9 s at 1,000 writes/s (140025). V3 says about 2 s. The cores were oversubscribed, and no other cause was looked for.
- No read of the load record lacked a key more than 400 ms before the end of its TTL. T2 allows about two round trips.
- After exit status 4, `admin permissions withdraw` says that `admin voters` shows whether it took effect. That command is `admin permissions show`.

## Promises that no record covers

Tests and other checks cover many of these, but no record of clients under faults does.

| Kind | Promises |
|---|---|
| Scale and overload | BR1, O1 to O5, and the sizes in F1 to F3 and BR2 |
| Faults that were not injected | V11 (a machine restored with its memory), V13, V16, V20, S15 (forgery), B6, B12, A12, A13 |
| Times and choices that no rule measures | V12, C3, C5, C7, M5 |
| Restores beside running readers, and a second follower | M6, B4, B8 |
| Refusals of settings, commands and input | V1, V2, V10, C10, A2, A5, H8, H9, H11, H12, U3, U4, X2, X3 |
| Certificates, managers and the audit trail | C11, S1, S5, S7 to S11, S13, S14, S16 |
| Other features | M8, H5, U2, E4, E5, X7, X8, O6 to O8, D1 to D4 |

All processes ran on one machine, and a power loss did not change its boot ID. Failed syncs, partitions and skew came from `--fault-control`. No backup went to S3.

## The promises

The list is model-labelled. It states what the documents promise, and omits speed figures. Since the list for 0.4.0, 25 promises have changed and 9 are new; the IDs are the same.
Promises whose only source is `api/tidemark.proto`, a doc comment or `deploy/` were carried over. A remark after the records' names says which part they cover.

### The brief

| ID | Promise | Record |
|---|---|---|
| F1 | When a sync fails mid-burst while 50 replicas bootstrap, none reads the unconfirmed bytes, and existing subscribers are told that the state is stale. | access, load. With 2 to 5 replicas that join, not 50 |
| F2 | When 5,000 clients race conditional updates on hot keys under clock skew, no update is lost and no older change wins. | load. With about 50 clients, not 5,000 |
| F3 | When a 30 GB snapshot takes minutes while the journal grows by millions of entries, the cut, the resume point and trimming line up exactly. | load. With under 100 MB, not 30 GB |
| P1 | A write is acknowledged only once durable on a majority of copies in at least two regions, and survives any minority crash or the loss of one region. | load, consumers, access |
| P2 | No replica, new or old, ever shows an unsaved write, and a write that failed storage appears nowhere, ever. | load, consumers, access |
| P3 | Every region sees a prefix of one order, each key's versions strictly increase, a stale conditional write is refused, and no order depends on clocks. | load, consumers |
| P4 | Each read reports its cursor, and a read for at least cursor N waits or is refused. | load, consumers, access |
| P5 | Writes may be refused during a failover or storage failure, and a writer of an old epoch never gets a write accepted. | load, consumers |
| BR1 | The store holds 2 million records in a 30 GB journal, for 40,000 services in six regions, at 20,000 writes/s and a million local reads/s. | None |
| BR2 | About 400 fresh replicas join each hour, each from a snapshot cut at the watermark, then the tail. | load, access. Only that joins are correct, not their rate |

### Writes

| ID | Promise | Record |
|---|---|---|
| W1 | Every write is `saved`, `refused` or `unknown`, and a refused one never appears on any node. | load, consumers, access |
| W2 | A write whose sync failed on the writer never exists after any restart; it is refused when the next epoch begins, or `unknown` after 15 s. | access |
| W3 | Writes and linearizable reads are strictly serializable, across keys and APIs. | load, consumers |
| W4 | An empty store is at cursor 1, each transaction that changes data adds 1, and a version is the cursor of the key's last change (0: absent). | load, access |
| W5 | A transaction applies its operations in order at one cursor if all conditions hold, and otherwise none; prefix deletes and pushes are atomic. | load |
| W6 | Concurrent increments never conflict, and each returns its sum or is refused as `not_integer` or `overflow`. | load. Without the two refusals |
| W7 (changed) | A request ID, which belongs to a certificate name, is applied at most once, on any node; a repeat returns the first outcome, and a different write under it is refused. | load, access |
| W8 | A client's own ID lasts 24 hours within a quota; one with `retry_after_cursor` lasts 2,097,152 such writes, and is then `unknown` and not applied. | load. Only that no ID expires early |
| W9 (changed) | `refused` is final for a request ID. A node that cannot close the ID reports `unknown`, and a repeat of a refused write is never applied. | load, access |
| W10 | A resend with `first_attempt_epoch`, after the writer may have failed, returns the first outcome or is refused. | access, load |
| W11 | A write waits 3 s for a writer (then refused) and 15 s for its result (then `unknown`). | load. Only the limit of 15 s, as a timing rule |
| W12 | A request beyond a limit (key 4 KiB, value 1 MiB, transaction 1,000 operations or 4 MiB, push 10,000 or 5.5 MiB, 250,000 covered keys) is refused and changes nothing. | access. Only the size of a key |

### Reads and watches

| ID | Promise | Record |
|---|---|---|
| R1 | Each get, multi-get and paged list shows one cursor, and only keys with a TTL can differ between two reads at it. | load |
| R2 | A node's cursor never decreases, even through restarts and replaced disks, and a client reads its own write on the node that took it. | load, consumers |
| R3 | A read with maximum staleness D shows every write saved more than D before it began. | load |
| R4 | `at_cursor` shows exactly that state or fails as trimmed, and a call with another `cluster_id` is refused. | load, consumers |
| R5 | Within 2 s of losing the writer, the quorum or its parent, a node tells its watchers and marks its reads stale. | load, consumers, access |
| R6 | A started node answers only `GetStatus` until it has reached the writer. | load. Only as a cursor that never decreases |
| R7 | A watch delivers each change once, in order and without a gap, or fails as trimmed. | load, consumers |
| R8 | A watch responds at least every 500 ms, and every change up to its never-decreasing `header.cursor` has been delivered. | load. The interval only as a timing rule of 2 s |
| R9 | A native, HTTP or embedded watch can start at any archived cursor, and is stale until it catches up. | load. Not HTTP |
| R10 | The Go client leaves a failed, silent or stale node after 2 s, never reads an earlier cursor, and resumes watches without a gap or repeat. | load. Not the time to leave a node |
| R11 | Every failed Go write matches exactly one of `ErrRefused` and `ErrUnknown`, and each asynchronous callback runs exactly once. | load |
| R12 | An embedded watch is stale and delivers nothing while fenced, then resumes; reads fail after `Close`. | load. Only the events of an embedded watch |

### Voters, replicas and storage

| ID | Promise | Record |
|---|---|---|
| V1 | An unknown or invalid setting stops a node, naming it, before anything is written. | None |
| V2 | A cluster has three to six voters, no region holds half, and `init` refuses an odd count without `--rollback-tolerance 0`. | None |
| V3 | After a region is lost, writes resume within about 2 s, with every saved write. | load. The time is measured, without a rule |
| V4 (changed) | A graceful restart of a voter, or `admin handover`, refuses no write of a client that retries on another endpoint, and a restarted process needs no admission. | load |
| V5 | A voter with an old, empty, damaged or failed disk catches up by itself before it counts or answers. | load, consumers, access |
| V6 | Without a majority of unrebooted voters, writes resume only when all voters run or after `force-quorum`, and `status` says what is missing. | load. Only that writes resume, and none is lost |
| V7 | `force-quorum` refuses unless the running voters hold every saved write, and the absent ones rejoin later. | load. Not the refusal |
| V8 | A replaced or removed voter exits with status 7, and old machines cannot form a second cluster. | load, consumers. Only the exit |
| V9 | Writes continue during a change of voters, which survives a failover and can be abandoned while prepared. | load, consumers, access. No change is abandoned |
| V10 (changed) | A change is refused if the new voters would not survive a region's loss, if too few run, or if an even count becomes odd without `--rollback-tolerance 0`. | None |
| V11 | With four or six voters, reverting one with its memory loses no saved write and forks no journal. | None |
| V12 | The writer hands over when its disk or CPU is slow, or a voter of the preferred region has caught up. | None |
| V13 | A diverged node exits; one with an unknown format or another voter's log refuses to start. | None |
| V14 | A snapshot plus the later batches equals the full journal, and every node checks that. | load, consumers |
| V15 (changed) | A joining replica refuses reads until it has the index, then fetches missing values on demand and takes edits as deltas; its copy continues after a restart. | load, consumers, access |
| V16 | A replica with data or `--cluster` joins no other cluster. | None |
| V17 | The relay tree repairs itself, and below 15 MB/s one failed or slow non-writer delays no healthy replica. | load. Only the repair |
| V18 (changed) | Every read checks the value's hash, a corrupt value is refetched and must match its SHA-256 hash, and a store whose write failed keeps serving and retries. | load, consumers |
| V19 | Clients always get whole values; a node lacking a delta's base asks for the whole value, and no write is refused or lost. | load, consumers |
| V20 | With UDP blocked, or throttled below 3 MB/s, a connection moves to TCP with a warning, and returns by itself. | None |
| V21 (new) | A node whose disk was full resumes by itself within seconds once it has space. | load |
| V22 (new) | A replica that returns from an outage replays deltas or copies only what changed, and its watches miss no replayed change. | load. Not the bytes copied |

### Confirmations

| ID | Promise | Record |
|---|---|---|
| C1 | After a confirmation succeeds, no node or leased mirror answers from before the write, and every agent's consumers enforce it. | load, consumers, revocations |
| C2 | A failed confirmation leaves the write saved, names those in doubt, and gives exit status 6, `ErrUnconfirmed`, HTTP 202 or etcd's `Unavailable`. | consumers. Only through the Go client |
| C3 | Every confirmation fails while a node is expired (10 s of silence), unless expired nodes are accepted; none expires without a quorum. | None |
| C4 | A wait by itself covers every write, permission change and revocation saved before it began. | load, access |
| C5 | Mirrors delay a confirmation by at most 5.15 s, and a crashed mirror delays only its own keys. | None |
| C6 | A confirmation names every agent of the changed keys that has not activated them, and waits for no other. | consumers, revocations. Not that it waits for no other |
| C7 | An agent is never fenced, and a rejecting or expired one fails the confirmation at once. | None |
| C8 | A node beyond a `max-staleness` bound refuses reads and ends watches of those keys; under a bound for all keys it refuses every call and fails `/readyz`. | load, consumers. Only the reads |
| C9 (changed) | A node joins the roster before its first read, leaves when it stops if it reaches a quorum, and registers again when it returns. A copy of its directory gets its own entry. | load, consumers. Only that no confirmation omits a node |
| C10 | `fleet remove` refuses a member that still answers, accepts unknown names, and never weakens a bound. | None |
| C11 | With TLS, only the certificate name that registered a node can report for it. | None |

### Mirrors and agents

| ID | Promise | Record |
|---|---|---|
| M1 | Each mirror read shows the saved state at one cursor, and cursors never decrease. | load, consumers |
| M2 | A mirror is marked stale within 2 s of an outage and, without `AllowStale`, refuses reads once it may be 5 s behind; a failover is shorter. | load, consumers |
| M3 | Bounds and TTLs apply as on a node, an error never means absence, and reads resume when the cause ends. | load, consumers |
| M4 | Losing one prefix's grant fails the reads of all prefixes, also with `AllowStale`. | consumers. Not with `AllowStale` |
| M5 | A mirror leaves a dead, stopping or stale node, and copies only what changed. | None |
| M6 | After a restore, a mirror switches in one step, or fails with `ErrClusterChanged` if `ClusterID` is set. | None |
| M7 (changed) | A mirror's `Watch` yields every record, then net changes, every stale period and a refusal for an unknown TTL; `Close` surrenders the lease. | load. Only the records and the changes |
| M8 | `Subscribe` never commits before the given position, repairs a differing digest, and ends after 10 s without a heartbeat. | None |
| A1 | A cut-off agent's reads are stale within 2 s and `UNAVAILABLE` after 5 s; it refuses writes and keys outside its prefixes. | consumers. Only the reads' age and mark |
| A2 | An agent's read listeners need `--insecure` beyond loopback, and its Unix socket admits only its user and group. | None |
| A3 | `current` switches between complete trees, stays unchanged during the reload command, and a change is acknowledged only after that command succeeds. | consumers |
| A4 | A failed or timed-out reload fails confirmations with its output, and is repeated each second. | consumers. Only that a failed reload confirms nothing |
| A5 (changed) | An invalid key leaves the bundle and the files unchanged, but for those of ended temporary keys, and fails confirmations. | None |
| A6 (changed) | A running agent removes a file when its key's TTL ends, also before it has reached the cluster. | consumers. Only that no expired key returns |
| A7 (changed) | On SIGTERM an agent deregisters only with `--deregister-on-stop`, or if it has no `--output-dir` and has never served an OPA. | revocations. Only that a stopped agent confirms nothing wrongly |
| A8 (changed) | A confirmation means that OPA has activated the change; the agent waits for as many OPAs as it has had at once, across restarts, until a missing one's bundle has expired or `--opa-count` others run. | consumers, revocations |
| A9 | `data.tidemark.valid` turns false 30 s (or the shorter bound) after the agent is cut off, holds a suspended TTL, or has its bundle rejected. | consumers. Only for a cut-off or stopped agent |
| A10 | An OPA never receives an older bundle than it has, also with `persist: true`. | consumers, revocations |
| A11 (changed) | With `reload-traefik`, a confirmation fails if Traefik is paused, has ended, gets a syntax error, skips a definition or disables a router. | revocations. Only a paused or ended Traefik |
| A12 (new) | An agent undoes other programs' changes of its files, and writes them again if its directory is replaced. | None |
| A13 (new) | A restarted agent replaces its entry only with the same name, certificate name and identity, so a clone cannot confirm for the original. | None |

### TTLs and leases

| ID | Promise | Record |
|---|---|---|
| T1 | After a TTL, no read on any node at any cursor shows the key and no condition uses it, through failovers, restarts and partitions. | load, consumers |
| T2 | A key vanishes at most about a round trip early (another after a failover), and watchers see its delete. | load, consumers. With a tolerance of 2.5 s and 1 s; the lead is measured |
| T3 | A plain put makes a key permanent; a conditional put, `--keep-ttl` and an increment keep its deadline. | load |
| T4 (changed) | A read of a key whose expiry is uncertain, as just after a start or a failover, fails with `ABORTED` or HTTP 409. | load. Only that no read is wrong instead |
| T5 | After all voters reboot or a restore, calls that depend on a TTL are refused until `resume-ttls`, and all others work. | load. Only after a restore |
| T6 | A lease never ends early, keeps its remaining time through failovers, and once renewed gains at most 30 s. | load. Only that none ends early |
| T7 | A write guarded by a lock's key is never saved after the lock was lost. | access |
| T8 | Only a lease's owner and administrators can attach to, list, renew or revoke it. | access. Only attaching a key |

### History, pipeline and schemas

| ID | Promise | Record |
|---|---|---|
| H1 | Any node lists a key's changes with author and time, for 7 days or 30 GiB, and says when the archive ends too early. | load, consumers, access. Not the times or the limits |
| H2 | The history has a gap only if no voter's disk could keep a change; voters repair each other's files. | load, consumers, access |
| H3 | `revert` restores up to 10,000 keys and 5.5 MiB at one cursor, is refused if a key changes meanwhile, and never restores a temporary key. | load, consumers, access. Not the limits |
| H4 | `revert --cursor` undoes one change, and changes nothing if one of its keys changed again, unless `--skip-changed`. | access. Without `--skip-changed` |
| H5 | `purge-history` removes running voters' archives within a second, and deleted values from nodes' other files within hours. | None |
| H6 (changed) | `apply` validates every value first, writes only differing keys, and is atomic unless `--in-parts`, which puts before it deletes; `--wait-fleet` confirms the whole prefix. | access. Only that a small `apply --prune` is atomic |
| H7 (changed) | A concurrent change of its keys, or of any key of a prefix that it owns whole, refuses `apply` with status 3, naming the keys. | access. Not the names |
| H8 | `--prune` spares ignored names, and needs `--allow-mass-delete` for over half of the keys. | None |
| H9 (changed) | A link that leaves the directory or enters `.git`, a link in its path, a missing submodule, a device, or an unreadable or oversized file is an error. | None |
| H10 | Every write, through any API and node, must meet all schemas of its prefixes that precede it in the journal; one violation refuses the transaction. | access. One schema, and only puts |
| H11 | A violation names the key, field and rule; existing values stay, deletes pass, and an increment's sum is checked. | None |
| H12 | Only administrators change schemas, which load no file or URL, and are backed up and audited. | None |
| H13 (new) | No voter is removed or replaced while it has history that no remaining voter keeps, unless `--abandon-history`. | load. Only that the history stays whole |

### Security

| ID | Promise | Record |
|---|---|---|
| S1 | With TLS, every call but a probe needs a certificate, limited to its role; without TLS, a node listens beyond loopback only with `--insecure`. | None |
| S2 | A client uses only granted prefixes: a list, watch or prefix delete lies within one, conditions are reads, and both branches are checked. | access. Only gets, watches and puts |
| S3 | A write through a replica also needs that replica's grant, which `clients` can narrow. | access. Without `clients` |
| S4 | No write ordered after a permission change escapes it, and the command waits for the fleet or exits with status 6. | access, consumers |
| S5 | Renewed certificates load without a restart, and an invalid file keeps the previous one. | None |
| S6 | Connections end within 2 s once their certificate expires, is revoked or loses its CA. | access. Only a client's revocation |
| S7 | A SPIFFE ID without a role names a client, and a client CA signs only for clients of its own trust domain. | None |
| S8 | A template's variable matches one whole segment; any other `*` or brace needs `literal = true`. | None |
| S9 | `permissions apply` refuses an outdated `base_version`, and is atomic up to 1,000 grants or 256 KiB. | None |
| S10 | A manager can grant, withdraw and show only within its prefix, cannot pass `manage` on, and cannot use up another's quota. | None |
| S11 | The audit trail shows who changed a grant, revocation or setting, and when, for about 10,000 entries in each of three classes. | None |
| S12 | `revoke` permanently denies the key and earlier certificates of that role and name, but refuses the caller's own, or a voter that the quorum needs. | access. Only a client's key |
| S13 | A revoked node receives no further data and refuses calls. | None |
| S14 | A client that may not read every key sees no sizes, and traces hold no keys or values. | None |
| S15 (new) | With TLS and format version 5, a replica's key cannot forge a batch, snapshot or value for other replicas, which leave such a source. | None |
| S16 (new) | After a `grant` with exit status 4, a `withdraw` of it, even a refused one, or a successful `apply` rules out its later effect. | None |

### Backup, restore and upgrades

| ID | Promise | Record |
|---|---|---|
| B1 | A backup file holds every write saved before it began, with versions, permissions and settings, and is verified before it replaces the previous file. | load, consumers. Only the keys, values and versions |
| B2 | Without a quorum a backup needs `--allow-stale`; with TLS, a fenced node serves only certificates in its `recovery.pem`. | load. Only that no cut-off node gives an old backup |
| B3 (changed) | `--follow` stores each second's changes, keeps every cursor restorable for the retention except in a trimmed gap, fills a gap when an endpoint returns, and its outage slows no write. | load, consumers. Only to a directory |
| B4 | A second follower takes over and the first exits; after `purge-history` the follower deletes everything older than a new snapshot. | None |
| B5 | `--to-cursor` and `--to-time` restore exactly that state, with its history; the latter fails if the clock stepped back across it. | load, consumers. Only `--to-cursor` |
| B6 | With a missing, corrupt or foreign object, `restore` fails and changes nothing. | None |
| B7 | A restored cluster has a new ID and assigns no version twice; old watches fail as trimmed, and Go clients with `ErrClusterChanged`. | load. Not `ErrClusterChanged` |
| B8 | An old replica that meets the restored cluster refuses reads until `fleet rejoin`, but ignores a `--drill`. | None |
| B9 | A restored cluster admits only the reviewer and voters until `permissions approve`, and confirms nothing until `replicas-before-restore` is removed. | load |
| B10 (changed) | After a restore, a client's own request ID returns its first outcome if that is in the backup, and a generated one is `unknown`. If the backup lacks the IDs, an own ID is `unknown` for 24 hours. | load. Only a backup with the IDs |
| B11 (new) | On SIGTERM the follower first stores every saved change. It reads back what it stores, and deletes only behind a snapshot that it has read back. | load, consumers. Only the stop |
| B12 (new) | Voters that were restored to different states refuse each other. | None |
| U1 (changed) | 0.3.0 and 0.4.0 upgrade by rolling restarts without an outage, and backups of all four releases restore. | load, consumers. Only the upgrade from 0.4.0 |
| U2 | A full stop from 0.1.0 or 0.2.0 keeps keys, versions, cursors, leases, settings, revocations and request IDs. | None |
| U3 (changed) | `admin upgrade` is refused while a node is older, does not answer or is expired, and exits with status 6 until all have applied it; until then a node can go back to 0.4.0. | None |
| U4 | A node that is given `--serve-stale` exits. | None |

### Interfaces

| ID | Promise | Record |
|---|---|---|
| E1 | etcd's KV, Watch and Lease services, and the JSON gateway, act as in etcd 3.7 but for the listed differences; Auth answers `Unimplemented`. | load, access. Only a part of the API, and not the gateway |
| E2 | A failover ends no etcd watch; after 1.75 s stale, a node ends watches, fails require-leader calls, and marks serializable reads `stale: true`. | load. Only the mark of reads |
| E3 | An etcd write that fails with `Aborted`, `InvalidArgument`, etcd's own errors or `there is no connection available` never appears. | load, access |
| E4 | `migrate-etcd` locks its prefix until `--finish` or `--abort`, resumes from any machine, omits leased keys, and keeps transactions of up to 998 keys atomic. | None |
| E5 | `migrate-etcd` stops if etcd was restored, has compacted uncopied changes, or holds an oversized record. | None |
| X1 | An HTTP write gives 200 or 202 if saved, 400, 403, 409, 412 or 429 if refused, and 504 if unknown. | load, access |
| X2 | An unknown, repeated or `null` field, a `GET` with a body and a `POST` with a query are errors. | None |
| X3 | A `POST` needs the JSON content type and no `Origin`; without TLS, a foreign `Host` is refused. | None |
| X4 (changed) | The CLI exits with 2 for usage, 3 refused and unchanged, 4 unknown, 5 absent, 6 unconfirmed, 7 for a replaced voter, and 1 if only a part was saved. | access. Only the statuses 0, 3 and 4 |
| X5 | `export` is linearizable and omits temporary keys; `import` validates the whole file first, survives a failover, and can be repeated. | access. Only `export` and `import --atomic` |
| X6 (changed) | `verify` exits with 1 if a node lags, differs, is unreachable or is expired, and `--values` starts the repair of corrupt values. | load, consumers. Only that it reports no difference |
| X7 | `tidemark dev` runs six voters and six replicas, keeps its data, and returns from `fault` once the fault is in place. | None |
| X8 | `tidemark check` compares every read and watch with the writes' outcomes, and prints a verdict for P1-P5. | None |

### Overload, monitoring and deployment

| ID | Promise | Record |
|---|---|---|
| O1 | Every queue is bounded, and a slow consumer slows nobody, except the archives and a whole region. | None |
| O2 | The client that holds the most is refused first, a lighter one finds room, and all together use at most 9/16 of the memory limit. | None |
| O3 | An overloaded cluster keeps saving at capacity and refuses the excess, usually within a second, but never lease calls or linearizable reads. | None |
| O4 | A region with one relay, or under a quarter of the journal's rate, slows only bulk writes. | None |
| O5 | A paged list keeps its cursor while it advances every 30 s, up to four times the retention. | None |
| O6 | `status` gives write stages and bottlenecks, and writes of 500 ms are logged with their longest stage. | None |
| O7 (changed) | `/readyz` and `grpc.health.v1` succeed while a node answers reads and can write its disk; `?strict` adds live, complete, admitted and the copied history. | None |
| O8 | Every alert and dashboard query evaluates against a running cluster, and no trace is exported without an OTLP endpoint. | None |
| D1 (changed) | The chart meets the `restricted` Pod Security Standard, and its voters are ready only while every voter is admitted and has the history. | None |
| D2 | While `voter.setup` is set, a release has only volumes and Jobs, so it never formats a replaced volume. | None |
| D3 | The remover removes a member once all its pod's containers have ended for good, never after a forced delete or on an unreachable node. | None |
| D4 | The systemd unit and the Compose file do not restart a replaced voter. | None |
