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
}
