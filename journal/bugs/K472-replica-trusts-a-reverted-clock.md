# K472: a replica is live on the word of a voter whose clock was reverted

**Found by** the simulator, at seed 105553886266752 on f9f4af7.

**How it showed.** A voter's memory and clock were restored to 1.9 s earlier, without the generation counter. A replica that attached to it was live while 2.07 s behind, which breaks I9.

**Cause.** An upstream measures the age of its safe time on its own clock. The fault model said that such a voter's own notices and bounds are late, and omitted the replicas below it.

**Not fixed.** The voter's state equals that at the snapshot, when its report was true. A replica could tell only by reaching a quorum for each report, which the tree exists to avoid.
The error is at most the time that the clock lost, and the counter removes it. The fault model now says so.

**Test.** The simulator allows that time only to a process that has received a report which depends on the reverted clock, and only while that report can count. With that change alone, the seed passes on the same commit.
`consensus.TestVoterWithARevertedClockIsStaleWithinTwoSeconds` is expected to fail.

**Confirmations.** A reviewer combined the simulator's reverts with its roster. 14 of 60 seeds confirmed nothing after the recovery, because `revertMachine` gave the reopened store no state observer. That was the simulator's fault, and is repaired.
In 4 of 60 the reverted voter itself then answers from before a confirmation, with or without a reverted clock, as on bde1430. It has forgotten a report that the confirmation counted, and nothing tells it so.
The simulator allows that only to the reverted process, and only for a confirmation of a batch from before the revert. `sim.TestRevertSeedsWithTheRoster` is expected to fail on it.
