# K225: an earlier force-quorum blocks a cold start although the omitted voter was admitted again

**Found by** an independent model tester of the core. It is a regression from K6's fix. Within 30 s of the admission all voters reboot, one with an empty or full disk, and no writer is elected.

**Cause.** After a reboot the watermark is the store's durable head, which was up to 30 s old. The admission was in the log, but not known to be saved, so the forced record still counted.

**Fix.** A voter starts a sync of its store as soon as it applies a record that gives an incarnation to a slot without one. That covers `replace-voter` too. No rule of the cold start has changed.

**Rejected.** Ignoring a forced record that a later one in the log supersedes. The later one may be unsaved, and a second `force-quorum` may have retired a disk meanwhile, which is K6 again.

**Cost.** One more sync of each voter's store for each such admission. Failovers and ordinary reboots add none.

**Limit.** A power loss before that sync completes, together with a lost or full disk, still needs `force-quorum`. With a full disk the status then says only `missing voters`.

**Test.** `voter.TestReadmittedVoterCountsInAColdStart`. `TestReadmittedVoterCountsInAColdStartBeforeTheStoreSyncs` shows the limit, and is expected to fail.

**Real processes.** A writer is elected with an empty and with a full disk. Before, none was in 25 s.
