package main

func init() { mutations = append(mutations, divergenceMutations...) }

// divergenceMutations removes the rules by which a voter with another history stops serving.
var divergenceMutations = []mutation{
	{
		"divergence: keep running beside the writer of another history",
		[]edit{{"voter/consensus/history.go", "hasConflict && mustYieldToWriter(local, report)", "false"}},
		"voter/consensus.TestDivergedVoterHaltsOnContactWithTheWriter",
	},
	{
		"divergence: report no position within the rejected voter's journal",
		[]edit{{"voter/consensus/reporter.go", "report.Base, _ = r.log.getPosition(p.rejectedIndex)", ""}},
		"voter/consensus.TestDivergedVoterHaltsOnContactWithTheWriter",
	},
}
