# K465: the simulator wipes a disk of the majority that it expects to save writes

**Found by** the simulator, at seed 35185152098485 on 1e6196e. It and K464 were the only failures in 10,000 new seeds with reverts or changes of the voters.

**How it showed.** "A healthy majority is connected, but has saved no write for 10 s", after a change from three voters to four. The first guess was a fault in joint consensus.

**Cause.** The simulator's. Its fault that forces a quorum holds one voter down for the fault's duration, and wipes another's disk after 9 s. The recovery used to wait for the held voter, and so for the wipe.
Here the change had removed that voter, so the lasting faults began early. They cut off one of four voters, and the wipe then took a second. The other two were right to wait.

**Fix.** The recovery waits for the end of that fault.

**Test.** `sim.TestRecoveryOutlastsTheFaultThatForcesAQuorum`. The seed passes.
