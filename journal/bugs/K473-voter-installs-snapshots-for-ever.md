# K473: a simulated voter installs one snapshot after another

**Found by** the simulator, at seed 105553886269197. It replays on 518eced.

**How it shows.** Four voters have a round trip of 200 ms, and retain 8 KiB or 400 ms of the journal. After a hung disk, one installs a snapshot every second for a minute, and never becomes live. The others keep saving writes.

**Cause.** [K541](K541-pin-adds-nothing-under-a-burst.md), which another seed showed at the same time. Each transfer took 1 s, and the source had trimmed 35 to 48 batches past the cut at each install.
Two guesses were wrong: a fault in the simulator's model of the pin, and that the pin already lasted four times the minimum age.

**Fix and test.** Those of K541. With that commit alone, the seed passes.
