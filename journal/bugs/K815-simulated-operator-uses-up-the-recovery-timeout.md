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

Seed 70369674178824 fails in the same way, on 9f2da214 too. The hold and the wait last until 58.6 s of its 70 s, and writes are being saved when the limit ends during the third move.

**Fix.** The check counted the simulator's own hold against the cluster: no move may start until the fault that forces a quorum has ended, up to 28.5 s after the other faults.
A series of moves now gets that time back, but only while a batch has been saved within the last 10 s. An outage of that length still fails at 60 s, and so does every seed without both a move and a hold.
In seeds with both, a slow admission or a shorter outage has that much longer. It had a [second reader](../second-reading.md#the-repeated-fault-and-the-held-moves).

**Test.** `sim.TestHeldMovesExtendTheRecoveryOnlyWhileWritesAreSaved`. Later changes have altered some schedules, so the seeds were run on a066a47: these two and two of [K670](K670-simulator-false-alarms-after-a-revert.md) fail there, and pass with this change alone.
With a writer that admits no voter after epoch 1, all of them still fail the check.
