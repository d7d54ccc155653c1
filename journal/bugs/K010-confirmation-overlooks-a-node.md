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
a snapshot of its volume.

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

A second model checked this argument, and found no gap for a block-level restore. It also holds for a copy that was taken after a clean stop, since a node that stayed stopped has the same disk.
Encrypting the store with a key that each confirmation replaces does not help: (A) needs that key on the disk.
A third model reader checked refusals: refusing each cut-off start, or each after a reboot, gives up (A). No complete fix is left to try; the copy in `/dev/shm` below would cover only one boot.

## File-level copies
The argument does not apply to `cp`, `tar` or `rsync`, which give each file a new birth time. `confirmed-index` is a new file at each write, and now holds its own birth time.
A node whose file has another one waits for the cluster, as if the file were absent. The inode number was left out, because some file systems do not keep it across mounts.

The check misses volume snapshots, hard links (`cp -al`), file systems without birth times, and copies of a file that an earlier build wrote. Emptying `confirmed-index` in such a copy makes the node wait.
A copy of the index in `/dev/shm` would detect any restore within one boot. It was not built, because every replica would need a tmpfs that outlives it.

## The original of a copy
An independent model tester of that fix found that the original still served the old rule. The replica ran on a `cp -a` copy at the same path, replaced the original's entry, and confirmed a withdrawal.
Started on the original while cut off, it answered from before that, and the confirmation had reported no node.

The original cannot know of the copy, but the copy knows that it is one. A node whose `confirmed-index` is invalid now stores a new `directory-id`, with or without `--serve-stale`.
The original's entry thus stays, and confirmations wait for it or report it as expired until `fleet remove --data-erased`.

The first version refused to start if it could not store the ID. The next tester showed that a copied voter on a full or read-only disk then blocked a cold start.
Such a process now keeps its ID in memory and never changes the invalid file, so its successor takes a new ID too. That costs one more entry that expires, and a start that needs the writer.

That tester also followed the manual's removal step while the node was stopped. Both entries have its name, so both were removed, and the copy could then serve an old rule.
The command now refuses that ([K306](K306-removal-takes-the-entry-of-a-copy.md)).

An undetected copy still takes over the entry. For a volume snapshot the argument above applies with the roles swapped: the copy cannot tell that it is not the original.
The manual now says to empty `confirmed-index` instead of deleting it. An absent file is no sign of a copy: a revocation and a crash during the first start leave none either, and each would then leave an expired entry.
Moving the replaced row aside at the registration was rejected on paper, because a confirmation in progress would miss the new row.

## Cost
Further steps for the operator, which the changelog lists. A `--serve-stale` node needs the writer for its first start after its directory was copied to another volume. So it does after a rollback,
because earlier builds take the longer file for damaged, and at every start on a file system that changes birth times.
Each such start, and one with a damaged `confirmed-index`, also leaves an entry that expires.

## Test
In `test`: `TestRemovalWaitsOutTheBoundOfANodeThatIsOnlyCutOff`, `TestRemovalOfANodeThatServesStaleNeedsItsDataErased`,
`TestReplicaWithTheSameHostNameAndPathReplacesNoEntry` and `TestUpgradeFromFormatVersion1ForgetsNoReplica`.
In `internal/replica/roster`: `TestFileLevelCopyOfADataDirectoryServesNoStaleStart`, `TestCopyOfADataDirectoryLeavesTheEntryOfItsOriginal` and `TestCopyThatCannotStoreItsDirectoryIDNeverTakesTheEntryOfItsOriginal`, each with a mutation.
`TestOlderCopyOfADataDirectoryServesNoStaleStart` and `TestVolumeSnapshotLeavesTheEntryOfItsOriginal` show the remaining case in both directions, and are expected to fail.

## Real processes
None of the four scripts shows its fault. One was adapted to continue after the refused removal, and one to upgrade through 0.2.0.
A replica that was restored with `cp -a` served the old rule before the birth time was checked. It now refuses after `cp -r`, `cp -a`, `tar` and a copy over the existing files,
and still serves after a SIGKILL, a rename, a `chmod` and an upgrade.
After a run on a copy, the confirmation reported "4 of 4" and no expired node. It now reports the original as expired, also if the copy runs without `--serve-stale`. One run each.

## Closed by removal

A restored disk is bit for bit that of a node which lost power, so no check closes the remainder. `--serve-stale` is [removed](../serving-state.md), with the tests above.
Their successors are `config.TestServeStaleIsRefusedWithTheUpgradeStep`, `test.TestReplicaThatStartsCutOffAnswersNoRead` and `test.TestUpgradeWaitsForANodeThatHadServeStale`.
