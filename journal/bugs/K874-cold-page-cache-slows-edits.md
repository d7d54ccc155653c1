# K874: a cold page cache cuts the rate of edits

**Found by** a tester at the full size, on bde1430.

**How it showed.** For 30 s after an import, the cluster saved 1,300 edits/s. Nodes read 130 to 510 MB/s, and a batch took up to 18 ms to apply instead of 1.3. Each joiner repeats this once it is complete.

**Cause.** It is inferred, and not shown. Imported and copied files bypass the page cache. Under many cold reads, four of them make a node load a whole segment, 16 at a time, and those loads compete with the reads that edits wait for.

**Status.** Open, and no fix has been built. The cause needs a measurement at the full size first.

**Test.** `segment.TestScatteredColdReadsLoadOneSegmentAtATime` is expected to fail. It shows only the supposed mechanism, and not the loss of throughput.
