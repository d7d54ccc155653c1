# K1033: receipts let a node's own writes delay it beyond the result timeout

**Found by** a tester, in the unreleased fix of [K869](K869-lagging-node-refuses-writes.md).

**How it showed.** A relay had 16 Mbit/s, other nodes wrote 8, and a client offered 13.6 through the relay. The lag stayed at 21 to 25 s, and after 35 s every write was `unknown`: 6,462 in all.

**Cause.** The writer only compares the nodes' delays. Its receipts kept the node's windows open even when that node's own writes were the excess.

**Fix.** A node holds further receipts back while its writes with receipts exceed 1 MiB plus what it has applied in about the last 3 s. The same load then had a lag of at most 10 s and no unknown write. A closed loop of 4,000 writes had 9 s instead of 28.
A limit on the delay was rejected on paper: that loop sends 20 s of the link before any delay shows.

**Cost.** A node whose writes are a share `s` of the journal forwards at its full rate only up to a lag of about 3 s / `s`, which is 18 s for a sixth. A saved write through a saturated node takes about 11 s.

**What remains.** Three runs of the closed loop shared saturated cores. One had 129 unknown writes, and one had 809 refused as `unavailable` in its first 5 s. Neither was traced.
With a handover every 8 s, a lagging node refused 529 and 1,059 writes as `overloaded` in two runs, against 352 in one run without this bound.
A reviewer did not list these as a known issue: both outcomes are documented for an overload, and no deterministic case exists.

**Test.** `sim.TestOwnWritesKeepTheLagOfANodeBelowTheResultTimeout`.
