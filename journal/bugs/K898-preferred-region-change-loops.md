# K898: a rolling change of `preferred_writer_region` moves the writer every 2 s

**Found by** a tester, on bde1430.

**How it showed.** The voters of the preferred region were restarted with another region, whose voters still had the old value. The writer changed 13 times in 30 s.

**Cause.** A writer hands over by its own setting, and does not know its successor's.

**Fix.** A voter reports whether it prefers another region than its own. The writer does not return the role to such a voter.

**Cost.** Until the rollout reaches the new region, the writer stays where it is. A voter of 0.4.0 does not report the flag, so change the setting and the release in separate rollouts.

**Test.** `consensus.TestVotersThatPreferEachOthersRegionSettleOnOneWriter`. The tester's case has no handover in 30 s.
