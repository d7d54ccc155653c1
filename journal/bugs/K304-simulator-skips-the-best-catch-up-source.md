# K304: the simulator skips the best catch-up source, and reports an outage

**Found by** the simulator, in one of 133,333 schedules: seed 410053636.

**How it showed.** A healthy majority saved no write for 10 s. The writer's log hung, and it stepped down after 5 s, as documented.
The new writer needed a voter that had to catch up, and whose messages did not reach the old writer.

**Cause.** The simulator's model of a catch-up, not the product. The voter ranked the new writer first, and `Replicator.CatchUp` tries its sources in order.
The simulator draws one instead, and twice in a row drew the unreachable old writer. That cost 2.4 s, so the new writer
reached its limit of 2.6 s for a catch-up, and another election followed. With the first source, the same schedule saves a write within 8 s.

**Fix.** Once messages are no longer lost at random, a drawn source that is unreachable gives way to the best one if that is reachable.
The check, its bound of 10 s and the order of the random draws are unchanged.

**Rejected.** Always taking the best source would lose the coverage of the others, which the product uses when the best one fails.

**Cost.** None in the product. A seed with such a draw takes another course from there on.

**Test.** `testing/sim.TestUnreachableCatchUpSourceDoesNotDelayTheBest`. The seed passes.
