# K1080, K1081: what remains of K1033 and K1034

**Found by** a tester of their fixes, on 8b33a110. Both are regressions of the receipts that fixed K869, and bde1430 has neither.

**K1080.** A client offered more than a replica's link carried, while 300 edits/s of 50 KB documents entered elsewhere. After 25 s no write through that replica was confirmed: 6,000 were unknown, at a lag of 22 to 29 s. bde1430 had none, at 5 s.
`recordAppliedSize` credits a value's whole size, so a delta of 100 bytes on the link earns 50 KB of receipt window.

**K1081.** A schema was set, and deleted a second later, beside a replica that was 5 s behind. It refused 65 valid writes. By the code, the writer judges a resent write by the current schemas, which are empty again, and sends the receipt that lets the node drop the values.

**Fix of K1080.** Both sides of the window count bytes on the link. A batch earns its packed size if it has deltas, and otherwise its stored size. A write takes its size with encoded values.
Changing only the first would have throttled a lagging node's own edits, which would have cost 50 KB and earned 100 bytes.
The exact size in transit was rejected: a batch is compressed across its entries, and one write's share of that is unknown.

**Fix of K1081.** The writer keeps one bit for each write that it has answered with "the schemas changed", beside the bit that detects a duplicate. That replaces the second evaluation of the schemas.

**Results.** These are the scenarios of `experiments/overload`, on four cores of a busy machine. The builds alternated, mostly beside a second cluster.

| Three runs | Before | After |
|---|---|---|
| K1080: unknown writes in 45 s | 2,834; 6,169; 8,923 | 0 (in 30 s); 0; 1,604 |
| K1081: writes refused as unavailable | 60; 83; 69 | 0; 0; 0 |

The replica refuses the excess as overloaded instead, and a saved write takes up to 9 to 14 s. In the run with unknown writes, the feed carried only 370 writes/s at the end, against about 600 in the others.
With three clusters on those cores, both builds, the control and bde1430 all had thousands of unknown writes.

**Cost.** One more size computation for each forwarded write. The simulator's links charge uncompressed sizes, so it now tells its sessions that measure.

**Tests.** `forward.TestReceiptWindowCountsEditsAtTheirSizeOnTheLink` and `sim.TestLaggingNodeKeepsTheValuesThatItMustValidateAgain`.
