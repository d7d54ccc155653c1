# K464: the lease clock stops for 25 ms where the simulator sees no outage

**Found by** the simulator, at seed 105553896270681 on 1e6196e.

**How it shows.** Half a second after an election, beside a change of the voters and several other faults, one batch stops the lease clock for 25 ms. The check of I15 allows none there. A lease then lasts that much longer.

**Open.** The cause is not known. It may be the writer, or the simulator's record of when that writer lacked a quorum.

**Test.** `sim.TestLeaseClockStopsOnlyDuringAnOutage` replays the seed, and is expected to fail.
