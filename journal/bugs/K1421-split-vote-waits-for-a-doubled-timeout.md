# K1421: a split vote waits for a timeout that earlier elections have doubled

**Open.**

**Found by** the simulator, with seed 940092596 on 10bfdb47. It was not shown on real processes. The code is that of 0.4.0.

**How it shows.** Of five voters, one had a full disk and one a hung disk, and the writer, which every quorum then needed, was paused for 4 s. No write was saved for just over 10 s, which is the simulator's bound.

**Cause.** Two elections failed during the pause, because each had counted on the disk that hung. That doubled the timeout to 2.4 s. The resumed voter waited for it once.
Its timer then ended 80 ms apart from another voter's, less than the delay between them, so both stood. That split vote cost the same timeout again.

**Why it is open.** The doubling lets an election complete on slow disks. A candidate could give up once the reported votes leave it no quorum, but its supporters would also have to end their wait.
That changes every contested election, and was not tried. The seed passes on later commits only because it draws other faults there.

**Test.** `consensus.TestSplitVoteAfterFailedElectionsEndsWithinTwoSeconds` is expected to fail.
