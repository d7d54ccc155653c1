# K998: a step to the peak is refused if a node pauses meanwhile

**Found by** a developer, in simulation, with the pauses that hosts cause at the full size.

**How it showed.** At 307 MB/s through six nodes that each paused for 50 to 500 ms about every 2 s, 11 of 23 runs refused up to 1,300 of 25,000 writes in 5 s. The links had twice the needed bandwidth.

**Cause.** The farthest node needs 17 MB in flight, and an idle window had 8 MiB. Its client's writes therefore became bulk, and all moved to the bulk window, which also began at 8 MiB while the live one stayed empty.
Each doubling takes a round trip of 340 ms, and a write is refused after 500.

**Fix.** A window without a queue keeps room for 50 MB/s over its base latency, up to 16 MiB, and gives that up at the first queue. The bulk window starts at the live one's size when small writes move there.
The first change leaves 3 such runs, and both leave 1, with 158 refusals. Refusing nothing while the path shows no queue was also tried, and added nothing to these.

**Cost.** A sudden flood of a slow cluster can put twice as much in flight from a distant node.

**Test.** `sim.TestStepToThePeakIsNotRefusedBetweenRandomPauses`.
