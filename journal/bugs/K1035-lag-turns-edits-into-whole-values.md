# K1035: one burst can leave a relay behind for as long as its clients edit hot keys

**Open.** Found by a tester. bde1430 has it too.

**How it showed.** A relay had 16 Mbit/s and a steady load of 4, with 400 edits/s of 50 documents through it. In 3 of 10 runs it was still 19 to 38 s behind 90 s after a burst of 10 or 20 MB elsewhere, with thousands of unknown writes.
With 1,000 documents, one run had no refusal. Most failing runs also lacked CPU time.

**Probable cause.** A node encodes a value against the versions in its own store. After about 3 s of lag, a hot key's delta exceeds an eighth of the value, so the node sends whole values, which then fill its feed.

**Fix.** None was tried. The node could encode against its own pending writes, or the writer could encode whole values again.
The bound of [K1033](K1033-own-writes-exceed-the-result-timeout.md) limits the lag that such writes add, but does not make them deltas.

**Test.** `forward.TestLaggingNodeSendsSmallEditsAsDeltas` is expected to fail. It shows the whole values, and not the lasting lag.
