package main

const (
	flowControlFile = "voter/flow_control.go"
	pacerFile       = "voter/pacer.go"
)

func init() { mutations = append(mutations, flowControlMutations...) }

// flowControlMutations removes each rule that keeps a backlog in front of the journal, or ends it.
var flowControlMutations = []mutation{
	{
		"flow: order live writes without a window",
		[]edit{{flowControlFile, "getReadyTime(), inFlightSize < windowSize", "getReadyTime(), true"}},
		"testing/sim.TestLoadWaitsInFrontOfTheJournalOnANarrowLink",
	},
	{
		"flow: let bulk writes fill the window beside other writes",
		[]edit{{flowControlFile, "windowSize /= 2", ""}},
		"testing/sim.TestLoadOfAnImportYieldsToOtherWrites",
	},
	{
		"flow: keep the window at its least size",
		[]edit{{flowControlFile, "f.window.RecordCompleted(size)", ""}},
		"testing/sim.TestLoadOfAnImportAloneFillsThePath",
	},
	{
		"flow: do not pace bulk writes",
		[]edit{{pacerFile, "case path == nil:", "case true:"}},
		"testing/sim.TestLoadOfAnImportYieldsToOtherWrites",
	},
	{
		"flow: answer a queue with the least rate instead of the measured capacity",
		[]edit{{pacerFile, "drainFactor*path.deliveryRate", "minBulkRate"}},
		"testing/sim.TestLoadOfAnImportYieldsToOtherWrites",
	},
	{
		"flow: pace a client against its own writes",
		[]edit{{"voter/feedback.go", "client != estimator.bulkClient ||", "true ||"}},
		"voter.TestOnlyFrequentWritesOfAnotherClientAreMeasured",
	},
	{
		"flow: measure a path across a stall, or from rare writes",
		[]edit{{"voter/feedback.go", " || now >= e.startTime+idleTimeout", ""}},
		"voter.TestOnlyFrequentWritesOfAnotherClientAreMeasured",
	},
}
