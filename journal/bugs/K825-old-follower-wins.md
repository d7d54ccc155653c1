# K825: in a takeover, the new follower exits instead of the old one

**Found by** two independent model testers. With a bucket 100 ms away it happened in one takeover of ten.

**Cause.** Each follower read `head` and rewrote it with its own ID every second. A takeover between the two requests was undone.

**Fix.** A starting follower writes the object `follower`, with a generation above the stored one and at least its clock. Each follower reads it every second.
It exits for a greater generation, and repeats its own write for a smaller one, so no delayed write undoes a takeover.
`head` still carries the ID, which makes a follower of an earlier release exit.

**Rejected.** A generation in `head`: two followers that write in step can each keep reading the same one's ID.

**Cost.** One more read each second. A follower of an earlier release cannot take over from this one, which must be stopped first.

**Test.** `continuous.TestDelayedWritesDoNotUndoATakeover`.
