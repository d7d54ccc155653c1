# K867: a replica that is far behind gets whole values, and never catches up

**Found by** a tester, on bde1430, and again at the full size.

**How it showed.** A replica followed 1,500 edits/s of 15 KiB values on links of 30 Mbit/s. After a partition of 30 s its lag grew from 34 s to 114 s, and a joiner never became live. With two relays, the writer cut all writes to about 400/s.

**Cause.** A node kept the latest 32 MiB of deltas, and sent older batches whole, which takes several times the bandwidth. A joiner accepted no deltas until it had every value.

**Fix.** A node keeps the deltas for its whole retention, and for up to 3 minutes past the trim point, in temporary files. [The design](../delta-log.md) compares that with encoding them again.
A joiner tells its source which versions it lacks, and receives only the edits of those whole.

**Result.** The same replica is current 45 s after the partition, on a link that carries 1.9 times the deltas.

**Cost.** Under edits, every node writes an eighth more, and uses up to the retention's `bytes` of its free disk space. Trimmed text can stay in those files for 4 minutes, unless it is purged or compacted. A source that has restarted has only whole values for its earlier batches.

**Tests.** `subscription.TestEditCostsALaggingSubscriberNoMoreThanACurrentOne`, `subscription.TestJoinerReceivesWholeOnlyTheValuesThatItLacks`, and those of `store/delta_log_test.go` and `replica/replay_test.go`.
