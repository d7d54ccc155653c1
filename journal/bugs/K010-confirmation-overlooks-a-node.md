# K10: a confirmation succeeds while a node serves the old rule

## Found by
An independent model tester of release 0.2.0.

## Symptom
It happened after `fleet remove` of a `--serve-stale` replica or within `max-staleness`, with two replicas of one host name and path, and
after a repeated `admin upgrade`.

## Cause
Each of these dropped a node from the roster, or never added it, while the node could still answer.

## Fix
The commit that added format version 3 fixed it. A removal waits out the node's bound, and needs `--data-erased` for `--serve-stale`. A
location includes an ID of its data directory. The voters remember the nodes that an upgrade has found, and a disk of format version 1
serves nothing before a barrier.

One case remains: a `--serve-stale` node that starts cut off, with its whole data directory put back from
an older copy.

## Why the remaining case has no complete fix
`--serve-stale` has two requirements. (A) A node that restarts on its intact disk while cut off answers reads, after a reboot too. (B) It never answers from before a write that it has confirmed.

Let D be the image of its disk at time t0, and compare two executions:

1. The machine loses power at t0. It boots at t2, cut off.
2. The node runs on, and confirms write W at t1. The machine loses power, D is written back block by block, and it boots at t2, cut off.

At t2 the process has the same inputs in both: every block of the disk, and so every inode number and file time; the clock; a random new boot ID; an empty `/dev/shm`; and no message.
So it acts the same in both. (A) requires an answer from D in the first, and (B) forbids it in the second. The cluster cannot help: at t1 it cannot know of the later
restore, and at t2 it is unreachable. It could only never accept a confirmation from such a node, and then no confirmation of the fleet would ever succeed.
A time limit on stale starts gives up (A) after that time, and a staleness bound already offers that choice.

A fix therefore needs state that a restore does not revert, such as a hardware counter or a reachable peer, and the fault model guarantees neither.

The argument does not exclude checks that detect some restores. Neither of these was built:

| Check | Detects | Misses | Drawback |
|---|---|---|---|
| Inode number and birth time in `confirmed-index` | `cp`, `tar`, `rsync` | Volume snapshots, `cp -al` | Changes the file's format, and breaks (A) after a move to another volume or where those numbers are not stable |
| A copy of the index in `/dev/shm` | Any restore within one boot | A reboot or a new container | Every replica needs a tmpfs that outlives it |

Deleting `confirmed-index` from a restored directory makes the node wait for the cluster.

## Cost
Further steps for the operator, which the changelog lists.

## Test
In `test`: `TestRemovalWaitsOutTheBoundOfANodeThatIsOnlyCutOff`, `TestRemovalOfANodeThatServesStaleNeedsItsDataErased`,
`TestReplicaWithTheSameHostNameAndPathReplacesNoEntry` and `TestUpgradeFromFormatVersion1ForgetsNoReplica`.
`TestOlderCopyOfADataDirectoryServesNoStaleStart` in `internal/replica/roster` shows the remaining case, and is expected to fail.

## Real processes
None of the four scripts shows its fault. One was adapted to continue after the refused removal, and one to upgrade through 0.2.0.
