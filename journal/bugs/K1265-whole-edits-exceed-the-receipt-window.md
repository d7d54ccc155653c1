# K1265: with `disable_compression`, a replica's own edits put it over 15 s behind

**Fixed in part.**

**Found by** a reviewer of the fix of [K1080](K1080-K1081-remaining-faults-of-receipts.md), on a3565004. It is a regression of that fix.

**How it showed.** A client offered 250 edits/s of 15 KiB through a replica on 20 Mbit/s, which carries about 130. Writes were unknown in 7 of 9 runs, at lags of up to 2,000 cursors, against 1 of 9 before that fix and 1 of 2 on bde1430.

**Cause.** The receipt window charged a write its delta of about 100 bytes. The writer dropped the delta, so the write took 15 KiB in the feed.

**Fix.** A session measures, over about its last 32 results, what part of the bytes that their encodings saved came back in the feed. It charges that part of each further write. That needs no knowledge of why the feed is whole.

**Result.** In four pairs of simultaneous runs of the reviewer's script, 2 had unknown writes without the fix (673 and 459), and none with it. Of three more runs with the fix, one had 697, at a lag of up to 1,285, on cores that a test suite also used.

**Cost.** One pass over the mutations of the node's own entries in a batch without deltas.

**What remains.** Until the first result of an edit arrives, edits count as deltas. The cause of the one failed run was not traced, and may be that or the first lead.

**Tests.** `forward.TestReceiptWindowCountsEditsWholeIfTheFeedHasThemWhole`. Its case without an earlier result is expected to fail.

**The reviewer's leads, not followed.**

- At 8 Mbit/s and 200 writes/s, the builds before and after K1080 both have about 2,500 unknown writes, probably from the initial send window of 8 MiB.
- On a saturated link of 20 Mbit/s, some runs of every build have writes that wait for the client's timeout of 20 s, even at a small lag. The moves between UDP and TCP are a suspect.
- A rebased edit is charged as a whole value and earns only its delta, so a lagging node's edits of hot keys may be held to about 1 MiB for each lag. This was not run.
