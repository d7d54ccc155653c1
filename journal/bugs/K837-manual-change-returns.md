# K837: a manual change of the files returns at every fourth write

**Found by** a model tester, who added or removed a file in `DIR/current`.

**Symptom.** The next write corrected it. Three confirmed writes later, Traefik served the added route again, or lacked the removed one.

**Cause.** A reused tree was updated by the difference of the records, on the assumption that it still had the earlier ones.

**Fix.** A switch lists the reused tree. It keeps a file only if its inode, size, mode and time are those that the agent has written for the key's version, and replaces the rest.

| Option | Why not |
|---|---|
| The times of the directories alone | They miss an edit in place, which hard links spread to all trees |
| inotify | A user has 128 instances by default, and it misses changes through NFS |

**Cost.** A switch takes time in proportion to the number of files. To bound the CPU time, switches are four times the duration of that listing apart, up to 1 s.

These are the times of a switch with one changed key on tmpfs, in three alternating runs:

| Files | Before | After |
|---|---|---|
| 200 | 0.18, 0.17, 0.23 ms | 1.3, 1.1, 1.2 ms |
| 20,000 | 0.15, 0.13, 0.14 ms | 63, 67, 64 ms |

**Test.** `files.TestEachSwitchUndoesTheChangesOfOtherPrograms`. `TestSwitchTouchesOnlyTheChangedFiles` asserted that a removed file stays missing, and is replaced by `TestSwitchWritesOnlyTheChangedFiles`.
