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
		[]edit{{continuousPackage + "/replay.go", " || !applied.hasEntry(entry)", ""}},
		continuousPackage + ".TestRestoreEndsWithinABatch",
	},
	{
		"continuous backup: restore the history of lost writes",
		[]edit{{continuousPackage + "/replay.go", "= r.store, r.options.Target.Cursor", "= r.store, 0"}},
		continuousPackage + ".TestRestoreEndsWithinABatch",
	},
	{
		"continuous backup: end a lease whose keys may remain",
		[]edit{{continuousPackage + "/partial_batch.go", "return lease.IsEnd(change)", "return false"}},
		continuousPackage + ".TestRestoreEndsWithinABatch",
	},
	{
		"continuous backup: restore the lock of an omitted transaction",
		[]edit{{continuousPackage + "/partial_batch.go", "return p.omitsLockChange(change)", "return false"}},
		continuousPackage + ".TestRestoreWithinABatchHasTheLockOfItsCursor",
	},
	{
		"continuous backup: restore a permission that follows an omitted write",
		[]edit{{continuousPackage + "/partial_batch.go", "isOmitted && mayUpdateState(entry)", "false"}},
		continuousPackage + ".TestRestoreWithinABatchOmitsALaterUpdate",
	},
	{
		"continuous backup: keep purged text",
		[]edit{{continuousPackage + "/retention.go", "isErased := latestPurge.isErasedIn(snapshot)", "isErased := true; snapshot.FollowsPurge = false"}},
		continuousPackage + ".TestPurgeErasesTheTextFromTheBackup",
	},
	{
		"continuous backup: continue an object beyond a purge",
		[]edit{{continuousPackage + "/journal.go", "if hasPurgedText || pending", "if pending"}},
		continuousPackage + ".TestObjectWithPurgedTextEndsAtThePurge",
	},
	{
		"continuous backup: delete what precedes a damaged snapshot",
		[]edit{{continuousPackage + "/retention.go", "a.checkSnapshot(ctx, base)", "ctx.Err()"}},
		continuousPackage + ".TestRetentionDeletesOnlyWhatAVerifiedSnapshotReplaces",
	},
	{
		"continuous backup: follow on after objects are lost",
		[]edit{{continuousPackage + "/audit.go", "if !a.isRestorable(c, storedIndex) {", "if false {"}},
		continuousPackage + ".TestFollowerReplacesLostObjects",
	},
	{
		"continuous backup: ignore another follower",
		[]edit{{continuousPackage + "/ownership.go", "current.compareTo(f.owner) > 0", "false"}},
		continuousPackage + ".TestSecondFollowerTakesOver",
	},
	{
		"continuous backup: take the 404 of a proxy for an absent object",
		[]edit{{"cli/backup/objectstore/s3.go", `case isFromS3(response) && response.Code == minio.NoSuchKey:`, `case response.Code == minio.NoSuchKey:`}},
		"cli/backup/objectstore.TestOnlyAnS3ErrorProvesThatAnObjectIsAbsent",
	},
	{
		"continuous backup: resume a download in another version",
		[]edit{{"cli/backup/objectstore/s3.go", `, options.SetMatchETag(received.entityTag))`, `)`}},
		"cli/backup/objectstore.TestResumedDownloadDoesNotMixVersions",
	},
	{
		"continuous backup: delete what precedes the oldest manifest that was read",
		[]edit{{continuousPackage + "/retention.go", `(needsBase || isExpired(snapshot))`, `(needsBase || base.UploadID == 0 || isExpired(snapshot))`}},
		continuousPackage + ".TestUnreadableManifestDeletesNothing",
	},
	{
		"continuous backup: delete the parts of a manifest that the listing omits",
		[]edit{{continuousPackage + "/retention.go", `case precedesBase(parts[0]):`, `case precedesBase(parts[0]) || true:`}},
		continuousPackage + ".TestUnreadableManifestDeletesNothing",
	},
	{
		"continuous backup: forget a purge whose deletion was interrupted",
		[]edit{{continuousPackage + "/retention.go", `needsBase || snapshot.FollowsPurge ||`, `needsBase ||`}},
		continuousPackage + ".TestInterruptedPurgeContinuesAfterARestart",
	},
	{
		"continuous backup: trust a listing that lacks a stored object",
		[]edit{{continuousPackage + "/catalog.go", `if err != nil || expectedName == ""`, `if true || expectedName == ""`}},
		continuousPackage + ".TestStoreThatListsNothingIsRefused",
	},
	{
		"continuous backup: give up a gap that one endpoint lacks",
		[]edit{{continuousPackage + "/gaps.go", `a.trimmedRoundCounts[g.afterIndex] >= maxTrimmedRoundCount`, `result.trimmedCount > 0`}},
		continuousPackage + ".TestGapIsFilledFromAnEndpointThatReturns",
	},
	{
		"continuous backup: share a URL with a cluster that starts at the same time",
		[]edit{{continuousPackage + "/ownership.go", `isClaim && otherID != clusterID`, `isClaim && false`}},
		continuousPackage + ".TestTwoClustersThatStartTogetherDoNotShareAURL",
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
