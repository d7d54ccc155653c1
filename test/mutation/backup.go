package main

func init() { mutations = append(mutations, backupMutations...) }

var backupMutations = []mutation{
	{
		"backup: forget a key that changed again while it was sent",
		[]edit{{"serving/service/changed_keys.go", "changeCursor <= cursor", "changeCursor > 0"}},
		"cli/backup.TestBackupUnderWritesOutlastsTheRetainedHistory",
	},
	{
		"backup: end after a trimmed tail",
		[]edit{{"serving/service/backup.go", "return export.sendTail(ctx, state.Header.Cursor)", "_ = export.sendTail(ctx, state.Header.Cursor); return nil"}},
		"cli/backup.TestBackupUnderWritesOutlastsTheRetainedHistory",
	},
	{
		"backup: ignore the digest",
		[]edit{{"cli/backup/read_snapshot.go", " || digest != r.end.RecordDigest", ""}},
		"cli/backup.TestVerifyChecksTheSnapshotAndTheTailAgainstTheDigest",
	},
	{
		"backup: serve the previous release in format version 4",
		[]edit{{"serving/native/cluster_state.go", "if head.GetFeatures().", "if false && head.GetFeatures()."}},
		"serving/native.TestBackupThatWouldOmitTheClusterStateIsRefused",
	},
}
