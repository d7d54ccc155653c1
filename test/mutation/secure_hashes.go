package main

const (
	batchHashFile    = "model/batch/secure_hash.go"
	snapshotHashFile = "store/snapshot_hash.go"

	snapshotForgeryTest = "store.TestSnapshotHashDetectsForgeries"
	backfillTest        = "store.TestBackfillResumesAfterRestartsAndIsSaved"
)

func init() { mutations = append(mutations, secureHashMutations...) }

// secureHashMutations remove the rules by which the hashes of format version 5 bind batches, snapshots and values.
var secureHashMutations = []mutation{
	{"secure hashes: omit the values of a batch",
		[]edit{{batchHashFile, "mutation.Value.Size, valueHashes[0])", "mutation.Value.Size, kv.SecureHash{})"}},
		"model/batch.TestSecureHashDetectsAValueWithTheSameChecksum"},
	{"secure hashes: omit the cluster state changes of a batch",
		[]edit{{batchHashFile, "visit(b.data[versionOffset:b.getEntriesOffset()])", "visit(b.data[versionOffset:b.getStateOffset()])"}},
		"model/batch.TestSecureHashCoversEveryByteInEveryFormatVersion"},
	{"secure hashes: accept a delta with a padded size",
		[]edit{{"model/batch/delta_batch.go", "b.data[mutation.ValueOffset-1] == 0", "false"}},
		"model/batch.TestDeltaWithAPaddedSizeIsRefused"},
	{"secure hashes: accept a fetched value by its checksum",
		[]edit{{"store/values.go", "hash != revision.SecureHash", "false"}},
		"store.TestFetchedValueWithTheSameChecksumIsRefused"},
	{"secure hashes: keep a held value by its checksum",
		[]edit{{"store/install.go", "a.SecureHash == b.SecureHash", "true"}},
		"store.TestInstallDropsAHeldValueWithAnotherSecureHash"},
	{"secure hashes: omit the values of a snapshot",
		[]edit{{snapshotHashFile, "int(revision.ValueSize), revision.SecureHash)", "int(revision.ValueSize), kv.SecureHash{})"}},
		snapshotForgeryTest},
	{"secure hashes: omit the header of a snapshot",
		[]edit{{snapshotHashFile, "headerHash[:]...", "headerHash[:0]..."}},
		snapshotForgeryTest},
	{"secure hashes: hash a snapshot with an unknown hash",
		[]edit{{snapshotHashFile, "revision.IsValueUnhashed() && unhashedErr == nil", "false"}},
		snapshotForgeryTest},
	{"secure hashes: keep the requests of a replica's snapshot",
		[]edit{{"store/install.go", "decoder.DiscardsRequests = !s.options.TrackRequests", ""}},
		snapshotForgeryTest},
	{"secure hashes: omit the cluster state of a past batch",
		[]edit{{snapshotHashFile, "e.header.Cluster.State == nil", "false"}},
		"store.TestSnapshotHashIsEqualAcrossHistories"},
	{"secure hashes: export before the backfill has ended",
		[]edit{{"store/export.go", "head.UnhashedValueCount > 0", "false"}},
		backfillTest},
	{"secure hashes: save the backfill in a checkpoint of format version 4",
		[]edit{{"store/backfill.go", " && s.journal.getBase().cluster.HasSecureHashes()", ""}},
		backfillTest},
}
