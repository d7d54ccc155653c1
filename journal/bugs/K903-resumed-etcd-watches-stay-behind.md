# K903: etcd watches that resume from a few seconds earlier stay behind

**Found by** a tester, whose thousands of watches reconnected around a compaction and a partition on a saturated machine.

**How it showed.** Over a third were still behind 60 s after the writes had ended, without an error, also in regions that were never cut off.

It needs no fault. At 20,000 writes/s, 10,000 watches of one service each start 200,000 revisions back, half of them with `prev_kv`. After 60 s, 741 had received a write from after their start, and 178 had failed as compacted.

**Cause.** That of [K893](K893-lagging-watches-multiply.md), and not of K892 as was supposed. Each watch read every batch since its revision, and the watches evicted each other's batches from the cache.

**Fix.** That of K893. In the same run, 6,423 watches have a later write after 2 s and 9,936 after 10 s. That is about the number whose keys were written in that time. None failed, and no key skipped a version.

**Test.** `service.TestLaggingWatchSkipsTheChangesOfOtherKeys`.
