# One serving state

**Problem.** Twelve predicates in 24 files each knew a part of "may this node answer?". The simulator combined them again in its own way, so it did not check the
product's rule. The parts disagreed: an evicted node marked native reads stale, while the etcd API took it for live. And `--serve-stale` had caused 13 bugs,
because it tried to tell a current disk from an old one by birth times and a mark in `/dev/shm`.

**Decision.** `servingstate.Machine` computes one immutable `State`. The service, the check of peers' copies, the status and the simulator's fleet seeds use it.
No node answers before a barrier (I17).

| Option | Result |
|---|---|
| A goroutine publishes the state after each event | Rejected by reasoning. A read can see a batch, or run after a pause, before that goroutine does. A snapshot also calls no observer |
| Compute the state for each read | Correct, but it allocates, and reads the safe time under a lock |
| Compare the inputs' pointers and one deadline, and compute only after a change | Chosen. A read takes no lock and reads the clock for its bounds once, instead of twice plus once for each prefix. A test compares it with a machine that caches nothing |

A state that a later safe time could improve is never cached, so no input needs to invalidate it. The first draft cached the state of an evicted node, against that rule.
The deadline of liveness stays in `liveness.Tracker`, because each batch extends it, and a new state for each batch would allocate on the read path. The read path was not benchmarked.

**What remains of `--serve-stale`.** Rows of cfa861c can have it, so `fleet remove --data-erased` stays, and `admin upgrade` is refused while such a row exists.
A node removes `confirmed-index` when it starts, because after a downgrade that file would let the old release answer from before a confirmation.

**Cost.** A replica that starts in an isolated region answers nothing until it reaches the writer.

**Size.** The change deleted 1138 lines of product code and added 876. Of the deleted ones, 199 were the stale start's own files and its support in the store and the file system,
and 182 the announcements and known nodes of format version 1. The rest were the predicates and the stale start's branches.

**Not renamed.** `SubscribeBackup` is a gRPC method's name on the wire, which cfa861c calls during a rolling upgrade.

| Deleted tests | Successor |
|---|---|
| In `roster`: those of `confirmed_index_test.go` and `read_only_disk_test.go`, `TestStaleStartNeedsTheConfirmedIndexOfItsPredecessor`, `TestDiskOfAReplacedClusterServesNoStaleStart`, `TestOlderCopyOfADataDirectoryServesNoStaleStart`. `service.TestServeStaleMarksReadsUntilABarrier` | Feature removed: `config.TestServeStaleIsRefusedWithTheUpgradeStep`, `servingstate.TestNodeRefusesUntilItHasPassedABarrier` |
| `store.TestFrequentSyncsShareOneFile`, `TestSyncThatKeepsTheLogSurvivesAPowerLoss` | Removed with the sync before each confirmation |
| `test.TestMemberThatServesStaleKeepsWhatItHasConfirmed` | `TestReplicaThatStartsCutOffAnswersNoRead` |
| `test.TestRemovalOfANodeThatServesStaleNeedsItsDataErased` | `TestUpgradeWaitsForANodeThatHadServeStale`, `roster.TestRemovalSelectsOnlyWhatItMay` |
| In `roster`: `TestNodeOfFormatVersion1IsKnownToTheUpgradeOrFenced`, `TestPlaceholderOutlastsTheBoundOfAnUnannouncedNode`, both `TestUpgradeKnows...`, `TestDiskOfFormatVersion1DoesNotServeBeforeABarrier`, `TestForwardedRegistrationRequiresTheClustersOwnFormatVersion`. `voter.TestRefusedVoterOfTheFirstReleaseIsObserved`. `test.TestUpgradeFromFormatVersion1ForgetsNoReplica`, `TestReplicaOfThePreviousReleaseRegistersAgainAfterAnEviction` | Nodes no longer run in formats 1 and 2: `test.TestOldFormatIsRefusedWhileItRunsAndConvertsAfterAFullStop` |

`cli.TestFencedNodeDoesNotConfirmTheRevocationOfAnAdministrator` now reads from a running replica whose voters have stopped, since a restarted one refuses everyone.
`test.TestTTLsCountTheTimeOfEveryOutage` reads from its restarted replica after the voters have started.
