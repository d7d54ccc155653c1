# The node's side of mirrors

**Problem.** 500,000 mirrors must keep the promises of a node, and a confirmation must cover them, but the writer can afford no row and no
report for each. [The protocol](../docs/subscribe-protocol.md) is the result, and [mirrors.md](mirrors.md) has the client's side.
Apart from the last section, the options below were compared on paper, and only the chosen ones were built.

## A lease is a staleness bound

A lease ends 5 s after the node's safe time, and is valid only from a head that has every write saved before that time. So **5 s after a write
is saved, no leased mirror lacks it,** whatever has happened to any node. Reports only make a confirmation faster than that. A lost, late or
withheld report costs time, and a confirmation never waits more than 5.15 s for mirrors. The 3% are for three clocks.

- The duration is a constant. A setting would need what `max-staleness` needs: a copy in each row, and a rule for lowering it.
- The renewal travels in the stream, beside the commit that it is valid from. The first draft named a head in a separate message,
  which left each client to hold a lease that was not valid yet.
- The mirror sends its own clock reading and gets it back, so it keeps no table of heartbeats.

## Who may have granted leases

| Option | Result |
|---|---|
| Every confirmation waits 5 s after any node has restarted or left | Slows clusters without mirrors. An autoscaling fleet would always wait |
| A flag in the roster's entry | Five paths replace or remove an entry, and each would have to keep the flag for 5 s |
| The waiting node remembers departed entries | A node that has just started remembers none |
| **A table of lessors** | One write when a node gets its first mirror. Only two paths remove a row, and the roster's code is unchanged |

The writer marks the row of a process that is silent or has left the roster, and removes it 5.15 s later. A process removes its own row when it
has no lease. That removal can be delayed until the process grants leases again, so each removal is followed by a new key.

The mark comes after four missed heartbeats, and not with the member's own eviction. The row of a killed replica is then gone after about 9 s, before its entry expires at 10 s.

## What a lessor reports

It reports the latest batch that requested reports, and up to 64 prefixes that lag behind it, each with its own position. Such a statement stays
true, so reports merge and repeat like the members'. On overflow the 32 oldest stay exact, since those belong to dead mirrors and last for seconds.
The others are cut to a common length.

A mirror without a lease is left out. The first draft therefore confirmed wrongly: a snapshot begins, a write is confirmed, and the snapshot ends with a
lease for the older state. Now a mirror that has no lease gets one only at the node's current step.

An acknowledgement for each change would double the messages. So it comes with the next heartbeat, except for 2 s after a confirmation's request.

## Changes and catch-up

The changes of one prefix in one step are a run, which its mirrors share, and the first sender encodes each change. A backlog holds references to runs.
A log for each prefix would save those 16 bytes, but needs a position for each mirror and prefix, and a merge of up to 5,000 logs for each response.

A mirror never replays history. Replaying 5 s at the peak reads 100,000 changes for each of thousands of mirrors that have lost one replica.
Instead every stream begins with a snapshot. Versions are cursors, so the node knows which values the mirror has, and omits them without a round trip.
The price is a list of all keys at each reconnect, and that the mirror sees the missed transactions as one. [K976](bugs/K976-graceful-stop-outruns-mirrors.md) later removed the list where the deletes are few.

The digest covers keys and versions, so checking it reads no value. CRC-32 is in every language's standard library. The node computes its side by a scan,
since a digest that followed the same changes would share their mistakes.

## A lessor that is restored with its memory

Take two histories with the same snapshot. In one, the node grants a lease after the snapshot and is restored at once. In the other, it is never restored and grants none.
It receives the same batches in both, so without the generation counter it sends the same report. The only safe rules are to journal each lease, which I20 forbids, or to
wait 5 s in every confirmation. A jump of the cluster's uptime would reveal most restores, but not a short one, and would also delay confirmations after each pause.

That argument assumed that no other node remembers a grant. [Numbered rounds of leases](lease-rounds.md) drop that assumption, and fix K521.

## Heartbeats of watches

Watches already shared one timer, which woke all of them in one burst. Each write stream had its own, and a Go client has one beside its watches.
Now the streams of a connection are notified together, and each 512 connections have their own timer. The interval stays 500 ms, because released clients mark a watch
stale after 1.5 s or less. A watch on its own connection therefore still costs two messages a second.

## Cost on the node

The goal is 10,000 mirrors on one replica for 2 cores and 1 GB, and 0.4 cores when idle. **The CPU goal is missed.** One short run of `main --mirrors 10000 --mirror-regions ap-south`
at the peak, on 32 cores, took that replica from 1.1 to 5.15 cores and from 473 to 1,167 MB. The mirrors' p99 was 706 ms, at 33,000 deliveries a second. The idle cost has no valid figure yet.

In that run a node shortened the heartbeats' interval to as little as 100 ms when its proof aged, so a lagging node multiplied its own load. The least
interval is now 500 ms, unless a staleness bound needs less. That change has not been measured.

A profile of 800 mirrors on three busy cores puts 43% of the replica's time in gRPC's writer, most of it one system call for each message, and 7% in `TakeResponse`.
So fewer messages would gain more than a faster hub. Two suspects need a profile on many cores: the hub's one mutex, and `gcpacer`, which assumes a heap without pointers.
