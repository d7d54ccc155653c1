# K472: a replica is live on the word of a voter whose clock was reverted

**Found by** the simulator, at seed 105553886266752 on f9f4af7.

**How it showed.** A voter's memory and clock were restored to 1.9 s earlier, without the generation counter. A replica that attached to it was live while 2.07 s behind, which breaks I9.

**Cause.** An upstream measures the age of its safe time on its own clock. The fault model said that such a voter's own notices and bounds are late, and omitted the replicas below it.

**Not fixed.** The voter's state equals that at the snapshot, when its report was true. A replica could tell only by reaching a quorum for each report, which the tree exists to avoid.
The error is at most the time that the clock lost, and the counter removes it. The fault model now says so.

**Test.** The simulator allows that time only to a process that has received a report which depends on the reverted clock, and only while that report can count. With that change alone, the seed passes on the same commit.
`consensus.TestVoterWithARevertedClockIsStaleWithinTwoSeconds` is expected to fail.
