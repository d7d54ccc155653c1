# K869: a node that is behind refuses writes as its clients' overload

**Found by** a tester at the full size, on bde1430.

**How it showed.** A region whose relay had fallen behind saved 30 of 3,333 writes/s, and once none for two minutes.

**Cause.** A node learns that a write is saved when it applies the batch. Its send window took that latency for a queue on the way to the writer, although the node's own lag caused it, and shrank.

**Fix.** The writer sends such a node a receipt for each message once it has applied the batch. The receipt ends the write's time in the window, and its resends. The outcome still comes from the journal.
A lag that the nodes with most of the writes share gets no receipts, because it does show the journal's capacity. [The design](../flow-control.md#a-node-that-is-behind) has the alternatives.

**Cost.** One additive field, and one small message for each forwarded one while a node lags. A writer or a node of 0.4.0 behaves as before.

**Tests.** `sim.TestNodeThatCatchesUpRefusesNoWrite`, `sim.TestPeakIsNotRefusedAfterAStall`, `sim.TestWithheldReceiptsBlockNoWindowForTheWholeLag`, `voter.TestWriterSendsAReceiptToAForwarderThatLags` and `forward/receipt_test.go`.
