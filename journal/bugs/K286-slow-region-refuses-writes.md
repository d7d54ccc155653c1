# K286: a region whose path is slower than an import falls behind, and refuses writes

**Found by** the benchmarks: at about 200,000 offered writes/s, and twice in an unpaced import. See [flow control](../flow-control.md#refusals-in-one-region-under-overload).

**How it shows.** The nodes of one region fail writes with "no writer is reachable", although they are connected to the writer. No write is lost, and each outcome is true.

**Cause.** Three rules combine.

1. The writer's window follows the quorum. Its pacer needs frequent writes of other clients, and ignores the slowest nodes. So nothing limits the journal to the rate of a path that the quorum does not need.
2. A node learns a write's result from its own copy of the journal, so each result waits behind the whole backlog. After 15 s the write is `unknown`.
3. Meanwhile the node's window of 4.5 MiB for bulk writes stays full. `Session.Tick` takes a queue that has not moved for 3 s for the lack of a connection, and refuses the writes in it.

**Real processes.** One voter's region had 24 Mbit/s, and another region imported 36 MB in 1.5 s. Of 20 concurrent writes of 400 kB on that voter, 8 were refused after 3 s. The other 12, and one small write, were `unknown` after 15 s.
Without the limit all were saved. One run each. This does not show why the path was slow in the benchmarks, which were not repeated.

**Fix.** Voters and relays report their progress, and the writer [paces writes to a region that falls behind](../flow-control.md#following-the-measured-capacity).
A node that still applies batches no longer takes its full window for the lack of a connection. Its writes wait for up to 14 s, and are then refused as overloaded.

Pacing to the slowest node had been rejected, because one slow node would limit every client (I11). The rule therefore uses each region's best node, and a region with one reporting node slows only bulk writes.
Such a region, or one that takes less than a quarter of an ordinary load, can still fall behind. That is a choice: the other regions stay available.

**Tests.** `sim.TestLoadOfAnImportLetsARegionWithASlowerLinkSaveBulkWrites`, which was expected to fail, and `sim.TestImportFollowsTheSlowestRegion`.
