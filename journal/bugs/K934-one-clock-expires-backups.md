# K934: one wrong clock deletes restore points

**Found by** an independent model tester, by reading.

**Symptom.** A snapshot that `backup URL` had stored from a machine whose clock was behind counted as expired, so the follower deleted everything before it. A step forward of the follower's clock did the same, and a step back stopped its snapshots.

**Cause.** The retention and the interval compared only the time of the upload with the follower's wall clock.

**Fix.** A snapshot expires only if it is old enough by the writer's clock too. One that seems to lie an interval in the future makes the next one due.

**Test.** `continuous.TestOneWrongClockExpiresNoSnapshot`. The tests that age a manifest now set both of its times.
