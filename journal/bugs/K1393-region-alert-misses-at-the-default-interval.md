# K1393: with Prometheus's default intervals, `TidemarkFleetRegionExpired` misses most lost regions

**Found by** a tester who used the manual's scrape configuration, on 10bfdb47. bde1430 has it too.

**How it showed.** Five regions lost all replicas, and the alert fired for one.

**Cause.** At one scrape a minute, `delta` over 2 minutes is positive for one minute on each voter. Their scrapes are staggered, and the rule needs all at one evaluation.

**Fix.** The rule subtracts the least count of the last 5 minutes. Unlike `delta`, that does not extrapolate.

**Cost.** Losses that are spread over up to 5 minutes now page too.

**Test.** `test.TestAlertForAnExpiredRegionOutlastsTheDefaultIntervals`.
