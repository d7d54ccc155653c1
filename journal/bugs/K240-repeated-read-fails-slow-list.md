# K240: repeated reads make a list time out on a slow link

**Found by** an independent model tester of the fix of K205, which caused it.

**How it showed.** `tidemark list` of 6 MB at 270 KiB/s exceeded its timeout of 10 s for a page in 6 of 6 runs, and in none of 5 before that fix. It passes at 700 KiB/s. Release 0.2.0 fails with 2 MB.

**Cause.** The client sent a read again after 4 s, although its response was arriving, and the copies took the bandwidth of the next page.

**Fix.** That of K238: the time in which a message is arriving is no silence. The list then passed, but `export` still timed out, as it had before K205, because pages that were
requested ahead shared the link. After a page that has taken 1 s, `List` now requests the next one alone.
That still failed if a small first page preceded large ones. After waiting 2 s for a page, `List` therefore cancels its read-ahead, and requests the remaining pages one at a time.

**Cost.** No read-ahead while one page takes 1 s or more, nor for the rest of a list after such a wait.

**Test.** `client.TestListRequestsALargePageOnceOnASlowLink` and `TestListRequestsOnePageAtATimeOnASlowLink`. With real processes `list` and `export` each end after 23 s and 6.15 MB.
`TestListEndsAReadAheadThatDelaysItsNextPage` covers the small first page. That `export`, of 16 MB at 700 KiB/s, timed out before the change and ends after it.
