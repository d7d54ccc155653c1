package sim

// Path is a behaviour that the simulator counts, to show that the seeds reach it.
type Path int

const (
	pathWriteSaved Path = iota
	pathConditionFailed
	pathRefusedByStorage
	pathRefusedByFailover
	pathOutcomeUnknown
	pathRetryAnswered
	pathRequestClosed
	pathRequestExpired
	pathIncrementSaved
	pathIncrementRefused
	pathLeaseRenewed
	pathLeaseOutlivedWriter
	pathKeyExpired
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

	// PathCount is the number of paths.
	PathCount
)

var pathNames = [PathCount]string{
	pathWriteSaved:          "write saved",
	pathConditionFailed:     "condition failed",
	pathRefusedByStorage:    "write refused because the writer's sync failed",
	pathRefusedByFailover:   "write refused because its epoch ended",
	pathOutcomeUnknown:      "outcome unknown",
	pathRetryAnswered:       "retry answered from the request table",
	pathRequestClosed:       "request ID closed",
	pathRequestExpired:      "retry past the request window",
	pathIncrementSaved:      "increment saved",
	pathIncrementRefused:    "increment refused",
	pathLeaseRenewed:        "lease renewed",
	pathLeaseOutlivedWriter: "lease expired under a later writer",
	pathKeyExpired:          "key deleted at the end of its lease",
	pathBarrierPassed:       "read barrier passed",
	pathReadChecked:         "read checked",
	pathReadTrimmed:         "read below the trim point",
	pathValueFetched:        "read fetched a missing value",
	pathFailover:            "failover",
	pathPlannedHandover:     "planned handover",
	pathColdStart:           "cold start after the first",
	pathAdmission:           "admission",
	pathReplacement:         "voter or disk replaced",
	pathForcedQuorum:        "quorum forced",
	pathEarlierEpochSaved:   "batch saved only by a later epoch",
	pathTruncation:          "log truncated",
	pathLogReset:            "log reset to the store",
	pathCatchUp:             "voter caught up from a peer's store",
	pathWriterSyncFailed:    "batch lost to a failed sync on its writer",
	pathRestartAfterFailure: "voter reopened its disk after a failure",
	pathStartWithFailedDisk: "voter started while its disk failed",
	pathLostDataRecovered:   "voter with lost data admitted",
	pathSnapshotInstalled:   "snapshot installed",
	pathSnapshotAbandoned:   "snapshot abandoned",
	pathCrashInDiskCall:     "crash between two disk calls",
	pathBitFlipped:          "bit flipped",
	pathResumed:             "incarnation resumed",
	pathResumptionRefused:   "resume record rejected",
	pathWitnessVote:         "report with a witness's vote",
	pathForcedWithMinority:  "quorum forced again after the loss of a disk",
	pathDiskCloned:          "voter's disk cloned",
	pathOldMachinesBooted:   "old machines booted after a move",
	pathRetiredDiskHalted:   "voter halted because its disk was retired",
	pathDiskWiped:           "voter's disk wiped",
	pathDiskRestored:        "voter's disk restored from a backup",
	pathTotalPowerLoss:      "power loss on all nodes",
}

func (p Path) String() string { return pathNames[p] }

// Coverage counts how often each Path was reached.
type Coverage [PathCount]int

func (s *simulation) countPath(path Path) { s.result.Coverage[path]++ }
