# K1173: a relay stays with the voter of a later region

**Found by** `sim.TestTree` with new seeds: 18 of 200 fleets of 60 replicas missed the bound for one fault, each with 15.2 ms for 14.8.

**Cause.** The product's. A bias of 4 ms divides the relays between the two voters of a region, but it also counted against voters of other regions.
After a pause of the second voter of us-west, a relay of sa-east stayed with eu-west, which is 5 ms later: 5 less 4 is below the margin of 3 ms. A fault of the other relay then cost those 5 ms and a pull.

**Fix.** That bias applies only between the voters of one region. All 200 seeds pass. No cost is known, and no run with real processes measured it.

**Test.** `sim.TestRelayReturnsToTheSecondVoterOfAnEarlierRegion` replays two of the seeds.

The [second cause](../two-paths.md#further-seeds), a joiner below two late replicas, did not appear in these seeds and is open as [K1292](K1292-late-replicas-stay-in-the-tree.md).
