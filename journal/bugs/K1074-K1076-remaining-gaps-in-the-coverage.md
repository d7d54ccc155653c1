# K1074 to K1076: three remaining faults in the retirement of a stopped voter

**Found by** a tester of the fixes of K1043 to K1047, on 8b33a110. Each repeats on real processes, and passes without its trigger. bde1430 has no such check, so it loses this history too, and does not block.

| Bug | How it showed | Cause, from the code | Likely fix |
|---|---|---|---|
| K1074 | Two voters had the whole history. One stopped, and a read found a damaged file on the other. `remove-voter` exited 0, and 6 of 105 changes were lost | `findUnconfirmedCursor` counts a damaged file as held unless it is pending, and any source that is complete within its own limits ends that | Count it only if every voter has confirmed that it lacks the span |
| K1075 | The only voter with a large archive was cut off from another while its archive was empty. It stopped, and that other one became the writer. `remove-voter` exited 0, and 59 of 90 changes were lost | An empty archive requires nothing, and the writer accepts that report however old it is | An empty archive reports its cursor and its limits |
| K1076 | All voters lacked the same file, and one died. `set-voters` to new voters timed out, although they had the same files | A new voter takes a gap for shared only once every source has answered | Take the gap from a running voter that has confirmed it |

**Status.** Open, and no fix has been built. The first two need voters with different `[history]` settings or disks.

**Tests.** `archive.TestArchiveWithADamagedFileCoversNoStoppedVoter`, `archive.TestLastReportOfAnEmptyArchiveRequiresItsLaterChanges` and `archive.TestNewArchiveCoversAStoppedVoterWithTheSameGap` are expected to fail.
