# K276: an import of large records after small ones times out on a slow link

**Found by** an independent model tester of the fix of K266.

**How it showed.** At 1 MB/s, 600,000 small records were saved, and the values of 100 kB that followed timed out.

**Cause.** The limit of 96 chunks kept the small records far below the window, so each was fast and enlarged it. The window reached a size that the link had never carried.
The estimate of 32 bytes for each operation also overstated what small records had sent, and one chunk could exceed the window by its whole size.

**Fix.** A fast chunk raises the window to at most twice the bytes that were in flight with it. The estimate is the encoded 8 bytes. A chunk starts only if it fits, or if none is in flight.

**Test.** `bulk.TestLargeRecordsAfterSmallOnesStayWithinTheTimeout`. The case with real processes failed before the fix and passes after it, as do values of 1 MB at 0.3 MB/s.
