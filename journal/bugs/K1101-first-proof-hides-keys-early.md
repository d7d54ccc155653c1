# K1101: a replica that reconnects after a failover, or joins, hides keys up to 520 ms early

**Found by** a tester, with round trips of 50 ms. It is what remained of [K842](K842-key-hidden-early-after-a-short-failover.md).

**Symptom.** About 1 s after a partition healed, live reads omitted keys 230 to 520 ms before their deadline, and sometimes showed them again. A joiner did so by up to 330 ms.

**Cause.** A node trusted the upper bound of its TTL clock from its first proof after an outage or its start. That proof can wait for a connection or a backlog, and the bound is then too high by that wait.
This was read from the code, and only the fix's effect supports it.

**Fix.** The bound ends a key only once the node has a proof that is dated after the arrival of the first. That needs no estimate of the round trip. Until then a read of a key between the bounds is refused, unless they are within 20 ms.
Without that exception, the allowance for drift alone made a node with one exact proof refuse a key at its deadline.

**Cost.** Those refusals last about one round trip and 100 ms longer after a failover, and now also follow a node's start, unless it has the sample of its previous process. A mirror's last until its next renewal.

**Real processes.** Side by side on three busy cores, the earliest end in each of five rounds fell from 232-412 ms to 126-215 ms, for a limit of 200. Alone, the fix had 63 to 98 ms.
A joiner had 70 to 162 ms for a limit of 150, so one round of five exceeded it.

**The joiner's remainder.** A probe's proof is paired with the node's newest batch, which can be a heartbeat interval later. The first barrier is no better, since it waits for connections.
A node now passes a second barrier right after the first, whose error is one trip to the writer. In 30 joins each, the earliest end fell from 76-152 ms to 19-28 ms. That costs one more barrier for each start.
Waiting for more probes would not do: a second after the start, they still ended keys up to 149 ms early. The allowance for drift uses up the barrier's advantage in about 100 s, and replicas of that age had 75 to 124 ms.

**Tests.** `ttlclock.TestDelayedFirstProofEndsNoKeyEarly`, `service.TestSlowFirstBarrierLeavesTheTTLClockWithinARoundTrip`.
