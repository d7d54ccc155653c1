# K869: a node that is behind refuses writes as its clients' overload

**Found by** a tester at the full size, on bde1430.

**How it showed.** A region whose relay had fallen behind saved 30 of 3,333 writes/s, and once none for two minutes.

**Cause.** A node learns that a write is saved when it applies the batch. Its send window takes that latency for a queue on the way to the writer, although the node's own lag causes it, and shrinks.

**Status.** Open, and no fix has been built. The window could subtract the node's lag from each sample.

**Test.** `sim.TestNodeThatCatchesUpRefusesNoWrite` is expected to fail. A backlog of 5 s shows the bug there, and one of 2 s does not.
