package main

const (
	migrationStateFile   = "cli/migration/state.go"
	migrationResumeFile  = "cli/migration/resume.go"
	migrationUndoTest    = "cli/migration.TestMigrationNeverUndoesAChangeInTidemark"
	migrationRestoreTest = "cli/migration.TestRestoredSourceIsDetected"
	migrationTTLTest     = "cli/migration.TestOverwriteMakesATemporaryKeyPermanent"
)

func init() { mutations = append(mutations, etcdMutations...) }

// etcdMutations removes the rules of migrate-etcd, and the notice to etcd watchers (I9). They need etcd on PATH.
var etcdMutations = []mutation{
	{
		"etcd: follow with unconditional writes",
		[]edit{{migrationStateFile, "transaction.Conditions = append(transaction.Conditions, client.Condition{Key: change.Key,", "_ = (client.Condition{Key: change.Key,"}},
		migrationUndoTest,
	},
	{
		"etcd: resume over a key that was changed in Tidemark",
		[]edit{{migrationResumeFile, "case pair.Destination.Version != expectedVersion:", "case false:"}},
		migrationUndoTest,
	},
	{
		"etcd: forget the chunks of an interrupted copy",
		[]edit{{migrationResumeFile, "earlier.versions.applyChunkLogs(chunkLogs, earlier.deleteCursors)", "nil"}},
		"cli/migration.TestInterruptedCopyResumesAndNamesTheKeyAtFault",
	},
	{
		"etcd: take every key for a copy after a compaction",
		[]edit{{migrationResumeFile, "if digest != m.state.Digest {\n\t\treturn fmt.Errorf(", "if false {\n\t\treturn fmt.Errorf("}},
		"cli/migration.TestResumeAfterCompactionDoesNotRecreateADeletedKey",
	},
	{
		"etcd: accept other records at the copied revision",
		[]edit{{migrationResumeFile, "digest.sum != m.state.Digest", "false"}},
		migrationRestoreTest,
	},
	{
		"etcd: copy a key that is back at an older revision",
		[]edit{{migrationResumeFile, "int64(pair.Source.Version) <= m.state.Revision", "false"}},
		migrationRestoreTest,
	},
	{
		"etcd: take any JSON for the progress of a migration",
		[]edit{{migrationStateFile, "decodeState(saved.Value,", "json.Unmarshal(saved.Value,"}},
		"cli/migration.TestOtherJSONAtTheStateKeyIsNotReplaced",
	},
	{
		"etcd: omit a listed key under the state prefix",
		[]edit{{migrationStateFile, "len(page.Records) > 0", "len(page.Records) < 0"}},
		"cli/migration.TestSourceKeyUnderTheStatePrefixStopsTheMigration",
	},
	{
		"etcd: omit a watched key under the state prefix",
		[]edit{{"cli/migration/follow.go", "revision.number > m.replay.endRevision", "false"}},
		"cli/migration.TestSourceKeyUnderTheStatePrefixStopsTheMigration",
	},
	{
		"etcd: end an overwrite at its first interruption",
		[]edit{{"cli/migration/migration.go", "m.Overwrites && m.state.IsOverwriting", "false"}},
		"cli/migration.TestOverwriteContinuesAfterAWriteInTidemark",
	},
	{
		"etcd: keep the TTL of an overwritten key",
		[]edit{{"cli/migration/compare.go", "client.NewPermanentPut(", "client.NewPut("}},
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
