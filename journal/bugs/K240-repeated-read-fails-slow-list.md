# K240: repeated reads make a list time out on a slow link

**Open.**

**Found by** an independent model tester of the fix of K205, which caused it.

**How it showed.** `tidemark list` of 6 MB at 270 KiB/s exceeded its timeout of 10 s for a page in 6 of 6 runs, and in none of 5 before that fix. It passes at 700 KiB/s. Release 0.2.0 fails with 2 MB.

**Cause,** by reading. The client sends a read again after 4 s, although its response is arriving, and the copies take the bandwidth of the next page. Like K238, it needs the progress of one stream, which gRPC does not report.

**No fix was tried.** K205's fix stays, because a read that never returns is worse.

**Test.** `client.TestListRequestsALargePageOnceOnASlowLink` is expected to fail.
