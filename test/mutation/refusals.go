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
		"refusals: repeat a refusal for any write of the same shape",
		[]edit{{refusalFingerprintFile, "entry.Outcome = batch.OutcomeExpired", "repeatResult(entry, first, true)"}},
		"voter/sequencer.TestWriterWithoutTheSecretAnswersUnknown",
	},
	{
		"refusals: compare a fingerprint that is under another secret",
		[]edit{{refusalFingerprintFile, " && first.Cursor > s.secretRow.startCursor", ""}},
		"voter/sequencer.TestWriterWithoutTheSecretAnswersUnknown",
	},
}

const refusalFingerprintFile = "voter/sequencer/refusal_fingerprint.go"
