# Voter identity: disks, clones and resumed incarnations

## Problem
A voter was a name and a random incarnation. Two things were wrong with that.

- Any process with the name was heard. After five voters had been moved, the five old machines held a cold start of
  their own, and one alone took its slot back every 2 s.
- Every restart and every passing sync error cost an incarnation. With a region down, that stopped writes until an operator came.

## Retiring disks
| Option | Result |
|---|---|
| A new ID in the log's identity file | Not built. Copies made before the upgrade would each get their own |
| A hash of the log's salt (chosen) | Every existing directory has one, and a recreated log gets a new one |
| The machine's ID | Not built. Reattaching a volume elsewhere would count as lost data |
| A retired disk counts as lost data in a cold start (the first design) | Leaves schedule 13 open: with three voters, two old machines and one restored disk are an intact majority. A mutation keeps this case |
| A retired disk takes no part (chosen) | Closes it within the fault model. The participant that was retired first was retired by a majority of the other slots, so an intact participant holds that record |

Moving a voter by copying its directory keeps the ID. So an admission also records a saved batch that the disk lacked
when it started, and an older copy counts as lost data. That delays an admission by one saved batch. A start counter
would have been free, but a copy that restarts often overtakes it.

Not closed: five copies taken at one time, or five old machines that still run release 0.1.0, started out of reach of the
cluster. Nothing on them differs from a power loss.

## Clones
Writing down why a clone is safe showed that it was not. A cold start admitted several incarnations at once, on the
assumption that whoever has the disk has ended its previous process. With A cloned to A2, {A2, B} and {A, C} were both
quorums. Now an incarnation counts only once the counting voter knows that its record is saved, and a cold start's
record is saved only when all that it names hold it. So that writes do not wait for a long catch-up, a voter that is far behind is left
out, which is safe if no record names its incarnation. Admission lost its own state through this, and a displaced process simply waits.

The simulator then found two ways to stall. A voter whose peers' addresses had been overwritten by old machines never
tried the configured ones again. And a restored voter preferred the processes that its old record named to the current ones.

## Resuming
The record on tmpfs holds the incarnation, epoch, vote, last confirmed position, watermark and last timestamp. It costs one
`pwrite` of 152 bytes for each report.

- The epoch must be in it although votes are durable, because a candidate can win before its own vote is on disk.
- The watermark must be, or a voter whose store had not synced its admission would not know of it.
- Rebuilding the previous process's clock needs a clock that survives it. Continuing the timestamps and ignoring older echoes does not.
- The log also stores the incarnation. Otherwise a record would outlive a run without it, such as a downgrade.
- A bare majority after a power loss still needs an operator: nothing then distinguishes a restored disk.

`/dev/shm` needs no setting. Checked against source and manuals, not run: systemd's `PrivateDevices=` bind-mounts the host's
`/dev/shm`, and logind's `RemoveIPC=` spares system users. containerd gives it to the pod, so it outlives a container but
not the pod. A missing record, or a runtime that gives each container its own boot ID, costs only a new incarnation.

## A full disk in a cold start
Counting that voter as lost data was simplest, and would lose a write with one more restored disk. So it reads its log and
votes from memory. If its log is the longest, as the last writer's often is, nobody can win, so it offers its batches to the
logs that they extend. Two rules came from that: a writer that has stepped down must drop a batch whose sync then fails,
and the vote ends the witness's incarnation, or it could later form a quorum with a clone's original. If its log
conflicts with every other, the cold start waits until its disk has room, or it is stopped and the quorum is forced.

Over 10,000 simulator seeds passed that design. A run of 100,000 broke it twice, both times with three voters:

- An intact voter, a witness and an empty disk formed a quorum. That retired the empty disk's predecessor with one old disk
  knowing of it, and after a restore of that one the old machines forked. A new disk is now named only under `force-quorum`.
- A voter failed between the pre-vote and its vote, so only one vote was durable, and the epoch was used again. The named voters' votes must now be durable.

## Forcing a quorum twice
After a forced start with three of five, every quorum is those three. So two of them hold every saved write, and the
condition is now that the other slots with an incarnation form no quorum, in any record that may be in force. It stays behind
`force-quorum`, since one restored disk would break it.
