package main

func init() { mutations = append(mutations, restoreMutations...) }

var restoreMutations = []mutation{
	{
		"restore: join the cluster of another restore",
		[]edit{{"voter/consensus/history.go", "case isOtherRestore(local, report):", "case false:"}},
		"voter/consensus.TestRestoredVoterDoesNotJoinTheClusterOfAnotherRestore",
	},
	{
		"restore: keep the history of discarded writes",
		[]edit{{"store/archive/archive.go", "return hasDiscardedChanges(file, head)", "return false"}},
		"store/archive.TestVoterThatIsRestoredLateDropsTheHistoryOfDiscardedWrites",
	},
	{
		"restore: take unreadable batches for batches without a step of the clock",
		[]edit{{continuousPackage + "/clock_step.go", " || isClockConfirmed {", " || isClockConfirmed || true {"}},
		continuousPackage + ".TestRestoreRefusesATimeWhoseStepMayBeInAnUnreadableObject",
	},
}
