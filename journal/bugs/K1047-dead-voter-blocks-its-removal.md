# K1047: a dead voter blocks its own removal among equal archives

**Found by** a tester of the [rule for retiring disks](../history-coverage.md), on real processes. That rule introduced it.

**How it showed.** A dead voter's last report had only changes that the limits had dropped since. `set-voters` to new voters timed out, and `replace-voter` was refused.

**Cause.** A new voter has seen no file expire, so it reported no age. The tolerance for the size used the dead voter's largest file of 4 KB, while the others dropped files of 2 MB.

**Fix.** A remaining voter also covers the dead one if it has the oldest change of a running, leaving voter that does. The tolerance is at least two full files.
Files of more than twice the full size, which take an archive under 1 GiB or a very large transaction, can still delay the removal until later writes.

**Test.** `consensus.TestNewVoterCoversAStoppedOneThroughALeavingOneThatHasSeenItsChangesExpire` and `archive.TestFullArchiveCoversTheLastReportOfAnEqualOneWithSmallFiles`.
