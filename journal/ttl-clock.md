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
