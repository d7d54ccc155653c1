package main

const (
	migrationStateFile  = "cli/migration/state.go"
	migrationFinishFile = "cli/migration/finish.go"
	migrationResumeFile = "cli/migration/resume.go"
	migrationTTLTest    = "cli/migration.TestOverwriteMakesATemporaryKeyPermanent"
)

func init() { mutations = append(mutations, etcdMutations...) }

// etcdMutations removes the rules of migrate-etcd, and the notice to etcd watchers (I9). They need etcd on PATH.
var etcdMutations = []mutation{
	{
		"etcd: let other clients write under a locked prefix",
		[]edit{{"voter/sequencer/prefix_lock.go", "if len(locks) == 0 {", "if true {"}},
		"cli/migration.TestOtherClientsCannotWriteUnderThePrefixUntilTheMigrationIsFinished",
	},
	{
		"etcd: unlock a copy that changed after its comparison",
		[]edit{{migrationFinishFile, "[]client.Condition{{Key: m.getStateKey(), Version: m.stateVersion}}", "nil"}},
		"cli/migration.TestFinishDetectsAnOlderRevisionThatIsCopiedAfterItsComparison",
	},
	{
		"etcd: unlock an older revision than the compared one",
		[]edit{{migrationFinishFile, " || m.state.Revision < comparedRevision", ""}},
		"cli/migration.TestFinishDetectsAnOlderRevisionThatIsCopiedAfterItsComparison",
	},
	{
		"etcd: unlock an incomplete copy",
		[]edit{{migrationFinishFile, "m.state.IsOverwriting || m.state.PendingRevision != 0", "false"}},
		"cli.TestFinishAndAbortCheckTheProgress",
	},
	{
		"etcd: begin in a prefix that has keys",
		[]edit{{migrationStateFile, "if key == \"\" {", "if true {"}},
		"cli/migration.TestRunAfterFinishLocksAndUndoesNothing",
	},
	{
		"etcd: copy differences after a compaction",
		[]edit{{migrationResumeFile, "case key == \"\":", "case key == \"\" || isCompacted:"}},
		"cli/migration.TestPutsOfARestoredAndCompactedSourceAreNotCopied",
	},
	{
		"etcd: accept other records at the copied revision",
		[]edit{{migrationResumeFile, "case key == \"\":", "case key == \"\" || !isCompacted:"}},
		"cli/migration.TestRestoredSourceIsDetected",
	},
	{
		"etcd: split transactions when resuming",
		[]edit{{migrationResumeFile, "if !pending.hasRoomFor(nil) {", "if false {"}},
		"cli/migration.TestResumedMigrationSplitsNoTransaction",
	},
	{
		"etcd: record no pending revision",
		[]edit{{migrationStateFile, "next.PendingRevision = revision\n", "\n"}},
		"cli/migration.TestInterruptedLargeRevisionIsFinishedByTheNextRun",
	},
	{
		"etcd: save the delayed write of an earlier run",
		[]edit{{migrationStateFile, "[]client.Condition{{Key: m.getStateKey(), Version: m.stateVersion}}", "nil"}},
		"cli/migration.TestDelayedWriteOfAnEarlierRunIsRefused",
	},
	{
		"etcd: trust a watch that may omit deletes",
		[]edit{{"cli/migration/follow.go", "m.mayMissDeletes = !watch.hasCompactedDeletes", ""}},
		"cli/migration.TestCompactionDuringTheWatchStopsTheMigrationOnlyIfADeleteIsOmitted",
	},
	{
		"etcd: accept an event below the saved revision",
		[]edit{{"cli/migration/follow.go", "len(revision.events) > 0 &&", "false &&"}},
		"cli/migration.TestEventBelowTheSavedRevisionStopsTheMigration",
	},
	{
		"etcd: request progress from an old etcd",
		[]edit{{"cli/migration/source_version.go", "hasReliableProgress(response.Version)", "true"}},
		"cli/migration.TestOldEtcdIsFollowedWithoutProgressRequests",
	},
	{
		"etcd: take any JSON for the progress of a migration",
		[]edit{{migrationStateFile, " && saved.EtcdClusterID != 0", ""}},
		"cli/migration.TestOtherJSONAtTheStateKeyIsNotReplaced",
	},
	{
		"etcd: omit a listed key under the state prefix",
		[]edit{{migrationStateFile, "len(page.Records) > 0", "len(page.Records) < 0"}},
		"cli/migration.TestSourceKeyUnderTheStatePrefixStopsTheMigration",
	},
	{
		"etcd: omit a watched key under the state prefix",
		[]edit{{"cli/migration/follow.go", "revision.number > m.replayEndRevision", "false"}},
		"cli/migration.TestSourceKeyUnderTheStatePrefixStopsTheMigration",
	},
	{
		"etcd: keep the TTL of an overwritten key",
		[]edit{{"cli/migration/compare.go", "client.NewPut(", "client.NewPutKeepingTTL("}},
		migrationTTLTest,
	},
	{
		"etcd: take a key with a TTL for a copy",
		[]edit{{"cli/migration/compare.go", " && !p.Destination.HasLease", ""}},
		migrationTTLTest,
	},
	{
		"etcd: end only require-leader watches on a stale node",
		[]edit{{"serving/etcd/availability.go", "duration = min(duration, time.Since(s.startTime))", "return nil"}},
		"serving/etcd.TestStockClientResumesItsWatchOnALiveNode",
	},
	{
		"etcd: end watches during a failover",
		[]edit{{"serving/etcd/availability.go", "case duration < leaderTimeout:", "case false:"}},
		"serving/etcd.TestPlainWatchOutlastsAFailoverButNotAnOutage",
	},
}
