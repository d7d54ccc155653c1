# etcd responses are built by replaying the transaction locally

## Problem
An etcd transaction returns data: `prev_kv`, delete counts, and ranges that see the transaction's
own earlier writes. A forwarding node learns only an outcome and a cursor, from its own journal.

## Options
- **The writer evaluates the reads and replies.** That puts reads of any size on the one node that
  cannot scale, and the reply would leave the voters before its batch is saved (I2).
- **The results go into the journal.** Every replica would store one client's reads.
- **The node replays the transaction on its own state at the cursor before it.** The writer sees only
  conditions and writes. Chosen. The same function answers read-only transactions.

## Costs
- Trimming must lag a compaction by some seconds, so that the state before a write is still there.
- The replay can fail after the write is saved. The status is then `Unavailable` with the revision,
  never one that means refused.
- A range at a compacted or future revision must fail the whole transaction, and the writer cannot
  see it. Such a transaction is replayed once more before it is sent, after a barrier. Checking both
  branches up front would save that barrier, but fails requests that etcd accepts.

## What the differential test found
One bug, within 150 requests of each of the first three seeds: the early replay ran before
validation, so a transaction with a duplicate key got the replay's error. After the fix, 30 seeds of
4,000 requests were equal. The other differences came from reading etcd's source first, and are
listed in `docs/etcd.md`. Two are kept on purpose:

- etcd overlooks a put inside a delete with no upper bound, and then emits two events for one key at
  one revision. A batch entry has one change for each key, so Tidemark refuses it.
- With a sort target and no sort order, etcd cuts to the limit before it sorts.

## Moving data in
`etcdctl make-mirror` sends one put at a time, which is 5 to 12 keys a second across regions.
`export-etcd` feeds `import` instead. It first used etcd's `mirror` package, whose channel buffers
1,024 pages: a million records in memory behind a slow pipe. It now pages by itself.

## Cost of a read
`tidemark-bench replica --system tidemark-etcd-api,etcd --records 100000 --rate 5000 --duration 6s`, one run
at a load average of 60 to 85 on 32 cores: 38,000 reads/s at 91 CPU-s per million, against etcd's 25,000 at 182.
The rates reflect that load; `docs/performance.md` has quiet runs. The adapter, service and store took 23% of
the node's CPU, more than half of it waiting for the index lock; most of the rest is gRPC's cost for each unary
call. Growing each new goroutine's stack took 8%. `grpc.NumStreamWorkers(256)` should remove that, but three alternating runs on a busy
machine showed no gain: 59, 50 and 56 CPU-s per million against 58, 58 and 55. It was left out.

## The differences from etcd in full

This is the behavior when format version 4 was introduced. The manual has what users rely on.

| Subject | etcd 3.7 | Tidemark |
|---|---|---|
| History | Kept until a compaction | Each node also trims by its retention, and a new replica starts at its snapshot. Older revisions are reported as compacted, except to a watch whose keys have not changed since, as a voter's archive shows. So an idle watch can resume on any node. A watch can start at the oldest readable revision if a voter has archived it, and its events there fit the memory for them. A watch of one key that exists there needs only format version 3. With `prev_kv` it must have no event there. Any other watch is compacted there, since the keys at a revision do not show which ones it deleted. Watch from the next revision instead |
| `compact_revision` after such trimming | | The first revision that this node can watch from |
| Limits | 1.5 MiB and 128 operations for a request | Its own, counted over all branches |
| Storage quota | 2 GiB, shown in `Status` | None |
| Size of a range that is not sorted by key | Up to 2 GiB | The same, but its sort holds at most 128 MiB, counting 200 bytes more for each key, and twice the `limit` |
| Duplicate keys in a transaction | Overlooks a put inside a delete without an upper bound, and a nested put before a nested delete | Refuses both |
| `limit` with a sort target but no sort order | Limits, then sorts | Sorts, then limits |
| Ties in a sort | Any order | Key order |
| Transaction with compares and no operations | Serializable | Linearizable |
| Negative revision in a transaction's range | Compacted error | The current revision, as outside a transaction |
| Unknown compare target or result | Accepted | `InvalidArgument` |
| Lease after a leader change | Starts again at its full TTL | Keeps its remaining time, plus at most 30 s in all |
| End of a lease with more than 1,000 keys | One revision | One revision for each 1,000 keys. No call reports the lease as revoked or not found before the last |
| Who may use a lease | Anyone who may write its keys | Its owner |
| `RangeStream` with a sort target but no sort order | Sorts each message | Sorts the whole range, and sends it in one message |
| Transaction that writes, and reads at a revision | One step | Costs a second commit latency, to check the revision first |
| Transaction whose response cannot be read, for example because its revision was compacted meanwhile | Cannot happen | `Unavailable`, with the revision at which it was saved |
| `Compact` at revision 0 | Succeeds once | Compacted error |
| `Compact` with `physical` | Waits for the disk | Returns when saved; space is freed some seconds later |
| Header revision of a watch response | The store's revision | The revision through which that watch is complete, so it is safe to resume from |
| A watch that catches up | Up to 1,000 revisions in one response, which can exceed the client's limit | About 240 KiB, or one revision. With fragments, and for `clientv3`, up to 16 times that |
| A node that restarts without a quorum | Answers serializable reads, possibly from an older revision than before | Refuses them |
| A watch that fails, other than by compaction | Cannot happen | Ends its stream with the error. After a withdrawn grant the client resumes the stream's other watches |
| `prev_kv` of a value that a new replica never copied | Cannot happen | That watch waits for a peer. The stream ends with `Unavailable` if a peer that may have the value does not answer or the node's disk is full, and the event lacks `prev_kv` if none has it |
| Progress request while a watch lags | Dropped | Answered once the watch has caught up |
| Periodic progress | Every 10 minutes | Every 5 s, or `etcd_progress_interval` |
| `MemberList` | Every member | The voters and, on a replica, that replica as a learner. Leave a client's auto-sync off, or it moves to the voters |
| `Status` version | Its own | `3.6.0` |
| `Status` sizes | Shown to every client | 1 byte for a client that may not read every key |
| A watch without require-leader on a member without a leader | Stays open and silent | Ends, and the client resumes it |
| `HashKV` | Covers the history since the last compaction | Covers the state at the revision, with expired keys until their delete. Compare it only between Tidemark nodes. Its `compact_revision` is -1 |
