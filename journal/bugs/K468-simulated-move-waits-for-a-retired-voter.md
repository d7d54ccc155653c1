# K468: a simulated move waited for a voter that had been replaced

**Found by** the simulator, at seed 105553896287709 on 600ff07.

**How it showed.** "No progress 1m0s after the faults ended: a move has not completed", although all four voters were admitted and saved writes.

**Cause.** The simulator's. It starts a move only if the fault model allows another loss of data, in each earlier configuration too. One of those had a voter that was wiped and then replaced, and so lacked data for ever.

**Fix.** After the faults, a series of moves ends if only such a voter blocks it. The other conditions of the recovery still apply.

**Test.** The seed, which passes. A change of the simulated schedule makes it pass too, so no test replays it.
