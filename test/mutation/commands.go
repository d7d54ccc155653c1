package main

func init() { mutations = append(mutations, commandMutations...) }

// commandMutations removes the rules by which an administrator's command takes effect at most once, and undoes no later change.
var commandMutations = []mutation{
	{
		"commands: give an absent row no version",
		[]edit{{"model/clusterstate/state.go", "return r.removalVersion", "return 0"}},
		"voter/sequencer.TestUpdateFailsOnARowThatWasChangedBack",
	},
	{
		"commands: ignore the versions of the changed rows",
		[]edit{{"transport/peerpb/state.go", " && !slices.ContainsFunc(u.Changes, isNewer)", ""}},
		"voter/sequencer.TestUpdateFailsOnARowThatWasChangedBack",
	},
	{
		"commands: omit the versions from a snapshot",
		[]edit{{"model/clusterstate/state.go", ", Version: rows.GetVersion(key)", ""}},
		"model/clusterstate.TestRowVersionsSurviveAnExportAndNeverRecur",
	},
	{
		"commands: drop the request ID if the request table is saturated",
		[]edit{{requestIDFile, "write.GetStateUpdate() != nil &&", "false &&"}},
		"voter/sequencer.TestOnlyTheFirstAttemptOfACommandTakesEffect",
	},
}
