# K761: an archive that the disk limits copies removed files again

**Found by** `main-edits --disk-size 8000000000`, in which a follower received 1,400 to 1,800 bytes for each write instead of 650.

**How it showed.** Busy voters kept fetching history from each other, across regions. It cost bandwidth and disk writes. No answer was wrong, and no write was lost.

**Cause.** The archive takes the space that the store leaves, and the store's size swings between checkpoints. The archive removed its oldest files when the space shrank. When it grew, those files fitted again, and another voter still had them.

**Fix.** Changes that were removed for their size are not copied again until nothing has been removed for ten minutes. That wait ends at once if the space grows by more than the store's size and 512 MiB, as it does when the volume is enlarged.
It also covers the changes that were skipped while there was no space at all.

In five disk-limited runs of a tester, no file was copied again. Release bde1430 copied 25 in one. The benchmark that found it was not repeated.

**Tried before.** `experiments/deltas/archive-eviction.patch` covered only removed files. It gained nothing in a small cluster, where the archive's space also fell to zero. See [Edits at the peak](../edits-at-peak.md#memory-for-a-full-run).

**Test.** `archive.TestFileThatWasJustRemovedForSpaceIsNotCopiedAgain`, which was expected to fail, and `TestRemovedFilesAreCopiedAgainAtOnceAfterTheVolumeIsEnlarged`.
