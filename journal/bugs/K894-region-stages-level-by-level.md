# K894: a returning region serves its old state for 2 minutes for each level of its tree

**Found by** a tester, on bde1430.

**How it showed.** Four replicas returned from beyond the retention, and could not copy the changed values within 2 minutes. The relays switched to the new state after 122 and 124 s, and their children after 244 and 246 s. Reads were marked stale meanwhile.

**Cause.** A parent that stages an index reports its old head, so its children see no need for a snapshot. Each starts its own 2 minutes when the parent has switched.

**Fix.** A node reports for how long its own staging and those of its ancestors took, for 2 minutes after its switch. A child stages only for the rest of the 2 minutes.

**Cost.** Below a relay that has used up the time, a replica switches at once, and its reads fetch values. Each level still needs about 2 s to notice the switch above it.
A parent of 0.4.0 reports no time, and a replica that becomes a relay meanwhile starts its own 2 minutes.

**Test.** `replica.TestWholeRegionServesItsOldStateForOneStagingAtMost`. Its first version moved every clock by 2 minutes, which timed out all reports and made a relay of each replica. It now lets the voter report all but 1 s as spent.
