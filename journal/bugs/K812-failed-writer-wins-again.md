# K812: a writer whose batches are lost wins one election after another

**Found by** the simulator, at seed 70369525187870 on 9f2da214. The revert in that seed plays no part.

**How it showed.** "A healthy majority is connected, but has saved no write for 10s". Of four voters, voter0 won epochs 4, 5 and 6, and saved nothing.

**Cause.** The batches of voter0 reached only voter1, so only those two had a log that could win. Both were isolated: voter1 had lost its quorum a few seconds earlier, during a pause of another voter.
Isolated voters take turns in an order that rotates by one slot with each epoch, so a slot precedes its successor in all epochs but one of a rotation. Each such epoch took 4 s.

**Fix.** After an epoch that has saved nothing, its isolated writer stands after every other voter. If no other can win, it stands up to 250 ms for each voter later than before.

**Test.** `consensus.TestFailedWriterStandsAfterAnotherIsolatedVoter`, with a mutation.
