# K1000: a region that catches up after an outage limits all writes

**Found by** a developer, by reading the code behind T24, and then in simulation.

**How it showed.** A region with two nodes was 10 s behind and gained on the journal, but lost ground in every fourth second. The other regions had 2,535 writes refused.

**Cause.** Any 600 ms in which the lag grew passed for a path that is too narrow. The writer then slowed all writes until the whole lag was gone.

**Fix.** The trend is measured over half of the lag, if that is longer.

**Cost.** A region that returns on a path that is too narrow is helped only after half of its lag.

**Test.** `sim.TestRegionThatReturnsSlowsNoOtherRegion`.
