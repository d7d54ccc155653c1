# K814: the simulator forbids the documented repeat of an open call

**Found by** the simulator, at seed 70369525217501 on 9f2da214.

**How it showed.** "I4: one attempt of request 101 was ordered twice". Both entries had the outcome "closed" and no mutation.

**Cause.** The simulator's. The attempt was unsent at a snapshot, and was then ordered. The reverted node installed a peer's store, so it never read that entry, and sent the attempt again.
The [fault model](../../docs/guarantees.md#restored-virtual-machines) says that such a call is executed again, and that a request ID returns the first outcome (K490).

**Fix.** An attempt with a request ID may have one more entry for each revert of its node since its submission. Each later entry is checked as a retry: it has the first outcome and no mutation.
An attempt without an ID still may have only one entry, which is stricter than the fault model.

**Test.** The seed passes with this change. A change of the simulated schedule makes it pass too, so no test replays it.
