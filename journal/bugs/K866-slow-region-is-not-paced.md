# K866: below a few MB/s, the writer does not slow down for a region that falls behind

**Found by** a tester, on bde1430.

**How it showed.** With 1.5 MB/s of puts and a link of 20 Mbit/s, a region with two relays was 15 s behind after a minute, and its lag still grew.

**Cause.** A relay reports its progress only for 2 s after its store has written 512 KiB to disk. The store writes whole segments, so at a low rate the reports stop most of the time, and the writer forgets the region.
The relays also dropped their feeds, which was [K868](K868-relay-drops-healthy-voters.md).

**Status.** Open, and no fix has been built. The meter could count applied bytes, and a relay that is behind could always report.

**Test.** `forward.TestRelayReportsItsProgressThroughoutABusyJournal` is expected to fail.
