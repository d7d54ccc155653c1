package main

func init() { mutations = append(mutations, operatorToolMutations...) }

// operatorToolMutations removes each rule that keeps an operator's action from losing data, causing a wrong answer or stopping writes.
var operatorToolMutations = []mutation{
	{
		"backup: replace the file without verification",
		[]edit{{"cli/backup.go", `verify(file); err != nil`, `verify(file); false`}},
		"cli.TestBackupThatCannotBeRestoredKeepsThePreviousFile",
	},
	{
		"backup: take request IDs from a partitioned voter",
		[]edit{{"cli/backup/request_ids.go", `!s.OmitsProof`, `false`}},
		"cli/backup.TestBackupTakesNoRequestIDsFromAPartitionedVoter",
	},
	{
		"backup: ignore data after the last section",
		[]edit{{"cli/backup/read.go", `frames.checkEndOfFile()`, `nil`}},
		"cli/backup.TestChangedFormatVersionIsDetected",
	},
	{
		"backup: omit a proof that an endpoint can give",
		[]edit{{"cli/backup.go", `omitsProof := false`, `omitsProof := *allowsStale`}},
		"cli.TestStaleBackupIsTheLastResortAndSaysSo",
	},
	{
		"backup: skip the endpoint with the greatest cursor",
		[]edit{{"cli/backup.go", `if keepsGreatestCursor &&`, `if false &&`}},
		"cli.TestStaleBackupSkipsNoEndpointWithAGreaterCursor",
	},
	{
		"migration: trust the progress notifications of an old etcd",
		[]edit{{"cli/migration/source_version.go", `hasReliableProgress(response.Version)`, `true`}},
		"cli/migration.TestOldEtcdIsFollowedWithoutProgressRequests",
	},
	{
		"migration: delete a key that a compacted etcd may have lost",
		[]edit{{"cli/migration/replay.go", `earlier.digest == nil && isDelete(change)`, `false`}},
		"cli/migration.TestMigrationFollowsResumesAndKeepsOtherKeys",
	},
	{
		"migration: delete other keys with the chunk logs",
		[]edit{{"cli/migration/state.go", `if isChunkLog &&`, `if false && isChunkLog &&`}},
		"cli/migration.TestOtherKeysUnderTheStatePrefixAreNotDeleted",
	},
	{
		"migration: trust the watch of an old etcd across a compaction",
		[]edit{{"cli/migration/follow.go", `sum != m.digest.sum`, `false`}},
		"cli/migration.TestCompactionDuringTheWatchStopsTheMigrationOnlyIfADeleteIsOmitted",
	},
	{
		"migration: finish a first copy from an etcd at an earlier revision",
		[]edit{{"cli/migration/state.go", `header.Revision < m.state.LastAttemptRevision`, `false`}},
		"cli/migration.TestSourceRestoredDuringTheFirstCopyIsDetected",
	},
	{
		"migration: replace a key of an unfinished first copy by an older value",
		[]edit{{"cli/migration/resume.go", `int64(pair.Source.Version) <= m.state.FirstAttemptRevision`, `false`}},
		"cli/migration.TestOlderValueOfASourceRestoredAndCompactedDuringTheFirstCopyIsDetected",
	},
	{
		"backup: continue with another cluster",
		[]edit{{"cli/backup.go", `if f.clusterID == "" {`, `if f.clusterID == "" && keepsGreatestCursor {`}},
		"cli.TestBackupDoesNotContinueWithAnUnrelatedCluster",
	},
	{
		"backup: compare the cursors of different clusters",
		[]edit{{"cli/backup.go", `id != "" && id != statuses[first].ClusterId`, `false && id != statuses[first].ClusterId`}},
		"cli.TestStaleBackupComparesNoCursorsOfDifferentClusters",
	},
	{
		"backup: replace the file of a cluster whose endpoint is down",
		[]edit{{"cli/backup.go", `previousID != clusterID`, `false`}},
		"cli.TestBackupKeepsTheFileOfAClusterWhoseEndpointIsDown",
	},
	{
		"backup: skip an endpoint with a slow handshake",
		[]edit{{"cli/endpoints.go", `network.ConnectTimeout = timeout`, `network.ConnectTimeout = 0`}},
		"cli.TestStaleBackupWaitsForASlowHandshake",
	},
	{
		"migration: finish a copy whose values etcd never had",
		[]edit{{"cli/migration/resume.go", `err = m.checkCopiedChange(ctx, pair, earlier)`, `err = nil`}},
		"cli/migration.TestKeyLostByASourceRestoredDuringTheFirstCopyIsNotDeleted",
	},
	{
		"migration: delete a key that was created beside the chunk logs",
		[]edit{{"cli/migration/state.go", `client.NewDeletePrefix(logPrefix)`, `client.NewDeletePrefix(m.getChunkLogPrefix())`}},
		"cli/migration.TestKeyCreatedUnderTheStatePrefixDuringACopyIsNotDeleted",
	},
	{
		"migration: keep the chunk logs of an earlier release",
		[]edit{{"cli/migration/state.go", `m.unmarkedLogDeletes...)`, `m.unmarkedLogDeletes[:0]...)`}},
		"cli/migration.TestKeyCreatedWhileAnEarlierReleasesCopyIsFinishedIsNotDeleted",
	},
	{
		"backup: sync the lexical parent of a path with a symbolic link",
		[]edit{{"cli/backup.go", `return cmp.Or(directory, ".")`, `return filepath.Clean(directory)`}},
		"cli.TestReplaceFileUsesTheDirectoryThatThePathResolvesTo",
	},
	{
		"backup: skip an endpoint that reports its cursor within the timeout",
		[]edit{{"cli/backup.go", `max(timeout, f.timeout)`, `min(timeout, f.timeout)`}},
		"cli.TestStaleBackupWaitsForASlowEndpointsCursor",
	},
	{
		"restore: start at any voter's cursor",
		[]edit{{"voter/consensus/coldstart.go", `!v.hasMedianCursor(plan.participants)`, `false`}},
		"voter/consensus.TestRestoredClusterStartsAtTheMedianCursor",
	},
	{
		"backup: omit the time since the last batch from the TTL clock",
		[]edit{{"serving/service/cluster_state.go", `s.advanceDowntime(head).`, `head.State.`}},
		"serving/service.TestBackupCountsTheTimeSinceTheLastBatchForTTLs",
	},
	{
		"tls: load a key that cannot sign a handshake",
		[]edit{{"serving/auth/credentials.go", `err = checkSigningKey(&certificate)`, ``}},
		"serving/auth.TestKeyThatCannotSignAHandshakeIsRefused",
	},
	{
		"migration: accept the writes of an earlier run",
		[]edit{{"cli/migration/state.go", `, Conditions: []client.Condition{{Key: m.getStateKey(), Version: m.stateVersion}}`, ``}},
		"cli/migration.TestDelayedWriteOfAnEarlierRunIsRefused",
	},
	{
		"migration: resume in chunks",
		[]edit{{"cli/migration/migration.go", `m.state.Revision == 0 || m.state.IsOverwriting`, `true`}},
		"cli/migration.TestResumedMigrationSplitsNoTransaction",
	},
	{
		"migration: replay over a change in Tidemark",
		[]edit{{"cli/migration/replay.go", `p.skippedKeys[hashKey(change.Key)] || `, ``}},
		"cli/migration.TestReplayLeavesOutKeysThatWereChangedInTidemark",
	},
	{
		"migration: keep the skipped keys only in memory",
		[]edit{{"cli/migration/conflicts.go", `m.replay.hasUnsavedConflicts = true`, ``}},
		"cli/migration.TestInterruptedReplayStillSkipsKeysThatWereChangedInTidemark",
	},
	{
		"migration: ignore the conflict log",
		[]edit{{"cli/migration/replay.go", `range m.conflicts`, `range conflictLog(nil)`}},
		"cli/migration.TestInterruptedReplayStillSkipsKeysThatWereChangedInTidemark",
	},
	{
		"migration: identify a copy by its value alone",
		[]edit{{"cli/migration/resume.go", `if isNewerThanCopy {`, `if false {`}},
		"cli/migration.TestResumedMigrationStopsAtAKeyThatWasChangedBackInTidemark",
	},
	{
		"migration: log a rewritten key only when the replay reaches it",
		[]edit{{"cli/migration/replay.go", `range m.replay.resolvedKeys`, `range []keyHash(nil)`}},
		"cli/migration.TestReplaySkipsAKeyThatWasChangedBackInTidemark",
	},
	{
		"migration: replace a key that was rewritten during a lag",
		[]edit{{"cli/migration/resume.go", `err = m.detectRewrite(ctx, pair, earlier)`, `err = nil`}},
		"cli/migration.TestNextRunDetectsAKeyThatWasChangedBackWhileTheMigrationLagged",
	},
	{
		"migration: replay over a key that was rewritten during a lag",
		[]edit{{"cli/migration/rewritten_keys.go", `range m.replay.unverifiedRecords`, `range m.replay.unverifiedRecords[:0]`}},
		"cli/migration.TestReplaySkipsAKeyThatWasChangedBackWhileTheMigrationLagged",
	},
	{
		"migration: take a put during the comparison for a copy",
		[]edit{{"cli/migration/rewritten_keys.go", `version >= m.comparisonCursor`, `false`}},
		"cli/migration.TestMigrationStopsAtAKeyThatWasPutDuringItsComparison",
	},
	{
		"migration: take a put during the previous comparison for a copy",
		[]edit{{"cli/migration/resume.go", `copiedVersion == lostVersion`, `false`}},
		"cli/migration.TestMigrationStopsAtAKeyThatWasPutDuringItsComparison",
	},
	{
		"migration: read the state after etcd's revision",
		[]edit{{"cli/migration/migration.go", `chunkLogs, err = m.acquireState(`, `saved, _ = m.readState(ctx, overwrites); chunkLogs, err = m.acquireState(`}},
		"cli/migration.TestMigrationKeepsAPutThatPrecedesAnEarlierRunsProgressDuringATakeover",
	},
	{
		"migration: ignore a mismatch of the version digest",
		[]edit{{"cli/migration/rewritten_keys.go", `earlier.versionDigest == m.state.VersionDigest`, `true`}},
		"cli/migration.TestNextRunDetectsAKeyThatWasChangedBackBeforeEtcdChangedIt",
	},
	{
		"migration: accept a delete on both sides after one comparison",
		[]edit{{"cli/migration/deleted_keys.go", `previousKeys[key] != expectedVersion`, `previousKeys[key] != expectedVersion && false`}},
		"cli/migration.TestMigrationDoesNotRecreateAKeyThatWasDeletedDuringItsComparison",
	},
	{
		"migration: keep the absent keys after a successful comparison",
		[]edit{{"cli/migration/deleted_keys.go", `m.absentKeys = nil`, ``}},
		"cli/migration.TestMigrationDoesNotRecreateAKeyThatWasDeletedAgainDuringALaterComparison",
	},
	{
		"migration: ignore the version of a key that the previous comparison found absent",
		[]edit{{"cli/migration/deleted_keys.go", `previousKeys[key] != expectedVersion`, `previousKeys[key] == 0`}},
		"cli/migration.TestMigrationDoesNotRecreateAKeyThatWasDeletedAgainAfterAChunkCopiedIt",
	},
	{
		"migration: ignore a chunk that follows the read of etcd's revision",
		[]edit{{"cli/migration/migration.go", `log.Version >= m.comparisonCursor`, `false`}},
		"cli/migration.TestTakeoverAfterAnEarlierRunSavedAChunkOfANewerRevisionReportsNoRestore",
	},
	{
		"migration: keep the versions of a comparison that saved nothing",
		[]edit{{"cli/migration/migration.go", `m.copied = previousVersions`, `_ = previousVersions`}},
		"cli/migration.TestRepeatedComparisonStillSkipsARewrittenKey",
	},
	{
		"migration: take a put before the first state write for a copy",
		[]edit{{"cli/migration/state.go", `max(saved.Version, m.comparisonCursor-1)`, `0`}},
		"cli/migration.TestMigrationWithNothingToReplayKeepsAPutThatPrecedesItsFirstStateWrite",
	},
	{
		"migration: advance the lag cursor past an unverified key at a conflict",
		[]edit{{"cli/migration/conflicts.go", `len(m.replay.unverifiedRecords) > 0`, `false`}},
		"cli/migration.TestReplaySkipsARewrittenKeyAfterAConflictOfAnotherKey",
	},
	{
		"migration: advance the lag cursor past an unlogged key at a conflict",
		[]edit{{"cli/migration/conflicts.go", `m.conflicts[resolvedKey] = true`, `_ = resolvedKey`}},
		"cli/migration.TestReplaySkipsARewrittenKeyAfterAConflictOfAnotherKey",
	},
	{
		"migration: start a replay's watch before the rewritten keys are logged",
		[]edit{{"cli/migration/replay.go", `return m.saveSkippedKeys(ctx)`, `return nil`}},
		"cli/migration.TestReplayStillSkipsARewrittenKeyAfterItsFirstWatchFails",
	},
	{
		"migration: ignore the deletes in Tidemark's history",
		[]edit{{"cli/migration/deleted_keys.go", `if m.replay.deletedKeys[key] {`, `if false {`}},
		"cli/migration.TestReplayDoesNotRecreateADeletedKeyWhoseConflictNoRunDetected",
	},
	{
		"migration: replay a transaction without its oversized value",
		[]edit{{"cli/migration/replay.go", `isSplit && `, ``}},
		"cli/migration.TestReplayStopsAtAnOversizedValue",
	},
	{
		"migration: stop at an oversized value in a revision that is already split",
		[]edit{{"cli/migration/replay.go", ` || isSplit && validateChange(change) != nil`, ``}},
		"cli/migration.TestReplayOmitsAnOversizedValueOnlyFromTheSplitRevision",
	},
}
