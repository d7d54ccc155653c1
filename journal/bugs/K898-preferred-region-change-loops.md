# K898: a rolling change of `preferred_writer_region` moves the writer every 2 s

**Found by** a tester, on bde1430.

**How it showed.** The voters of the preferred region were restarted with another region, whose voters still had the old value. The writer changed 13 times in 30 s.

**Cause.** A writer hands over by its own setting, and does not know its successor's.

**Status.** Open, and no fix has been built. Voters could report the setting, and hand over only to one that agrees.

**Test.** `consensus.TestVotersThatPreferEachOthersRegionSettleOnOneWriter` is expected to fail.
