package main

func init() { mutations = append(mutations, deltaMutations...) }

// deltaMutations remove the rules of I20.
var deltaMutations = []mutation{
	{"deltas: accept a value from a wrong base",
		[]edit{{"model/batch/delta.go", "err != nil || kv.HashValue(output.Value) != hash", "err != nil"}},
		"model/batch.TestWrongOrMissingBaseGivesNoValue"},
	{"deltas: use a base that the author may not read",
		[]edit{{"serving/forward/values.go", " && r.Rights.CanRead(kv.Range{Key: put.Key})", ""}},
		"node.TestDeltaIsUsedOnlyIfItsAuthorMayReadTheKey"},
	{"deltas: resend a delta to a writer that lacks its base",
		[]edit{{"serving/forward/values.go", "if len(p.write.EncodedValues) > 0 {", "if false {"}},
		"voter.TestVoterThatLacksTheBaseReceivesTheWholeValue"},
	{"deltas: resend a delta to a follower that lacks its base",
		[]edit{{"voter/deltas.go", " || !s.backoff.AllowsDeltas(index)", ""}},
		"voter.TestVoterThatLacksTheBaseReceivesTheWholeValue"},
	{"deltas: keep the delta of a put that an increment replaces",
		[]edit{{"voter/sequencer/increment.go", "nil, batch.Delta{}", "nil, change.Delta"}},
		"voter.TestPutThatItsTransactionReplacesLeavesNoDelta"},
	{"deltas: archive a chain of any length",
		[]edit{{"store/archive/deltas.go", " || base.chainLength == maxChainLength", ""}},
		"store/archive.TestEditsAreArchivedAsBoundedChainsOfDeltas"},
}
