package main

func init() { mutations = append(mutations, refusalMutations...) }

// refusalMutations removes the rules that make the refusal of a repeated request ID true (I4).
var refusalMutations = []mutation{
	{
		"refusals: refuse an unadmitted HTTP write that has a request ID",
		[]edit{{"serving/httpapi/overload.go", "if !isWrite || ", "if true || !isWrite || "}},
		"serving/httpapi.TestOverloadedNodeDoesNotRefuseTheRepeatOfASavedWrite",
	},
	{
		"refusals: accept a delayed force-quorum after an election",
		[]edit{{"voter/operator.go", "version.Epoch != expected.Epoch", "false"}},
		"cli.TestDelayedRequestForcesNoLaterOutage",
	},
	{
		"refusals: accept a delayed replace-voter after another replacement",
		[]edit{{"voter/operator.go", "version.ReplacementCount != expected.ReplacementCount", "false"}},
		"cli.TestDelayedRequestUndoesNoLaterReplacement",
	},
	{
		"refusals: compare a repeated replace-voter with the configured address",
		[]edit{{"voter/admin/admin.go", "Address: slot.RecordedAddress", "Address: slot.Address"}},
		"voter.TestReplaceVoterWithAFormerNameCanBeRepeated",
	},
	{
		"refusals: ignore the writer's fingerprint of a refused write",
		[]edit{{"voter/sequencer/request_id.go", "; isFound && first.Outcome", "; false && isFound && first.Outcome"}},
		"voter/sequencer.TestReusedIDOfARefusedIncrementIsReported",
	},
	{
		"refusals: repeat a refusal for any write of the same shape",
		[]edit{{"voter/sequencer/refusal.go", "}, err == nil", "}, false && err == nil"}},
		"voter/sequencer.TestReusedIDDoesNotRepeatARefusalThatIsFalseForItsWrite",
	},
}
