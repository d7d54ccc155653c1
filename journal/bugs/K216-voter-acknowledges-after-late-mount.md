# K216: after a late mount a voter acknowledges writes on the hidden disk

**Found by** an independent model tester of the fix of K127, with real processes and mounts.

**How it showed.** After a mount on a running voter's data directory, a saved write was in only one of the three logs that a restart can see.
`/readyz?strict` failed only after 5 to 10 s. After a mount on `wal`, it still passed 65 s later. Mounts on all three voters, 5 s apart, lost 25 of 25 records at the next restart.

**Cause.** `vfs.DirectoryGuard` checked only operations on a path. The log's open segment is written and synced through its descriptor, and its link count stays 1.

**Fix.** A file records the directories on its path when it is opened. After each sync the guard compares them with what the path leads to now, and a missing or different
directory fails the sync. That is a sync that fails after a complete write, which the voter already handles (I3).

**Rejected.** A check before the sync misses a mount during it. A periodic check leaves a window. The guard's own table of directories would accept
one that the node has created again, which does not hold the open file.

**Cost.** Two `stat` calls for each sync of the log: 4.1, 4.4 and 3.2 µs in three runs of 20,000. A direct write of 4 KiB with its sync took 381, 460 and 462 µs
without the check and 409, 462 and 457 µs with it (means of 500, alternating, on a busy machine). Writes from before the mount are still on the hidden disk.

**Test.** `vfs.TestGuardRefusesToSyncAnOpenFileInAReplacedDirectory`, with a mutation.

**Real processes.** Bind mounts on the writer's data directory, on its `wal`, on the `wal` of both followers, and on all data directories. Before the fix the next write
was saved in each case. Now it is refused, or waits if the followers are affected. `/readyz?strict` failed at the first check, 1.5 s after that write, and every voter
recovered without a restart after the unmount.
