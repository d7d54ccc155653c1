# K1248: files that move after a stop of the whole cluster leave entries

**Open.**

**Found by** a reviewer of the fix for [K1008](K1008-clone-hides-its-original.md), which caused it.

**How it shows.** All voters stop gracefully, their files are copied to new disks, and the machines reboot. The last three had no quorum to leave the roster. Their entries expire, and fail every confirmation until `fleet remove`.

**Cause.** A copy of a data directory gets a new location, since its original may still run.

**Why it is open.** A marker of a graceful stop could let the copy keep the location. But the original has the same marker and can start again, and then one hides the other from confirmations.
That is K1008, a false confirmation, which is worse than a failed one. For the same reason that fix was kept. The manual and the warning at the stop now name this case.

**Test.** `roster.TestNodeWithMovedFilesReplacesItsEntry` is expected to fail.
