# K867: a replica that is far behind gets whole values, and never catches up

**Found by** a tester, on bde1430, and again at the full size.

**How it showed.** A replica followed 1,500 edits/s of 15 KiB values on links of 30 Mbit/s. After a partition of 30 s its lag grew from 34 s to 114 s, and a joiner never became live. With two relays, the writer cut all writes to about 400/s.

**Cause.** A node keeps the latest 32 MiB of deltas, and sends older batches whole, which takes several times the bandwidth. A joiner accepts no deltas until it has every value.

**Status.** Open, and no fix has been built. Nodes could keep the deltas for the whole retention, or encode them again, and a joiner could fetch only the bases that it lacks.

**Test.** `subscription.TestEditCostsALaggingSubscriberNoMoreThanACurrentOne` is expected to fail. It does not cover the joiner.
