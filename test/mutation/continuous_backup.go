package main

func init() { mutations = append(mutations, continuousBackupMutations...) }

const continuousPackage = "cli/backup/continuous"

var continuousBackupMutations = []mutation{
	{
		"continuous backup: ignore an object's checksum",
		[]edit{{continuousPackage + "/objects.go", "size < 0 || binary", "size < 0 || false && binary"}},
		continuousPackage + ".TestEveryDamagedObjectGivesAnError",
	},
	{
		"continuous backup: restore an earlier state if the newest objects are missing",
		[]edit{{continuousPackage + "/plan.go", "case position.Index < p.endIndex:", "case false:"}},
		continuousPackage + ".TestEveryDamagedObjectGivesAnError",
	},
	{
		"continuous backup: restore a time that the writer's clock passed twice",
		[]edit{{continuousPackage + "/clock_step.go", "if last.Index == restored.Index {", "if last.Index >= restored.Index {"}},
		continuousPackage + ".TestRestoreRefusesATimeThatTheWritersClockPassedTwice",
	},
	{
		"continuous backup: end at a batch of another journal",
		[]edit{{continuousPackage + "/replay.go", "next.CheckFollows(previous.Position); err != nil", "next.CheckFollows(previous.Position); false"}},
		continuousPackage + ".TestForeignObjectsGiveAnError",
	},
	{
		"continuous backup: accept the snapshot of another cluster",
		[]edit{{continuousPackage + "/catalog.go", `case c.clusterID != "" &&`, "case false &&"}},
		continuousPackage + ".TestForeignObjectsGiveAnError",
	},
	{
		"continuous backup: restore the request IDs of lost writes",
		[]edit{{continuousPackage + "/replay.go", " || entry.Cursor > r.result.Header.Cursor", ""}},
		continuousPackage + ".TestRestoreEndsWithinABatch",
	},
	{
		"continuous backup: restore the history of lost writes",
		[]edit{{continuousPackage + "/replay.go", "= r.store, r.options.Target.Cursor", "= r.store, 0"}},
		continuousPackage + ".TestRestoreEndsWithinABatch",
	},
	{
		"continuous backup: end a lease whose keys may remain",
		[]edit{{continuousPackage + "/replay.go", "slices.DeleteFunc(changes, lease.IsEnd)", "slices.Clone(changes)"}},
		continuousPackage + ".TestRestoreEndsWithinABatch",
	},
	{
		"continuous backup: keep purged text",
		[]edit{{continuousPackage + "/retention.go", "return !latestPurge.isErasedIn(snapshot)", "return false"}},
		continuousPackage + ".TestPurgeErasesTheTextFromTheBackup",
	},
	{
		"continuous backup: continue an object beyond a purge",
		[]edit{{continuousPackage + "/journal.go", "if hasPurgedText || pending", "if pending"}},
		continuousPackage + ".TestObjectWithPurgedTextEndsAtThePurge",
	},
	{
		"continuous backup: delete what precedes a damaged snapshot",
		[]edit{{continuousPackage + "/retention.go", "m.verifyOnce(ctx, kept[0])", "ctx.Err()"}},
		continuousPackage + ".TestRetentionDeletesOnlyWhatAVerifiedSnapshotReplaces",
	},
	{
		"continuous backup: follow on after objects are lost",
		[]edit{{continuousPackage + "/retention.go", " || !c.isRestorable(kept[len(kept)-1], storedIndex)", ""}},
		continuousPackage + ".TestFollowerReplacesLostObjects",
	},
	{
		"continuous backup: ignore another follower",
		[]edit{{continuousPackage + "/follower.go", "current.FollowerID != f.id &&", "false &&"}},
		continuousPackage + ".TestSecondFollowerTakesOver",
	},
	{
		"continuous backup: stream the journal without a grant",
		[]edit{{"serving/service/stream_journal.go", "ReadOptions{ClusterID: clusterID}", "ReadOptions{ClusterID: clusterID, IsEmbedded: true}"}},
		continuousPackage + ".TestJournalNeedsTheGrantToReadEveryKey",
	},
	{
		"continuous backup: revert to a cursor that the restore has lost",
		[]edit{{"store/archive/restore.go", "isCovered := comparePositions(q.Start, start) <= 0 &&", "isCovered :="}},
		"cli.TestContinuousBackupRestoresStateAndHistory",
	},
}
