# The TTL clock

## Problem
Release 0.2.0 timed a TTL like an etcd lease: by the uptime, which leaves out the time without a writer, and with a delete as the only way
to end a key. So a cut-off replica served a key of 3 s after 10 s, a key of 8 s was served linearizably after 20 s without a quorum, and a
million expiring keys of another client stretched a TTL of 1 s to 19 s. A lease must never end early, and a temporary grant must never
end late. One clock cannot do both.

## Two clocks
The TTL clock is the uptime plus the downtime, a row of the cluster state. A writer adds its own pauses to the row, and a new writer adds an
upper bound on the time since its predecessor's last batch. A header field would have done too, but the row changes about once in
an epoch, and snapshots, backups and the digest already carry rows.

A node bounds the clock with the proof that it has for staleness. Each such proof starts as the time at which a writer sealed a batch, which is
the stronger statement that this needs. `internal/store/ttlclock` has the argument. The node keeps the sample that gives the lowest bound,
and lets it age by 0.1% for clock drift. The barrier before its first read gives it the first sample.

A linearizable read needs no estimate, since its barrier's batch carries the exact clock. So it agrees with the writer's conditions.

Local reads end a key early by this much, in ms, for 20 keys of 1.5 s on `tidemark dev` (median and worst; a busy machine):

| Node | us-east | us-west | eu-west | sa-east | ap-northeast | ap-south |
|---|---|---|---|---|---|---|
| Voter | 0, 2 | 63, 83 | 58, 71 | | | |
| Replica | 1, 8 | 132, 153 | 149, 159 | 76, 95 | 191, 195 | 201, 212 |

A read computes the time only when it meets a key with a TTL. An embedded get of another key still allocates nothing. It took a median of 867 ns before the
change and 910 ns after it, in 24 alternating runs on a machine so busy that equal runs differed by more. The check was inlined afterwards, and not timed again.

## Hide or refuse
These options were weighed by argument, and only the last was built.

| Option for a key whose deadline may have passed | Verdict |
|---|---|
| Refuse the read | Keeps I7 exact. But one expired key would fail every list of its prefix on a cut-off node, for the whole outage |
| Wait for the delete | Exact on a live node. A list under steady expiry would always wait, and the million keys would still delay it by 19 s |
| Leave the key out | Chosen. Reads at one cursor can differ in expired keys, and a local read can be a round trip early |

Whatever takes several reads had to follow. `RangeStream` counts first and would have looped forever on keys that vanished, so it keeps its first time.
A backup lists keys and then reads their values, and would have stored an expired key with an empty value.

A count skips whole leaves of the index. Subtracting the expired keys would have made every count pay for another client's backlog, so a leaf
instead knows how many of its keys have a TTL, and only such leaves are read.

The writer does not hide. It deletes the expired keys that a transaction touches, in an entry before the transaction's own. The etcd API evaluates conditions a
second time on the node that answers, and with a filter that node would have needed the writer's exact time.

## When nobody knows the time
The first version had one rule: unknown time counts as expired. A writer without a sample moved the clock past the last deadline, and a restore
dropped keys with a TTL. That was simple and wrong. It lost saved data on a guess: a ban of 30 days vanished after a power cut of a minute.
Hiding fails closed for a grant and open for a ban, so only a refusal is safe for both.

Now such a writer records a gap, and calls that depend on a TTL are refused until an administrator states its length. Wall clocks could suggest
it, but a machine that has just booted is where they are most often wrong. Two things keep gaps rare: the sample survives a restart of the process
in a file that is tied to the boot, and the gap closes by itself when the last TTL has run out.

The simulator found one hole, in about 9,000 seeds. A writer records no gap when no key has a TTL. A node with a full disk then crashed back to a state that
still held a deleted key, and applied its newer sample to that key. A sample from the file now counts only once the store has reached its batch.

A node whose sample is older than an outage counts that outage twice until its next proof. If it becomes the writer first, it records the sum, so a
second failover just after an outage of an hour took two hours from every TTL. On slow disks proofs stop, and each failover adds all earlier ones again.
A sample now counts as none once the downtime has grown by 30 s since, which refuses instead of hiding or deleting. A lower limit would suspend TTLs
after a few failovers on slow disks. The exact alternative was weighed and not built: the row could say which part of the downtime has certainly passed.
A jump of one writer's monotonic clock would then make other nodes serve keys late by the whole jump, instead of by 200 ms.

Left as it is: a writer that has rebooted records a gap even if another voter still has a sample. A rebooted voter follows a writer before it is
admitted, and so gets a sample first: 12 reboots in turn, half of them after a kill, suspended nothing.

## Both bounds
The limit of 30 s was a wrong answer by design: a ban of 15 s was absent right after its put (K364). A node now also has a lower bound, which needs no proof: the clock of
a batch, plus the time since the node first had it. A read uses the upper bound if the two differ by under 1 s, and otherwise refuses the keys whose deadline lies between them.
That also covers a proof that is much older than its batch, which a lower limit on the outage alone would not.

A new writer cannot use that rule, because its lower bound does not survive a restart. It keeps the test of how much it would count twice, with a limit of 1 s.
So two failovers without a proof between them now suspend the TTLs if the first outage took 1 s, where they used to shorten each TTL by that outage.
Storing the uncertainty in the downtime row would avoid the suspension. It was not built: every later key would be refused before its deadline, until the last earlier key had ended.
Below 1 s, [echoes in the previous writer's batch](bugs/K918-second-failover-shortens-ttls.md) keep the new writer from counting that outage again.

## Edits
`Get` followed by `PutIfVersion` made a temporary key permanent. Keeping the TTL in every put would have left imported keys to expire. A condition on
the key's version marks an edit, so such a put keeps the TTL, and others need an option. The node that takes the request decides this, which a writer of 0.2.0 already understands.

## Keep-alives
With syncs of 600 ms, a commit took 1.8 s and every node was stale. Stock clients require a leader on their keep-alive stream, so the node refused
renewals that would have succeeded, and all leases of 10 s ended after 17 s. A node now refuses them only if it has also applied no batch for 1.75 s.

An import under the same certificate made keep-alives bulk writes. Giving them their own account looked sufficient, and was not: one lease in 20 was still lost.
The renewals reached the writer at once, but their results returned through the journal, behind 112 MB of the import, 4 to 7 s later. The writer's pacer
did not engage, because too few other writes gave it samples. A node now has in flight at most 8 MiB of bulk writes more than it saw saved in the last second, and no lease is lost.
In three alternating runs on a busy machine, the import reached 12.6, 16.3 and 21.7 MB/s with that window, and 19.2, 19.3 and 20.4 MB/s without it, where one run
lost a lease. So the window may cost an import some speed on a path that it saturates. The cause was not traced.

Each keep-alive checked the permissions of all keys of its lease, which caused an election from 40,000 keys on. A node now remembers the result for
each lease, caller and policy. Beside 200 streams on a lease of 500,000 keys, another client's p99 is 14 ms.

## The rules in full

This is the behavior when format version 4 was introduced. The manual has what users rely on.

### When a TTL ends

A TTL starts when the writer orders the put. No read that begins after the TTL has passed shows or counts the key, on any node
and at any cursor, and no condition or increment uses it. Only monotonic clocks decide this, and their rates may differ by 0.1%.

Each node leaves the key out by itself. The writer also deletes it with an ordinary write, so every watcher sees the delete at
the same cursor. Between those two moments, two reads at one cursor can differ in this key.

A node knows the time only within a lower and an upper bound, which normally differ by its round trip to the writer. If they differ by under 1 s, the upper bound ends a key.
Otherwise a read of a key whose deadline lies between them fails with the gRPC code `ABORTED`, or HTTP status 409. A linearizable read has the exact time.

| Situation | Effect |
|---|---|
| Normal operation | The writer and linearizable reads end the key at its deadline. A local read can end it earlier, by about the node's round trip to the writer: at most 212 ms in `tidemark dev`, over 20 keys on each of 11 nodes |
| A node is cut off, or the quorum is lost | The node ends the key on time. Its bounds drift apart by 1 s in 8 minutes. It cannot know of a later put that has extended the TTL |
| The writer is paused or fails | That time counts. A failover can also shorten each TTL by about one round trip between the voters |
| The first moments after an outage | Until a node has a new proof of being current, its bounds differ by the length of the outage. It refuses reads of the keys that have less time left than that |
| Processes restart | That time counts. Each node keeps its estimate in the file `ttl-clock`, which is valid until its machine reboots |
| All voters reboot, or a backup is restored | Keys with a TTL are suspended |
| Many keys expire at once | Reads leave them all out at once. They are deleted at up to 62,000 a second, and keys that expire later get half of that rate |
| `export` | Leaves out keys with a TTL or a lease, since `import` would make them permanent |

A watch shows saved changes only. On a stale node it delivers no delete, so a program that caches temporary grants must act on
the watch's stale notice.

### Suspended TTLs

If the new writer's machine has rebooted since it last heard from a writer, or the cluster was restored from a backup, no clock has measured the outage.
The same holds for a writer that is elected just after an outage of 1 s or more, before it has a proof from its predecessor.
Serving a key with a TTL could then extend a grant, and dropping it could lift a ban. So the cluster keeps those keys, and refuses the calls that depend on one:

- A get, list, range or count that covers such a key fails with the gRPC code `ABORTED`, or HTTP status 409. So does `export`. A backup includes such keys.
- A put with a TTL is refused, and so is a condition on such a key, an increment of it, or a put that keeps its TTL.
- All other keys and all etcd leases work. A plain put or delete of a suspended key works too.
- An etcd transaction that writes, and also reads such a key with a range or as the previous value of a put or delete, is saved. Its error says so.
- Watches continue. If an etcd watch asks for previous values, an event includes the value that it replaced or deleted, even if that was suspended or had expired.

`tidemark status` shows a warning, and the metric `tidemark_ttls_suspended` is 1. An administrator states the length of the outage, which is taken from every TTL:

```sh
tidemark admin resume-ttls --outage 45m
```

The outage lasts from the last saved write, or the start of the backup, until writes were saved again. Round it up. A backup of a stale node includes the time since that node's last batch.
If the node could not measure that, as after a reboot or during a suspension, `restore` tells you to add it. Meanwhile the TTLs keep
running, and the suspension ends by itself when no key has one. The outage then counts as 31 s, as does one in which no key has a TTL. That matters only to a read at an old
cursor of a key that has since been deleted or replaced.

A request that the network has delayed does not end a later suspension. That needs this release of the CLI and the voter.

### When a lease ends

The writer deletes the lease's keys with an ordinary write.

| Situation | Effect |
|---|---|
| Normal operation | The delete is ordered one commit after the deadline, within about 100 ms, and never before it |
| A wall clock is wrong or steps | None. Deadlines count the time for which writers have worked, on their monotonic clocks |
| The writer is paused, or its monotonic clock jumps | At most 200 ms of that counts |
| No writer or no quorum | The time does not count. A writer stops counting 200 ms after its last saved batch, and it or the next writer gives that time back. A silence of under 200 ms is no outage, nor is a delay of under 600 ms that affects only batches. A lease whose deadline falls within those 200 ms can still be renewed for 200 ms after batches are saved again. |
| Failovers and restarts | A lease that was never renewed keeps its remaining time. A renewed lease gains at most 30 s in all |
| A node is cut off | It keeps showing the keys, marked stale. `max-staleness` bounds that |
| A node cannot reach the writer | It ends a keep-alive stream once a renewal has waited for a fifth of the stream's shortest TTL, at least 2 s, and twice as long as the last saved renewal took, without a result for any request of that node. A client with another endpoint keeps a lease of 10 s |
| Slow disks, or an import | Keep-alives pass while their node applies a batch at least every 1.75 s. A stock client keeps its lease while a commit takes less than about half of the lease's TTL. A lease lasts longer while batches are saved over 200 ms apart |
| A lease has many keys | They are deleted at one cursor, up to 1,000 |
| `backup` and `restore` | Each lease continues with the time that it had left at the backup. A backup whose summary says `stale true` may lack that time, which only the writer knows, and then acts as a failover |

A lock's holder can be paused past its lease. Guard each write with the lock's key, as in
`Txn(ctx).If(mutex.IsOwner())`: such a write is never saved after the lock was lost.
