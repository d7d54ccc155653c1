# K999: one slow relay paces every region's ordinary writes

**Found by** a run at the full size.

**How it showed.** While one relay's host withheld cores, the writer waited for `slow_region` 40 to 96% of the time, and every region had writes refused.

**Cause.** A region with one relay slows only bulk writes, which was meant for imports. But any backlog makes an ordinary client's writes bulk, and the pacing then keeps that backlog.
The pacer that protects other clients' writes followed two slow relays in the same way.

**Fix.** A node marks its bulk messages as `is_open_loop` unless their backlog has been steady for 500 ms without a refusal, as an import's is. Those are not paced for a single slow node, unless their writes exceed 64 KiB.
Without an import, the other pacer ignores nodes whose [lag is their own](../flow-control.md#a-node-that-is-behind).
In simulation, the other regions saved 38 of 154 MB/s in the three seconds from 2 s after an overload's cause had ended. They now save all of it, with a p99 of 10 ms, or 149 without the second change.

**Cost.** One additive field. An import of small transactions is paced for a slow region half a second later, and only while it has a backlog on its node. A single relay that is too slow for the ordinary load falls behind without limit.

**Test.** `sim.TestSlowRelaysProlongNoOverload`.
