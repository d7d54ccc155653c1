# K473: a simulated voter installs one snapshot after another

**Found by** the simulator, at seed 105553886269197. It replays on 518eced.

**How it shows.** Four voters have a round trip of 200 ms, and retain 8 KiB or 400 ms of the journal. After a hung disk, one installs a snapshot every second for a minute, and never becomes live. The others keep saving writes.

**Cause.** The [limit of a transfer's pin](../../docs/storage.md): it yields once the history exceeds twice `bytes` and the cut is older than the minimum age. That age is 20 s on a node, and 400 ms in this seed.
Each transfer took 1 s, and the trace shows the source's trim index 35 to 48 batches past the cut at each install. The first guess was a fault in the simulator's model of the pin.

**Not changed.** The limit keeps a slow joiner from filling its source's disk (I10). A node meets it if its index takes over 20 s to copy while the journal grows by twice its retention; more `bytes` ends that.
The simulator still draws this combination, and reported it once in 3,500 seeds.
