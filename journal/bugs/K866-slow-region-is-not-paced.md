# K866: below a few MB/s, the writer does not slow down for a region that falls behind

**Found by** a tester, on bde1430.

**How it showed.** With 1.5 MB/s of puts and a link of 20 Mbit/s, a region with two relays was 15 s behind after a minute, and its lag still grew.

**Cause.** A relay reported its progress only for 2 s after its store has written 512 KiB to disk. The store writes whole segments, so at a low rate the reports stopped most of the time, and the writer forgot the region.
The relays also dropped their feeds, which was [K868](K868-relay-drops-healthy-voters.md).

**Fix.** The meter counts the bytes of the batches that the store applies. A region that takes less than 256 KiB/s still sends no reports, and slows nobody.

**Test.** `forward.TestRelayReportsItsProgressThroughoutABusyJournal`.
