# K761: an archive that the disk limits copies removed files again

**Open. Found by** `main-edits --disk-size 8000000000`, in which a follower received 1,400 to 1,800 bytes for each write instead of 650.

**How it shows.** Busy voters keep fetching history from each other, across regions. It costs bandwidth and disk writes. No answer is wrong, and no write is lost.

**Cause.** The archive takes the space that the store leaves, and the store's size swings between checkpoints. The archive removes its oldest files when the space shrinks. When it grows, those files fit again, and another voter still has them.

**Workaround.** Set `history.bytes` to a size that fits beside the store at its largest. In a small cluster that gave 680 bytes instead of 937.

**Tried.** `experiments/deltas/archive-eviction.patch` does not copy a recently removed file. It gained nothing in that cluster, where the archive's space also fell to zero, which leaves real gaps.
A fix must make the archive leave room for the store's peak. See [Edits at the peak](../edits-at-peak.md#memory-for-a-full-run).

**Test.** `archive.TestFileThatWasJustRemovedForSpaceIsNotCopiedAgain` is expected to fail.
