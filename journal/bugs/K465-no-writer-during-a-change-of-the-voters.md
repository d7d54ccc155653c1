# K465: a healthy majority saves no write for 10 s in a schedule that changes the voters

**Found by** the simulator, at seed 35185152098485 on 1e6196e. It and K464 were the only failures in 10,000 new seeds with reverts or changes of the voters.

**How it shows.** The simulator counts a connected, healthy majority, but those voters have no writer for 10 s. The run ends there, so it is not known whether they recover.

**Open.** The cause is not known. It may be the voters, or the simulator's count of a majority.

**Test.** `sim.TestHealthyMajoritySavesWritesDuringAChangeOfTheVoters` replays the seed, and is expected to fail.
