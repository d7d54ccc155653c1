# K1074 to K1076: three remaining faults in the retirement of a stopped voter

**Found by** a tester of the fixes of K1043 to K1047, on 8b33a110. Each repeats on real processes, and passes without its trigger. bde1430 has no such check, so it loses this history too, and does not block.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| K1074 | Two voters had the whole history. One stopped, and a read found a damaged file on the other. `remove-voter` exited 0, and 6 of 105 changes were lost | A damaged file counted as held unless it was pending, and any source that was complete within its own limits ended that | A damaged file counts only after a merge with every voter |
| K1075 | The only voter with a large archive was cut off from another while its archive was empty. It stopped, and that other one became the writer. `remove-voter` exited 0, and 59 of 90 changes were lost | An empty archive required nothing, and the writer accepted that report however old it was | A stopped voter may have any change within its limits |
| K1076 | All voters lacked the same file, and one died. `set-voters` to new voters timed out, although they had the same files | A new voter took a gap for shared only once every source had answered it | The writer takes the gap from any voter that has confirmed it |

**Fix.** The [rule](../history-coverage.md#the-rule) is replaced by a comparison of the exact spans. Reading found one more fault: a change counted as absent although a voter that lagged would still archive it.

**Cost.** Each report among voters has about 25 bytes more, and 20 for each gap, up to 64 gaps. A file that is damaged on every voter blocks a removal until all voters have answered, which can take a minute.

**Tests.** `archive.TestArchiveWithADamagedFileCoversNoStoppedVoter`, `archive.TestLastReportOfAnEmptyArchiveRequiresItsLaterChanges`, `archive.TestNewArchiveCoversAStoppedVoterWithTheSameGap` and `archive.TestRandomRetirementsLoseNoChangeWithinTheLimits`.
