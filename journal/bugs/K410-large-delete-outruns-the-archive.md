# K410: a delete of two million keys can be trimmed before any voter archives it

**Found by** reading the store's limits against the promise of [K363](K363-archives-fall-behind.md). It was not run at that size.

**Cause.** A store ignored the archive's pin once two million changes were unarchived. A few small requests can delete that many keys, so no throttle of requests prevents it.
Each voter would then trim them after 5 s, while its archive was still copying the deleted values.

**Fix.** Deletes count toward that limit only by their bytes. The keys that existed bound their number, so the pin stays bounded.

**Test.** `archive.TestBacklogCountsPutsButOnlyTheBytesOfDeletes`, with a mutation.
