# K874: a cold page cache cuts the rate of edits

**Found by** a tester at the full size, on bde1430.

**How it showed.** For 30 s after an import, the cluster saved 1,300 edits/s. Nodes read 130 to 510 MB/s, and a batch took up to 18 ms to apply instead of 1.3. Each joiner repeated this once it was complete.

**Cause.** Imported and copied files bypass the page cache. The reads of the edits' bases counted as heavy cold reads, so four of them made a node load a whole segment, 16 at a time.
Those loads delayed the reads that edits wait for, and the flushes on the same goroutine. `experiments/disk` showed 55 KB read for each edit.

**Fix.** While edits arrive, a segment is loaded only after 256 reads, and one at a time. An edit then reads 3.7 KB. Files stay open between reads. [The measurements](../cold-reads.md#bases-of-edits) include the cost.

**Test.** `segment.TestScatteredColdReadsLoadOneSegmentAtATime` and `segment.TestColdReadsShareOneDescriptorUntilTheRemoval`.
