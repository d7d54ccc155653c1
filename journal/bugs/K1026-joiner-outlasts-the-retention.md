# K1026: a joiner whose copy outlasts the retention never completes

**Open.** It is the rest of [K867](K867-lagging-replica-gets-whole-values.md).

**Found by** a tester, on ca5a643b. On bde1430 the joiner was not ready after 153 s either.

**How it shows.** A replica joins 45 MB of data on 8 Mbit/s, under 200 edits/s, from a source with a retention of 20 MiB. It copies the index every 33 s, and is still stale after five snapshots. With 2 GiB it is live after 82 s.

**Cause.** An edit of a base that the joiner lacks travels whole, so the joiner lags by up to the time of a full copy. Past its trim point the source has the delta, but not its result.
The joiner cannot decode it and takes another snapshot, and the edits in the meantime have replaced the values that it had copied.

**No fix was tried.** The source would have to retain the history for a whole copy, which has no bound, or the joiner would have to apply a batch without some of its values, which the hash chain covers.

**Workaround.** Raise the source's retention until it covers the copy.

**Test.** `subscription.TestJoinerBehindTheTrimPointContinuesWithoutABase` is expected to fail.
