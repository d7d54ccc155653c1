package main

const (
	planFile     = "cli/changeset/plan.go"
	planSaveFile = "cli/changeset/save.go"

	concurrentEditTest = "cli.TestPlanOverwritesNoConcurrentEdit"
	mistakenApplyTest  = "cli.TestApplyRefusesAMistakeBeforeItWrites"
	oneCursorTest      = "cli.TestRevertOfOneCursorKeepsLaterChanges"
)

func init() { mutations = append(mutations, planMutations...) }

// planMutations remove each rule that keeps apply and revert from losing or disclosing data.
var planMutations = []mutation{
	{"plan: write a key without a condition",
		[]edit{{planFile, "append(transaction.Conditions, client.Condition{Key: change.Key, Version: change.Version})", "nil"}},
		concurrentEditTest},
	{"plan: push without a condition on the prefix",
		[]edit{{planFile, "nil, &p.Base", "nil, nil"}},
		concurrentEditTest},
	{"plan: delete before every put is saved",
		[]edit{{planSaveFile, "[]bool{false, true}", "[]bool{true, false}"}},
		"cli/changeset.TestPartsAreConcurrentAndPutsPrecedeDeletes"},
	{"plan: prune a whole prefix without the flag",
		[]edit{{"cli/apply.go", "2*deleteCount > plan.ManagedKeyCount", "deleteCount > plan.ManagedKeyCount"}},
		mistakenApplyTest},
	{"plan: write parts before the schema refuses one",
		[]edit{{"cli/plan.go", "if firstViolation == nil {", "if true {"}},
		mistakenApplyTest},
	{"plan: follow a link out of the tree",
		[]edit{{"cli/filetree/filetree.go", " || !filepath.IsLocal(relativeTarget)", ""}},
		"cli/filetree.TestListNamesWhatItCannotTake"},
	{"plan: undo one cursor over a later put",
		[]edit{{"cli/changeset/revert.go", "change.Version > cursor || ", ""}},
		oneCursorTest},
	{"plan: undo one cursor over a later delete",
		[]edit{{"cli/changeset/revert.go", " || isDeletedLater[change.Key]", " || isDeletedLater == nil"}},
		oneCursorTest},
	{"plan: take a later undoing change of a key",
		[]edit{{"../client/revert.go", "seenKeys[operation.Key] = true", "seenKeys[operation.Key] = !change.Restored"}},
		"cli.TestRevertBeyondOnePushNeedsTheFlagAndRestoresEveryKey"},
}
