# K894: a returning region serves its old state for 2 minutes for each level of its tree

**Found by** a tester, on bde1430.

**How it showed.** Four replicas returned from beyond the retention, and could not copy the changed values within 2 minutes. The relays switched to the new state after 122 and 124 s, and their children after 244 and 246 s. Reads were marked stale meanwhile.

**Cause.** A parent that stages an index reports its old head, so its children see no need for a snapshot. Each starts its own 2 minutes when the parent has switched.

**Status.** Open, and no fix has been built. The deadline could count from when the node's path reached a live voter again.

**Test.** `replica.TestWholeRegionServesItsOldStateForOneStagingAtMost` is expected to fail.
