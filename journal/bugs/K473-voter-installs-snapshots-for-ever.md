# K473: a simulated voter installs one snapshot after another

**Found by** the simulator, at seed 105553886269197. The build had the changes of 19d8d9c on a slightly earlier base, so the seed may not replay on any commit.

**How it shows.** Four voters have a round trip of 200 ms, and retain 8 KiB or 400 ms of the journal. After a hung disk, one installs a snapshot every second for a minute, and never becomes live. The others keep saving writes.

**Open.** The cause is not known. Each snapshot seems to be older than the source's retained batches when it is installed, which the pin of a transfer should prevent. It may be the simulator's model of that pin.

**Test.** None yet.
