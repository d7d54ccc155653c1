# K1008: a copy of a node hides its running original from confirmations

**Fixed for a copy of the files, and open for a clone of the block device.**

**Found by** a model that checked the manual's limits against the code. A tester has repeated it on real processes: after `cp -a`, `put --wait-fleet` succeeded while the original answered with the old value.

**How it shows.** A data directory is copied to a host with the same name, address and path, and started while the original runs. Confirmations then wait only for the copy.
A connected original registers again within a commit. One that is cut off is omitted until it returns, and serves the old data, marked stale, up to its staleness bound. The manual said "for a moment".

**Cause.** A new process replaces the entry at its location, because at most one process can hold that data directory.

**Why it is open.** Compare a node that has lost power and started again with a block-level clone whose original is cut off. The new process has the same disk and a new boot ID in both cases, and the voters receive the same messages.
So a rule that keeps the original's entry also keeps that of every node that has lost power. Without a staleness bound that entry expires, and fails every confirmation until an operator removes it.
With a bound, confirmations would wait for the whole bound after each power loss, instead of until the node is back. Neither was built.

**Fix for a copy of the files.** A node records the inode and birth time of its data directory in `directory-stamp`. If they differ at a start, it takes a new `directory-id`, and so another location.
On real processes, a confirmation after `cp -a` now waits for the paused original. A directory that only 0.4.0 has used has no stamp, so its copy is not recognized.

**Cost.** If the files of a crashed node are moved to another disk, and the machine is rebooted, the earlier entry expires and needs `fleet remove`. So does a crash on a file system whose inode numbers change at a reboot.

**Test.** `roster.TestCopyOfADirectoryHasAnotherLocation`. For a clone, `roster.TestConfirmationWaitsForTheOriginalOfAClonedNode` is expected to fail.
