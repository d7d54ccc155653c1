# K226: a voter that missed epochs, or is empty, delays a cold start by 9.6 s

**Found by** an independent model tester of the core.

**Cause.** K87's fix counts the epochs without a batch from the peers' watermarks. A reboot takes those back to the last sync of the store.

**Fix.** The voter counts from the end of the peers' logs. It may learn the epoch from another voter that is behind, so a later report from a voter that seeks a writer can shorten the running timeout. Only timing changes.

**Cost.** An epoch whose writer was elected but saved nothing now resets the doubling on every voter that hears that writer. Before, it did so on those that held its batch.

**Test.** `consensus.TestEmptyVoterDelaysNoColdStart`.

**Real processes.** The cold start takes 1.7 s with an empty voter and 1.5 s with one that was stopped, instead of 10.5 s.
