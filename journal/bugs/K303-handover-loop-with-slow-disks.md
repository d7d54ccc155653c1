# K303: with four slow disks and one healthy remote voter, the writer changes every 5 s (open)

**Found by** an independent model tester of the latest fixes. a0f2878 has it too.

**How it shows.** Four of five voters needed 400 or 450 ms for each write and sync, and the fifth was healthy and in a third region. In 100 s there were 40 to 45 epochs, and 1 or 2 of 11 puts were confirmed within 10 s.
With all five disks that slow, every put was. At 350 and 500 ms the cluster recovered. No answer was wrong.

**Cause,** by reading, and consistent with the logs. A slow writer hands over to the healthy voter once that has kept up for 2 s. Its election needs the slow voters' votes, and times out after 600 ms.
A slow voter wins one of the next, longer elections, which resets that timeout, and 2 s later hands over again.

**Why it is open.** No fix has been tried. One candidate is a backoff for a successor that lost its election, as a failed writer in the preferred region has.

**Test.** `consensus.TestHandoverToARemoteVoterIsNotRepeatedWhileTheOtherDisksAreSlow` is expected to fail. It has 11 writers in a minute at 700 ms for each disk task. That its mechanism is the same as on real processes is not confirmed.
