# K1006: `history.bytes` drops changes before their duration ends, and nothing says so

**Found by** reading the retention, for [K816](K816-set-voters-retires-the-history.md).

**How it showed.** With the defaults, a cluster at 20,000 writes/s keeps half an hour of its seven days. Only a lack of free space had a warning and a metric.

**Cause.** The size limit counted as part of the retention.

**Fix.** While a file that `bytes` has excluded would be unexpired, `status` warns and `tidemark_archive_limited_by_bytes` is 1. After a restart, that begins with the next such file.
It has no alert rule, since it is the normal state of a busy cluster.

**Test.** `archive.TestArchiveThatMaxBytesLimitsCoversNoLargerOne` and `archive.TestEqualArchivesCoverEachOtherWhileTheyDropFiles`.
