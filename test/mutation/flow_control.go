package main

const (
	flowControlFile = "voter/flow_control.go"
	pacerFile       = "voter/pacer.go"
	regionLagFile   = "voter/region_lag.go"
	sendWindowFile  = "serving/forward/send_window.go"
	sheddingFile    = "serving/forward/load_shedding.go"
)

func init() { mutations = append(mutations, flowControlMutations...) }

// flowControlMutations removes each rule that keeps a backlog in front of the journal, or ends it.
var flowControlMutations = []mutation{
	{
		"flow: order writes without a window",
		[]edit{{flowControlFile, " && f.orderedSize-f.appliedSize < f.window.GetSize()", ""}},
		"testing/sim.TestLoadWaitsInFrontOfTheJournalOnANarrowLink",
	},
	{
		"flow: keep the window at its least size",
		[]edit{{flowControlFile, "f.window.RecordCompleted(size)", ""}},
		"testing/sim.TestLoadOfAnImportAloneFillsThePath",
	},
	{
		"flow: do not pace bulk writes",
		[]edit{{pacerFile, "if path == nil ||", "if true ||"}},
		"testing/sim.TestLoadOfAnImportYieldsToOtherWrites",
	},
	{
		"flow: start an import without a limit",
		[]edit{{flowControlFile, "f.pacer.startImport(f.liveRate)", ""}},
		"testing/sim.TestImportDelaysOtherWritesLittleFromItsStart",
	},
	{
		"flow: regain the capacity slowly after a queue",
		[]edit{{pacerFile, "if !hadLastingQueue {", "if !hadLastingQueue && false {"}},
		"testing/sim.TestImportRegainsItsRateSoonAfterThePathRecovers",
	},
	{
		"flow: encode every write on its arrival",
		[]edit{{"serving/forward/deferred_encoding.go", "!f.encodingBudget.isAvailable(startTime)", "false"}},
		"serving/forward.TestWriteBeyondTheBudgetIsEncodedWhenItIsSent",
	},
	{
		"flow: leave the live window empty while the bulk connection opens",
		[]edit{{"serving/forward/streams.go", "case bulk.resultTime == 0 &&", "case false &&"}},
		"testing/sim.TestStepToThePeakIsNotRefusedWhileConnectionsOpen",
	},
	{
		"flow: take the wait for a connection for an overload",
		[]edit{{sheddingFile, "if s.windows[pending.class].resultTime != 0 ||", "if true ||"}},
		"testing/sim.TestStepToThePeakIsNotRefusedWhileConnectionsOpen",
	},
	{
		"flow: refuse nothing until the first bulk result",
		[]edit{{sheddingFile, " || live.hasStandingQueue", ""}},
		"testing/sim.TestOverloadFromIdleIsRefusedBeforeTheFirstBulkResult",
	},
	{
		"flow: let live writes starve bulk writes",
		[]edit{{flowControlFile, "f.passingSize += submission.Size", ""}},
		"voter.TestLiveWritesPassABulkWriteOnlyByItsSize",
	},
	{
		"flow: pace a client against its own writes",
		[]edit{{"voter/feedback.go", "client != session.bulkClient ||", "true ||"}},
		"voter.TestOnlyFrequentWritesOfAnotherClientAreMeasured",
	},
	{
		"flow: measure a path across a stall, or from rare writes",
		[]edit{{"voter/feedback.go", " || now >= e.startTime+idleTimeout", ""}},
		"voter.TestOnlyFrequentWritesOfAnotherClientAreMeasured",
	},
	{
		"flow: ignore a region that falls behind",
		[]edit{{regionLagFile, "s.expiryTime = now + regionLagMemory", ""}},
		"testing/sim.TestImportFollowsTheSlowestRegion",
	},
	{
		"flow: let one slow node limit all writes",
		[]edit{{regionLagFile, "!s.limitsAll && s.nodeCount > 1", "!s.limitsAll"}},
		"voter.TestOnlyARegionThatKeepsFallingBehindLimitsAllWrites",
	},
	{
		"flow: count each session of one certificate as a node",
		[]edit{{regionLagFile, "if report.Sender == nil {", "if true {"}},
		"voter.TestProgressReportsOfOneReplicaSlowNoLiveWrite",
	},
	{
		"flow: take a burst for overload",
		[]edit{{sheddingFile, "d.growthCount >= minGrowthCount", "true"}},
		"serving/forward.TestOnlyAGrowingBacklogIsOverload",
	},
	{
		"flow: refuse a write that was sent",
		[]edit{{sheddingFile, " && p.sendTime == 0 && !p.isSent", ""}},
		"serving/forward.TestWriteIsRefusedBeforeItCouldOnlyBecomeUnknown",
	},
	{
		"flow: keep a node's window at its first size",
		[]edit{{sendWindowFile, "windowGain = 0.5", "windowGain = 0"}},
		"testing/sim.TestOverloadKeepsTheSavedRateAndRefusesTheExcess",
	},
}
