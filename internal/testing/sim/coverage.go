package sim

// Path is a behaviour that the simulator counts, to show that the seeds reach it.
type Path int

const (
	pathWriteSaved Path = iota
	pathConditionFailed
	pathRefusedByStorage
	pathRefusedByFailover
	pathPushSaved
	pathPushInterrupted
	pathOutcomeUnknown
	pathRetryAnswered
	pathRequestClosed
	pathRequestExpired
	pathIncrementSaved
	pathIncrementRefused
	pathLeaseRenewed
	pathLeaseOutlivedWriter
	pathKeyExpired
	pathExpiredKeyHidden
	pathTTLOutlivedWriter
	pathTTLUndecided
	pathTTLsResumed
	pathBarrierPassed
	pathReadChecked
	pathReadTrimmed
	pathValueFetched
	pathFailover
	pathPlannedHandover
	pathColdStart
	pathAdmission
	pathReplacement
	pathForcedQuorum
	pathEarlierEpochSaved
	pathTruncation
	pathLogReset
	pathCatchUp
	pathWriterSyncFailed
	pathRestartAfterFailure
	pathStartWithFailedDisk
	pathLostDataRecovered
	pathSnapshotInstalled
	pathSnapshotAbandoned
	pathCrashInDiskCall
	pathBitFlipped
	pathDiskWiped
	pathDiskRestored
	pathResumed
	pathResumptionRefused
	pathWitnessVote
	pathForcedWithMinority
	pathDiskCloned
	pathOldMachinesBooted
	pathRetiredDiskHalted
	pathTotalPowerLoss
	pathLastingFaults
	pathWipedForColdStart
	pathForcedForColdStart
	pathRetrySavedAfterFailedSync

	// These need VoterChangeSeedBit.
	pathVotersChanged
	pathVoterChangeAbandoned
	pathJointColdStart
	pathJointHandover
	pathJointFailover

	// These need DeltaSeedBit.
	pathDeltaDecoded
	pathValuePatched
	pathBaseAwaited
	pathWriterLackedBase
	pathFollowerLackedBase
	pathSubscriberLackedBase

	// These need RevertSeedBit.
	pathReverted
	pathRevertDetected
	pathEpochForked
	pathForkUndecided
	pathRevertedRead

	// PathCount is the number of paths.
	PathCount
)

// firstRarePath and the paths after it need more seeds than a default run has. Each is an exception to a check.
const firstRarePath = pathWipedForColdStart

var pathNames = [PathCount]string{
	pathWriteSaved:                "write saved",
	pathConditionFailed:           "condition failed",
	pathRefusedByStorage:          "write refused because the writer's sync failed",
	pathRefusedByFailover:         "write refused because its epoch ended",
	pathPushSaved:                 "push saved",
	pathPushInterrupted:           "push refused by a failed sync or a failover",
	pathOutcomeUnknown:            "outcome unknown",
	pathRetryAnswered:             "retry answered from the request table",
	pathRequestClosed:             "request ID closed",
	pathRequestExpired:            "retry past the request window",
	pathIncrementSaved:            "increment saved",
	pathIncrementRefused:          "increment refused",
	pathLeaseRenewed:              "lease renewed",
	pathLeaseOutlivedWriter:       "lease expired under a later writer",
	pathKeyExpired:                "key deleted at the end of its lease",
	pathExpiredKeyHidden:          "expired key hidden before its delete",
	pathTTLOutlivedWriter:         "key with a TTL served under a later writer",
	pathTTLUndecided:              "key with a TTL refused because the elapsed time is unknown",
	pathTTLsResumed:               "TTLs resumed by an administrator",
	pathBarrierPassed:             "read barrier passed",
	pathReadChecked:               "read checked",
	pathReadTrimmed:               "read below the trim point",
	pathValueFetched:              "read fetched a missing value",
	pathVotersChanged:             "voters changed",
	pathVoterChangeAbandoned:      "change of the voters abandoned",
	pathJointColdStart:            "cold start under a joint record",
	pathJointHandover:             "handover under a joint record",
	pathJointFailover:             "failover under a joint record",
	pathFailover:                  "failover",
	pathPlannedHandover:           "planned handover",
	pathColdStart:                 "cold start after the first",
	pathAdmission:                 "admission",
	pathReplacement:               "voter or disk replaced",
	pathForcedQuorum:              "quorum forced",
	pathEarlierEpochSaved:         "batch saved only by a later epoch",
	pathTruncation:                "log truncated",
	pathLogReset:                  "log reset to the store",
	pathCatchUp:                   "voter caught up from a peer's store",
	pathWriterSyncFailed:          "batch lost to a failed sync on its writer",
	pathRestartAfterFailure:       "voter reopened its disk after a failure",
	pathStartWithFailedDisk:       "voter started while its disk failed",
	pathLostDataRecovered:         "voter with lost data admitted",
	pathSnapshotInstalled:         "snapshot installed",
	pathSnapshotAbandoned:         "snapshot abandoned",
	pathCrashInDiskCall:           "crash between two disk calls",
	pathBitFlipped:                "bit flipped",
	pathDeltaDecoded:              "batch with deltas decoded",
	pathValuePatched:              "delta stored as a patched value",
	pathBaseAwaited:               "voter waited for a base",
	pathWriterLackedBase:          "writer lacked a base",
	pathFollowerLackedBase:        "follower lacked a base",
	pathSubscriberLackedBase:      "subscriber lacked a base",
	pathReverted:                  "voter reverted with its memory",
	pathRevertDetected:            "voter halted because it was reverted",
	pathEpochForked:               "voter learned that an epoch has forked",
	pathForkUndecided:             "report while a fork blocks the election",
	pathRevertedRead:              "reverted voter answers from before a confirmation",
	pathResumed:                   "incarnation resumed",
	pathResumptionRefused:         "resume record rejected",
	pathWitnessVote:               "report with a witness's vote",
	pathForcedWithMinority:        "quorum forced again after the loss of a disk",
	pathDiskCloned:                "voter's disk cloned",
	pathOldMachinesBooted:         "old machines booted after a move",
	pathRetiredDiskHalted:         "voter halted because its disk was retired",
	pathDiskWiped:                 "voter's disk wiped",
	pathDiskRestored:              "voter's disk restored from a backup",
	pathTotalPowerLoss:            "power loss on all nodes",
	pathLastingFaults:             "progress checked under lasting faults",
	pathRetrySavedAfterFailedSync: "client's retry saved after a failed sync of another attempt",
	pathForcedForColdStart:        "quorum forced because a cold start waited for that",
	pathWipedForColdStart:         "disk wiped because a cold start waited for that",
}

func (p Path) String() string { return pathNames[p] }

// Coverage counts how often each Path was reached.
type Coverage [PathCount]int

func (s *simulation) countPath(path Path) { s.result.Coverage[path]++ }
