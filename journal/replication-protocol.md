# The replication protocol: one report instead of a message for each step

## Problem
The protocol needs pre-vote, vote, a two-round cold start, acknowledgements to all voters, admission and handover. With a
request and a response for each, that is about a dozen message types, each with its own retransmission and its own
handling of stale copies. Most of the known ways to break such a protocol are a stale message that is taken for a current one.

## Options
1. **Requests and responses, as in Raft.** Not built. Acknowledgements already go from every voter to every other, so
   there would have been two mechanisms that tell a voter about its peers.
2. **One idempotent report (chosen).** Each voter broadcasts its whole control state, and every rule is a function of the
   log and the latest reports. Votes and acknowledgements are facts that stay true, so an old report cannot mislead. The
   queue for a peer has one slot.

What option 2 gave for free:
- The pre-vote costs half a round trip, not a whole one, because voters announce that they have no writer.
- Every voter sees every log's end, so all agree on the best candidate. No random timeouts are needed.
- The writer needs no search for a follower's point of divergence. It resends from the follower's watermark, which is at most one window back.
- Every voter knows which saved batches a peer still lacks, so a healthy cluster keeps almost none in memory.

It costs about 300 bytes for each acknowledgement, where 20 would do: 1.2 MB/s from each voter at 1,000 batches/s.

## Failover in virtual time
`go test ./internal/voter/consensus -run TestFailoverTakesOneElection -v`: 2+2+1 voters, round trips of 80 and 140 ms, 5 ms for
each sync, from the fault until the new writer has saved a batch of its own after the epoch start.

| Fault | Time |
|---|---|
| Sync failure, or graceful shutdown | 290 ms |
| Crash, with closed connections | 370 ms |
| Pause | 920 ms |
| Loss of the writer's region | 1,130 ms |
| Stalled disk | 1,285 ms |

A timeout alone cannot meet 1 s for a crash: four round trips and a remote forwarder leave under 400 ms for it, which TCP's
recovery from two lost packets can exceed. So closed connections end the wait at once, and the timeout stays at 600 ms.

## Wrong guesses
- **A separate verification round for the cold start.** The first version had a pre-vote, a vote, and a round in which
  each voter showed the same incarnation again. Scripting the schedule that it guards against showed that the schedule
  already failed one step earlier: the pre-vote fixes each slot's incarnation, and the vote must come from it. Both answers
  bracket the moment at which the candidate stood, which is all that the proof needs. The round was removed.
- **A cold start admits everyone who voted.** With an unsaved replacement of B by B2 in the winner's log, B can still be
  running and admitted: {B, C, E} and {A, B2, D} are then both quorums. A cold start now admits only voters whose slot has
  had an incarnation and whose disk is intact. The others go through ordinary admission.
- **A voter that applies saved batches is live.** The multi-process history checker caught a voter that resumed from a 4 s
  pause, applied what was in its socket buffers, and served 4.6 s old data as live for 300 ms. Reports now echo the
  recipient's timestamp, and liveness needs a dated watermark. The simulator then broke that rule twice: a follower trusted
  the echo of a deposed writer, and a writer that a quorum answered took its own watermark for the head, although another
  voter had published more. The writer now dates a saved batch by when it sealed it, and its lag counts against its followers.
- **The nearest voter is the best source for a catch-up.** The simulator found a blank voter that copied for ever from a
  replaced voter that was reachable but stale. Sources are now ranked by their reported watermarks first.
- **A writer that reports is working.** One whose disk stalled before its epoch-start batch was synced could not hand over,
  and nobody stood against it. Reports now carry the state of the disk.
- **Admin requests are relayed to the writer.** A replica would then need an operator's rights. Nodes redirect instead,
  which was also half the code.

## Left as it was
Replaced voters that returned could form a second cluster while they could not reach the first. That was judged to take a
majority with lost data, but the manual's own procedure led there; see `voter-identity.md`.

## The proof that a voter is live

The writer's proof is a
saved batch and the time at which it sealed it. A follower's is a watermark from the writer's report, which echoes the
follower's own latest timestamp and states the writer's lag.

## The rules in full

This is the behavior when format version 4 was introduced. The manual has what users rely on.

### Messages

Every voter sends every other a *report* of its whole control state, on a change and every 50 ms. Reports have their own
connection, so they never wait behind batches. The writer sends each voter the batches, in parts of up to 64 KiB, and resends after 500 ms in which no part has arrived.
No queue blocks, so a slow voter slows no other.

### Saving a batch

1. The writer seals a batch when its disk is idle and 2 ms have passed, or at 1 MiB. An idle writer seals an empty one every 100 ms.
2. It syncs the batch, and only then ships it. If that sync fails, no copy exists, and the writes are refused when the next epoch begins.
3. Each other voter syncs the batch. Every voter acknowledges it to all others after a second sync, of a confirm record, without which recovery could not tell damage from a torn write.
4. A voter publishes its batch `(e, i)` to its store once a majority of the incarnations in force at `i`, in at least two regions, has acknowledged it or a later batch of epoch `e` in its log, by hash.

Step 4 does not wait for the writer. A voter that misses acknowledgements also accepts a peer's watermark, but only for
a part of its log that the hash chain proves equal to the peer's.

The writer compresses each batch once. A voter keeps those bytes, and sends them on to the relays that it feeds.

#### Backpressure

The writer orders a forwarded request only while the requests that it has ordered and not yet applied fit its *window*: 8 MiB plus what it applied
in about the last 400 ms. Other requests wait in front of the journal, by client in turn, and the writer does not read their streams meanwhile.
So a stalled quorum or a narrow link makes writes wait at their nodes, which refuse the excess.

Whatever the window, the writer holds at most 64 MiB of unsaved or unapplied batches. As much may be in flight to each voter.
One that lags by over 256 MiB, or under a cgroup limit by over an eighth of that, catches up from its peers' stores, as a replica does.

A follower that neither the quorum nor a handover needs gets no further batch while its receipt of one is 300 ms overdue. So that its backlog does not delay the
other followers, it then gains on the watermark by at most 12 MiB or a third of that backlog in each second, whichever is more.

### Incarnations and admission

A disk cannot show that it was not restored from a backup. So a voter that has rebooted is a new, random incarnation,
and only incarnations that the journal has admitted vote or acknowledge.

1. The voter follows the writer until it has caught up and holds every value and request ID.
2. The writer waits until the other slots form a quorum by themselves, and appends a membership record that names the new incarnation. The old one stops counting there.
3. The other slots save the record. The new incarnation counts from then on, once its disk no longer has the mark of lost data.

One record is unsaved at a time. Old, empty and corrupt disks all take this path, with no operator.

#### Reservations

A slot stays *reserved* for its admitted incarnation for 8 s after that last reported a working disk, unless it announced a shutdown. Meanwhile no process at another address
is admitted to the slot, and no cold start takes such a process, or makes the voter a witness. So a pause, a restart or a passing disk error costs no voter its slot.
A disk that has failed counts as working again once it has stored a batch.

A process at the slot's recorded address does not wait, because it shows that its predecessor has ended. Neither does `force-quorum`, nor a cold start in which no running
voter is admitted. A voter that has just started counts the 8 s from its start.

#### Restarts

Before it sends anything, a voter writes its epoch, vote and last acknowledged batch to a locked file in `/dev/shm`. A new
process in the same boot resumes the incarnation if that was the last to use the disk, and the disk is undamaged and holds
that batch. It counts at once, also at a new address, but is never again the writer of its old epoch. Its log says `resumed=true`.
A disk that ends before that batch has lost data.

`/dev/shm` must outlive the restart. Under systemd, use a system user. In Docker, mount the host's, as `deploy/compose.yaml` does.
In Kubernetes it outlives the container; to outlive the pod, mount the node's with `hostPath`.

After a storage error a voter stops using its log and reports `stale`. It tests the disk every second, and resumes by the
same rule once a write and a sync succeed. A voter that starts on a full, read-only or failing disk does the same, and so does one whose
log has not completed a write for 5 s or was deleted.

#### Snapshots of a virtual machine

A snapshot that includes memory restores the disk, `/dev/shm` and the boot ID together, so the voter forgets its promises without a reboot.
With four or six voters, one such voter loses no saved write, because any two quorums share a second voter. With three or five, reboot the machine before you connect it to the network.

A reverted writer can seal a second batch at the same epoch and index. That *forks* the epoch into *branches*. These rules let only one branch be saved, and keep it:

- Acknowledgements and watermarks name a hash, and count only for that branch.
- A follower stays on its branch until the next epoch.
- A candidate compares each voter's log with its own again when it counts the vote.
- After a fork, voters report the hashes of their unsaved batches. A candidate may lack a batch only if its holders, the absent voters and the reverted writer together are no quorum.
- A node reports a failed sync as `refused` only after the epoch has ended without the write.

After a fork, an election can need every voter but the reverted one. `tidemark status` then says `writer NAME was restored from a snapshot`. Start the missing voters, or choose a log.

The reverted voter exits with `this machine was restored from a snapshot`, and starts again as a new incarnation, as soon as it finds one of these:

- The hypervisor's VMClock generation counter has changed. The voter needs its file in `/dev/shm` and access to `/dev/vmclock0`, and then checks before every message.
- A peer echoes a report, or holds a batch, that the voter does not remember sending.

A replica that can read the counter refuses reads after a restore until it has passed a new barrier. Every node that can read it drops the connections from before the restore, so their open writes are `unknown`.

### Disks

Each data directory has a random disk ID. An admission record names it, and a saved batch that the disk holds.

- While the admitted process is reachable, a second one with its name reports `another process is running as voter NAME`, and waits.
- Admitting another disk to a slot retires the previous one. Its voter exits with status 7 once it learns this, and at every later start. If the disk was full or failing then, a later start has to learn it again.
- A retired disk takes no part in a cold start, and a copy that lacks the recorded batch counts as lost data. So old machines form no second cluster.

If a voter returns on its old disk while the new one's admission is unsaved, a cold start waits, because the voters cannot know that the admission was never saved.
The status of every voter then names that disk: wipe it, or start the voter on the newer one. The journal keeps the last 256 retired disks, and a disk that is older than those counts as retired.

### Elections

A voter gives up on the writer at once if its connections close or it steps down, and otherwise after a silence: 250 ms in the writer's region,
and 400 ms elsewhere, or 200 ms once a voter in the writer's region has given up. On an overloaded machine these grow to three times the longest
silence that has ended in the last 10 s, up to 600 ms.

It says so in its reports, which is the pre-vote. A voter stands only when a quorum receives its reports, has working disks and would vote for it. It waits
250 ms for each better candidate: the preferred region first, then a more advanced log, then the earlier slot. After an epoch that has saved
nothing, the slots take turns instead, in an order that changes with the epoch.

A voter votes once in an epoch, durably, for a log that is at least as advanced as its own, batches that are still
syncing included. The winner appends an epoch-start batch, and orders writes once that is saved.

The writer steps down in these cases:

| Cause | After |
|---|---|
| Reports do not pass in both directions between the writer and a quorum | 1.2 s, or up to 1.8 s if they still arrive and their round trips have been long in the last 10 s |
| No part of its batches arrives at a quorum | 2.6 s, plus 1 s for each 4 MiB of the next batch |
| Its quorum needs a voter that is catching up, except in a cold start | 2.6 s |
| A sync has not ended on the writer, or on so many followers that no quorum is left | 5 s on the writer, 5.6 s on followers |

A writer that loses the role to lost batches, to a catch-up or to its followers' disks stands last in elections for 30 s, and no writer hands over to it meanwhile.
A voter without a writer also reports to every voter in its configuration, and to the writer that its peers name.

#### Handover

The writer stops sealing, waits for its last sync, and announces a successor, which stands as soon as it holds the last batch. The announcement
is final: if no election begins within 1 s, the writer steps down. The successor must be connected to a quorum.

An election times out after 600 ms, which doubles with each epoch that produces no batch, up to 9.6 s. A vote can wait for three syncs, so the successor's
election lasts at least 300 ms plus three times the disk latency that the fastest quorum reports, up to 5 s. Slow disks outside that quorum do not extend it.

| Cause | Writes in progress |
|---|---|
| `tidemark admin handover`, or a graceful shutdown | They are resent to the next writer |
| A voter in `preferred_writer_region` has kept up for 2 s. Each further failure of it as the writer within 30 minutes multiplies that by 4, up to 10 minutes | They are resent |
| The writer's syncs have each taken over 50 ms for 150 ms, or it has waited 70 ms for a CPU three times in a row, and another voter has had neither for 2 s | They are resent |
| The writer's store is a clone of a replica's, which has no request IDs. Such a voter also stands last in elections | They are resent |
| A storage error on the writer | Those that it had not shipped are refused, and every watcher is told `stale` |
| A sync has taken 1 s, and four times as long as those of a quorum. Followers measure their disks while the writer is slow | The writer does not wait. If the sync holds a batch, the result is that of a storage error |

An epoch is *planned*, and writes are resent, only if the writer of the log's previous epoch announced a handover after it had synced every batch
that it sealed. So no resent write has failed a sync.

#### Cold start

When no majority of admitted incarnations is running, as after a power loss, an election needs **every** voter. The
pre-vote fixes each slot's incarnation, and that same incarnation must then vote. The most advanced log wins. The election
is refused if a majority have found their disks blank or damaged, which is also why a new cluster needs `tidemark init`.
The winner's first batch admits the intact voters at once, and is saved only when every one of them has it. Until then no majority can write without them. A rebooted voter that
is far behind is admitted later, unless the quorum needs it.

A voter that can read its log but not write to it, as with a full, read-only or hung disk, takes part as a witness. It passes on the batches
that only it holds, votes, and is admitted once its disk works. Its vote ends its incarnation, and counts only if it was a witness in the pre-vote too.
If that disk is also blank or damaged, it is a witness that has lost data. The other intact voters must be a majority. A cold start does not continue without a witness that every earlier quorum included, as
after `force-quorum`: it waits for that disk, or for another `force-quorum`. A voter that `force-quorum` left out does not count toward the intact majority until
its admission is known to be saved, and neither does a new one from `replace-voter`. Such a voter records the proof in its log before it reports that it is admitted.
If a cold start admits it, the proof is the epoch's second batch, which a writer seals only once the first is saved. Each voter also syncs its store as soon as it applies such an admission.
If too few others are intact, the status asks for `force-quorum`. The [journal](voter-identity.md#what-a-cold-start-may-omit) has the proofs.

### When a voter is live

A voter is `live` if it can prove that its store held every saved batch within the last 1.2 s. A follower's proof is a saved batch that the writer sealed after one of that follower's reports. No two clocks are compared, and replaying a backlog never
counts as live. If one write with its sync takes about 250 ms or more on every voter, they turn stale although they still save writes.

The 1.75 s of the etcd API count from a voter's last batch. If the writer has saved batches for 150 ms without a report of that voter, they count from then.

### Commands

Each works through any node. A refused command exits with
status 3 and changes nothing. If an attempt may have taken effect before a refusal or a timeout, the status is 4.
With TLS they need an administrator's certificate.
A voter rejects a delayed attempt of `replace-voter` or `force-quorum` if it has learned of an election or a replacement since the CLI sent it. That needs this release of both.
If the response to `replace-voter` is lost and a later replacement may have moved the slot back, the command exits with status 4.

| Command | Effect |
|---|---|
| `tidemark admin voters` | Lists each slot as `admitted`, `awaiting admission`, `catching up`, `stopping`, `storage failed`, `replaced disk`, `missing` or `from another history` |
| `tidemark admin handover [VOTER]` | Moves the writer. A named voter stays the writer, in any region, until the next election |
| `tidemark admin add-voter NAME REGION ADDRESS` | Adds a voter |
| `tidemark admin remove-voter NAME` | Removes a voter |
| `tidemark admin set-voters FILE` | Adopts the list `voters` of a voter's configuration file in one step |
| `tidemark admin replace-voter OLD_NAME NEW_NAME REGION ADDRESS` | Gives a slot to another voter. A repeat with the same arguments succeeds |
| `tidemark admin force-quorum` | Holds a cold start without the absent voters |

#### Change the voters

`add-voter`, `remove-voter` and `set-voters` change the voters while writes continue. They need format version 4.
Operations has the steps. A change has three stages, which `tidemark admin voters` shows:

| Stage | New voters are | Removed voters are | A quorum is |
|---|---|---|---|
| Prepared | `learner` | `leaving` | A majority of the old voters |
| Joint | `incoming` | `outgoing` | A majority of the old voters and a majority of the new voters |
| Complete | | | A majority of the new voters |

A change stays prepared until every learner is admitted and has caught up. If it removes a running voter, a majority of the new voters
must also have copied the history. No election or cold start waits for a learner. In this stage another command
amends the change, or abandons it by asking for the old voters again.

The joint stage cannot be abandoned, and usually lasts under a second. An outgoing writer hands over. Each outgoing voter stops serving and leaves the roster,
for which the writer waits up to 5 s. A cold start in this stage needs all old and new voters, and `force-quorum` needs a majority of each.
When the change is complete, a removed voter exits with status 7, and its disk is retired.

The next writer continues a change, so it survives a failover and the end of the command. A repeated command waits for the same change.
A delayed or repeated attempt does not undo the change of a later command. These changes are refused:

- Fewer than three or more than six voters, or a placement that would not survive the loss of a region.
- From an even count to an odd one, unless you pass `--rollback-tolerance 0` or set `TIDEMARK_ROLLBACK_TOLERANCE=0`.
- New voters of which too few are running to form a quorum, even with all learners.
- Another region for an existing name, or the address of an existing voter for a new name.

The journal's voters override the configuration files. A voter whose file differs shows a warning in `tidemark status` and `tidemark admin voters`.
At most a minority of each set of voters may lose data: a restored backup also counts against the voters of its own time.

#### Replace a disk or a machine

Start the voter under its old name with an empty data directory, and do not run `tidemark init`. If its address has
changed, update it in its own configuration file now, and in the others' before their next restart. Keep the old machine
stopped until the new one is admitted. If it did not stop gracefully, its slot is reserved for 8 s, and you must remove it from the roster.

To move a slot to another name or region, follow Lost region. `replace-voter` refuses a placement
that would not survive the loss of a region, and a change that would leave no quorum. The journal's membership overrides the configuration files.

One replacement is in progress at a time. If the other voters lose their quorum before it is ordered, it waits for them only until the command's timeout.

#### Continue with a bare majority

`force-quorum` needs a majority of voters running, and refuses unless those with
intact data hold every saved write. That takes a majority on working disks, or fewer while the voters that an earlier `force-quorum` left out
are still absent: if a disk is then lost, start that voter empty and run the command again.

The command makes two assumptions. If either is false, saved writes can be lost.

- No running voter is on an older copy of its disk, or on a disk that it had before its present one. With four or six voters, one may be on an older copy.
- The absent voters are stopped, and no earlier `force-quorum` has let them continue without the voters that are now running.

The absent voters rejoin by admission when they return.

#### Choose a log after a fork

Suppose that writer A sent one batch to C and D, was reverted, and sent another to E and F. Only B knows which one was saved,
so the election waits for B, and `force-quorum` is refused. If B cannot return with its data, run:

```sh
tidemark admin force-quorum --keep-log-of C
```

C becomes the writer. If the other branch was saved, its writes are lost, and a node that has applied them stops with a divergence.
The option is refused if the running voters can decide by themselves.

### Divergence

Histories can diverge only outside the fault model: when more than a minority have lost data, or after a wrong
`force-quorum`. A voter ignores a peer that has another cluster ID or has saved a different batch, and lists it as
`from another history`. It exits with `journals have diverged` if it has no writer and finds one whose journal does not continue its saved
batches, or if it has saved batches without a replacement that a peer knows of. It then serves no stale read after a restart. Wipe that voter's data directory.
