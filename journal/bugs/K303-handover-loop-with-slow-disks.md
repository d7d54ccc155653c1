# K303: with four slow disks and one healthy remote voter, the writer changes every 5 s

**Found by** an independent model tester of the latest fixes. a0f2878 has it too.

**How it showed.** Four of five voters needed 400 or 450 ms for each write and sync, and the fifth was healthy and in a third region. In 100 s there were 40 to 45 epochs, and 1 or 2 of 11 puts were confirmed within 10 s.
With all five disks that slow, every put was. No answer was wrong.

**Cause.** A slow writer hands over to the healthy voter, whose election needs durable votes from two slow disks. A write and its sync take 800 ms, and a vote can wait for three of them,
but the election timed out after 600 ms. The next election has twice the time, and the slots take turns in it. A slow winner reset the timeout, and handed over again.
The loop ended only if the turn came to the healthy voter.

**Fix.** In the epoch after a handover, every voter's election timeout is at least 300 ms plus three times the disk latency of the fastest quorum, up to 5 s (`getHandoverVoteTimeout`).
Reports already carry that latency. Nothing changes while a quorum's is 100 ms or less. The rules for votes, and for when a writer hands over, are the same.

Five voter processes, with one put after another for 100 s from the start of the fault, one run each. Here the loop ended by itself, sooner than in the tester's runs.

| Delay | Last epoch before | Puts confirmed before | Last epoch after | Puts confirmed after |
|---|---|---|---|---|
| 200 ms | 7 | 57 of 57 | 3 | 59 of 59 |
| 350 ms | 7 | 38 of 39 | 2 | 42 of 42 |
| 400 ms | 12 | 31 of 33 | 2 | 39 of 39 |
| 450 ms | 12 | 27 of 29 | 2 | 35 of 35 |
| 500 ms | 7 | 29 of 30 | 2 | 31 of 31 |
| 700 ms | 17 | 13 of 17 | 2 | 21 of 22 |

**Tests.** `consensus.TestHandoverToARemoteVoterIsNotRepeatedWhileTheOtherDisksAreSlow` fails without the fix. `TestSuccessorThatStopsIsReplacedWhileDisksAreSlow` bounds the cost. Each has a mutation.

**A gap in the first fix.** An independent model tester of it showed that a voter which sends but receives nothing counted toward the fastest quorum: 4 epochs and 19.9 s without a write.
It now must be connected in both directions, and that case takes one epoch (`TestElectionAfterAHandoverExpectsNoVoteOfAVoterThatReceivesNothing`).

**Cost.** If the successor stops during its election while every quorum has a slow disk, the next election begins later: the outage was 5.5 s instead of 3.8 s in the second test, at 700 ms for each disk task.

**Limits.**

- The put that spans the one handover took 6.5 to 9.3 s at 350 to 500 ms, and timed out at 700 ms.
- A disk that has only just become slow reports too low a latency, so the first election can still time out. That probably explains epoch 3 at 200 ms.
- The loop remains possible during a rolling upgrade. It showed with a successor on a0f2878, and with two slow voters on f9fbdff, which reports no disk latency.
  With two slow voters on a0f2878 and a new successor, it lasted for the whole 120 s of that tester's runs; before the fix it ended within 12 s.
- Delays of 1.3 to 1.5 s still take 4 epochs and about 30 s, probably because of the limit of 5 s.
