# K899: the alert for a full disk leads to a runbook that erases the disk

**Found by** a tester who followed the manual after all six voters had run out of space.

**How it showed.** `TidemarkDiskFailing` named "Failed disk", which mounts an empty disk. Writes had stopped, so the erased voter was never admitted. The archives had dropped their history long before, with a warning in `status` but no alert.

**Cause.** There was no runbook for a full disk, and no metric for that warning.

**Fix.** The runbook "Full disk" enlarges the volume, and the alerts name it first. "Failed disk" requires that the other voters are admitted and have the history.
`TidemarkArchiveLacksSpace` fires from `tidemark_archive_lacks_space` and `tidemark_archive_evicted_cursors_total`, while the reserve is still free.

**Test.** `archive.TestRemovedFilesAreCopiedAgainAtOnceAfterTheVolumeIsEnlarged` checks the statistics behind both metrics. The test of the alert rules requires that a running cluster has them.
