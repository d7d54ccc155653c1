package main

func init() { mutations = append(mutations, mirrorClientMutations...) }

const (
	mirrorMachineFile = "mirror/machine.go"
	mirrorStateFile   = "mirror/state.go"
	mirrorStreamFile  = "mirror/stream.go"
	mirrorRecordsFile = "mirror/stream_records.go"
	mirrorSeedsTest   = "testing/sim.TestMirrorSeeds -mirror-seeds 60"
)

// mirrorClientMutations removes each rule of I18 that the mirror keeps. Those that name the simulator also show that its checks can fail.
var mirrorClientMutations = []mutation{
	{
		"mirror client: ignore a delete",
		[]edit{{mirrorRecordsFile, "r.staged.DeleteRecord(key)", ""}},
		mirrorSeedsTest,
	},
	{
		"mirror client: keep the absent keys in a catch-up",
		[]edit{
			{mirrorRecordsFile, "recordset.NewBuilder(recordset.Set{})", "recordset.NewBuilder(r.committed)"},
			{mirrorRecordsFile, "!isSameDigest(response.Digest, r.staged.Set)", "false"},
		},
		mirrorSeedsTest,
	},
	{
		"mirror client: publish the commit of a lagging stream",
		[]edit{{mirrorMachineFile, "s.position.Index >= state.Index", "true"}},
		mirrorSeedsTest,
	},
	{
		"mirror client: answer after the lease",
		[]edit{{mirrorStateFile, "s.refusal == nil && now >= s.leaseEnd", "s.refusal == nil && s.Cursor == 0"}},
		mirrorSeedsTest,
	},
	{
		"mirror client: count a lease from its arrival",
		[]edit{{mirrorStreamFile, "s.leaseEnd, sendTime+", "s.leaseEnd, now+"}},
		"mirror.TestLeaseCountsFromTheHeartbeat",
	},
	{
		"mirror client: stay live without a renewal",
		[]edit{{mirrorStateFile, `s.staleReason == "" && now >= s.liveUntil`, `s.staleReason == "" && now >= s.liveUntil+time.Second`}, {"mirror/publish.go", "m.wasLive && now >= m.state.liveUntil", "false"}},
		mirrorSeedsTest,
	},
	{
		"mirror client: serve a key after its TTL",
		[]edit{{mirrorStateFile, "record.TTLDeadline == 0", "true"}},
		mirrorSeedsTest,
	},
	{
		"mirror client: keep a surrendered lease",
		[]edit{{mirrorMachineFile, "surrendered = append(surrendered, s)", "surrendered, m.orphanedLeaseEnd = append(surrendered, s), s.leaseEnd"}},
		"mirror.TestMovingMirrorSurrendersOnlyWhatNoReadUses",
	},
	{
		"mirror client: acknowledge before the publication",
		[]edit{{mirrorMachineFile, "\tif m.isChanged {\n\t\tm.publishState(now)", "\tif m.isChanged {\n\t\tdefer m.publishState(now)"}},
		"mirror.TestAcknowledgementFollowsThePublication",
	},
	{
		"mirror client: answer with stale reads after a denial",
		[]edit{{mirrorMachineFile, "m.state.refusal, m.state.staleReason, m.orphanedLeaseEnd = err, ", "m.state.leaseError, m.state.staleReason, m.orphanedLeaseEnd = err, "}},
		"mirror.TestLostGrantFailsEveryRead",
	},
	{
		"mirror client: return to a node that lacks the withdrawal",
		[]edit{{"mirror/search.go", "max(m.state.Index, m.minIndex)", "m.state.Index"}},
		"mirror.TestLostGrantFailsEveryRead",
	},
	{
		"mirror client: report a key outside the prefixes as absent",
		[]edit{{mirrorStateFile, "record == nil && !s.prefixes.containsKey(key)", "false"}},
		"mirror.TestKeyOutsideThePrefixesIsAnError",
	},
	{
		"mirror client: commit a snapshot with another digest",
		[]edit{{mirrorRecordsFile, "!isSameDigest(response.Digest, r.staged.Set)", "false"}},
		"mirror.TestDifferingRecordsAreNotCommittedAndAreCopiedAgain",
	},
	{
		"mirror client: accept a delta on another base",
		[]edit{{mirrorRecordsFile, " || crc32.ChecksumIEEE(value) != change.ValueChecksum", ""}},
		"mirror.TestDeltaIsCheckedAgainstItsChecksum",
	},
	{
		"mirror client: ignore the staleness bounds",
		[]edit{{mirrorStateFile, "now < s.boundsEnd", "true"}},
		"mirror.TestStaleReadsOutlastTheLeaseButNoBound",
	},
	{
		"mirror client: keep a lease of the cluster before a restore",
		[]edit{{mirrorMachineFile, "m.orphanedLeaseEnd = s.lineageID, 0, never", "_ = s.lineageID, 0, never"}},
		"mirror.TestRestoredClusterReplacesTheStateAndItsLeases",
	},
	{
		"mirror client: change a published trie node",
		[]edit{{"mirror/recordset/trie.go", "b.builderID == builderID", "true"}},
		"mirror/recordset.TestEveryVersionEqualsItsMap",
	},
}
