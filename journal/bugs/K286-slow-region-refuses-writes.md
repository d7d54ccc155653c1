# K286: a region whose path is slower than an import falls behind, and refuses writes (open)

**Found by** the benchmarks: at about 200,000 offered writes/s, and twice in an unpaced import. See [flow control](../flow-control.md#refusals-in-one-region-under-overload).

**How it shows.** The nodes of one region fail writes with "no writer is reachable", although they are connected to the writer. No write is lost, and each outcome is true.

**Cause.** Three rules combine.

1. The writer's window follows the quorum. Its pacer needs frequent writes of other clients, and ignores the slowest nodes. So nothing limits the journal to the rate of a path that the quorum does not need.
2. A node learns a write's result from its own copy of the journal, so each result waits behind the whole backlog. After 15 s the write is `unknown`.
3. Meanwhile the node's window of 4.5 MiB for bulk writes stays full. `Session.Tick` takes a queue that has not moved for 3 s for the lack of a connection, and refuses the writes in it.

**Real processes.** One voter's region had 24 Mbit/s, and another region imported 36 MB in 1.5 s. Of 20 concurrent writes of 400 kB on that voter, 8 were refused after 3 s. The other 12, and one small write, were `unknown` after 15 s.
Without the limit all were saved. One run each. This does not show why the path was slow in the benchmarks, which were not repeated.

**Why it is open.** No small change is safe. Each option below was rejected on paper.

- Pacing to the slowest path would let one slow node or link limit every client, against I11.
- Letting writes wait behind a full window removes only step 3. A silent partition also leaves the window full, so a write would wait longer than the promised 3 s for a connection. In the run above, the safe refusals would have become `unknown`.
- Results on the forwarding stream would pass the backlog, but a client could then not read its own write on that node. That is also a change of the protocol.

**Workaround.** Keep imports below the rate of the slowest region's link, or write through another region until this one has caught up.

**Test.** `sim.TestLoadOfAnImportLetsARegionWithASlowerLinkSaveBulkWrites` is expected to fail. It runs the voters' cores and the forwarding sessions in simulated time. Its control, with an equal link, passes.
