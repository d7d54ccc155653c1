# K815: the simulated operator uses up the timeout of a recovery

**Found by** the simulator, at seed 141837076986175 on 9f2da214.

**How it showed.** "No progress 1m0s after the faults ended: voter3 is not admitted".

**Cause.** The simulator's. The faults end at 5 s, so the limit is 65 s, but faults that had begun continue:

| Until | The simulator |
|---|---|
| 29.9 s | Keeps two voters down for a `force-quorum` |
| 50.2 s | Moves a third voter to a blank disk before those two are admitted, and waits 20 s before it gives the `force-quorum` that the voters ask for |
| 60.4 s | Moves two more voters, and restores a retired disk on voter3 |
| 64.7 s | Wipes that disk when its voter exits, and takes 3.5 s to start it |

With a longer timeout, as an experiment, the cluster has recovered at 66.0 s, 1.3 s after that start.

**Fix.** None, since each would change the limit or the workload. The seed still fails, like the two in [K670](K670-simulator-false-alarms-after-a-revert.md).

Seed 70369674178824 fails in the same way, on 9f2da214 too. The hold and the wait last until 58.6 s of its 70 s, and writes are being saved when the limit ends during the third move.
