# The caveats of release 0.2.0

The manual of 0.2.0 weakened a promise in 26 places (X1-X26), and contradicted itself in 13 (X27-X39). A model compared each with the
present manual and the [bugs](bugs). This is a reading: the runs are in each bug's entry. *Kept* means that the caveat is no bug, for the reason given.

| | Caveat or conflict | Verdict |
|---|---|---|
| X1 | Only a sync that failed on the writer refuses a write | Kept. A write that a majority has synced is durable, whatever another disk did |
| X2 | The outcome `unknown` | Kept. No protocol can tell a client the outcome after its last message is lost |
| X3 | A request ID is kept for a bounded time | Kept, since memory is bounded, and a late repeat is `unknown` instead of applied. Backups now hold the IDs (K12) |
| X4 | Refused and deleted bytes stay in the log | No read shows them. They are erased in about two minutes (K145) |
| X5 | Batches are not signed | Fixed (K29) |
| X6 | `force-quorum` can lose writes | Fixed while its two assumptions hold (K2, K6). No voter can check those |
| X7 | A restore loses later writes and revocations | The loss is outside the fault model. Access now fails closed until a review (K12) |
| X8 | Only 256 retired disks are kept | Fixed (K5) |
| X9 | A rebooted voter needs an admission | Kept. It is the price of P1 with restored disks, and P5 allows the refusals |
| X10 | A cold start waits for an operator | Open: K34 |
| X11 | Writes are refused under overload and beyond a quota | Kept, since every queue is bounded. Refusals in one region were K286 |
| X12 | `--serve-stale` can show an older cursor | Kept. It is the purpose of that option, which is off by default. A confirmed cursor holds, except for K10 |
| X13 | A starting node needs a quorum | Kept. P4 allows the refusal, and the alternative lowers a cursor |
| X14 | A partitioned node serves old data without a limit | Expired keys are fixed (K14). Other reads are marked stale, as P4 allows |
| X15 | An etcd watcher is not told of a stale node | Fixed (K16) |
| X16 | Retention ends transfers and exports | Fixed for joins (K92), backups (K21) and watches (the archive). An export that outlasts it fails with its cause |
| X17 | A joiner's read needs a peer | Kept. It never gets a wrong value, and an unreachable peer is no longer called trimmed (K58) |
| X18, X19 | Sizes and checks that had not been run | See the [results of the longer runs](long-test-runs.md) |
| X20 | The container files have never been run | Still true, and stated. Reading them found K170 and K179 |
| X21 | A dead replica fails every confirmation | Fixed (K35, K101) |
| X22 | What a confirmation does not cover | Old replicas (K64-K66) and foreign keys (K22) are fixed. Restored or copied directories are K10. The other cases ask for an earlier state, or are an operator's false statement |
| X23 | A new bound does not fence a partitioned node | Kept. No message reaches that node, and it counts as unconfirmed |
| X24 | Imports and very large leases are not atomic | Kept, since a transaction is bounded. A lease is not reported gone before its last key (K60) |
| X25 | No rollback after `admin upgrade` | Kept. None was promised |
| X26 | A node or client lacks the latest revocations | Fixed for nodes that had enforced one (K79, K181, K211). Fenced voters are K161. Clients still rely on expiry |
| X27 | The stale notice takes over 2 s | Fixed with 50 joiners. A paused replica is what remains of K17 |
| X28 | One client delays another | Elections and stalls are K37 and K53. A write still waits for a large transaction before it, because there is one order. I12 now says so |
| X29 | A failed voter delays healthy replicas above 15 MB/s | Not changed. It costs one round trip and no correctness. I11 now says so |
| X30 | `request_id_expired` stays unknown | The invariant was overstated; see X3 |
| X31 | Writes in flight at a failover | The table was wrong, and now names all three outcomes. Refusing a write that the new writer holds would break P2 |
| X32 | etcd clients work unchanged | 97% of the upstream tests pass, and the README links to the differences. K119 is one of them |
| X33 | Admission after a restart | The comment and the alert were wrong, and are corrected |
| X34 | `force-quorum` needs a voter with data | Fixed (K165) |
| X35 | Compose restarts a replaced voter | Fixed (K170) |
| X36 | Probes and `status` need no grant | The introduction was wrong, and is corrected. None of them shows a key |
| X37 | A restore's first cursor comes from a clock | K20 |
| X38 | Maximum staleness covers acknowledged or saved writes | The system keeps the stronger one: saved |
| X39 | The writer checks only 16 keys of a lease | Fixed (K28, K166, K227) |
