# K1071 and K1072: a step of an agent's wall clock moves the end of a file

**Found by** a tester, who shifted the wall clock of the agent alone. Neither was released.

**How it showed.** K1071: after a step of -60 s, a cut-off agent kept a grant 60 s beyond its TTL.
K1072: after a step of 2 h and a restore, an agent removed a ban with a TTL of 1 h, and confirmations succeeded.

**Cause.** The fix of [K1014](K1014-agent-delivers-an-expired-grant-after-a-reboot.md) compared a delivered record's `TTLDeadline`, a wall time, where the tracker had used its monotonic expiry time.

**Fix.** The tracker carries the monotonic expiry time of each delivered record across restores, and while the key is withheld. Only a record from an earlier process ends by the wall clock.

**Test.** `delivery.TestStepOfTheWallClockMovesNoExpiry`.
