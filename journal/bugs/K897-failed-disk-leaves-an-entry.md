# K897: after the runbook "Failed disk", every confirmation fails

**Found by** a tester, on bde1430.

**How it showed.** A voter whose store had stopped was shut down, and its machine rebooted with a new disk. The runbook's checks passed, but its old entry had expired and failed every confirmation.

**Cause.** `Deregister` gives up after 1 s if the node's own store does not advance, which it takes for a partition.

**Status.** Open, and no fix has been built. It could skip that rule while the store fails.

**Test.** `roster.TestNodeWhoseStoreHasStoppedLeavesTheRoster` is expected to fail.
