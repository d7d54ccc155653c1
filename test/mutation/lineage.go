package main

func init() { mutations = append(mutations, lineageMutations...) }

var lineageMutations = []mutation{
	{
		"lineage: obey a stale voter",
		[]edit{{"model/lineage/detector.go", " || !node.IsLive", ""}},
		"model/lineage.TestOnlyALiveVoterOfTheLineageReplacesACluster",
	},
	{
		"lineage: obey a successor while a node of the own cluster is live",
		[]edit{{"model/lineage/detector.go", "node.ClusterID == own.ClusterID && node.IsLive", "false"}},
		"model/lineage.TestOnlyALiveVoterOfTheLineageReplacesACluster",
	},
	{
		"lineage: take any cluster for a successor",
		[]edit{{"model/lineage/detector.go", "node.LineageID == own.LineageID", "true"}},
		"model/lineage.TestOnlyALiveVoterOfTheLineageReplacesACluster",
	},
	{
		"lineage: serve until fleet rejoin",
		[]edit{{"model/lineage/detector.go", "node.LineageID == own.LineageID", "false"}},
		"replica.TestOneRestoredVoterStopsReadsBeforeFleetRejoin",
	},
	{
		"lineage: latch the refusal",
		[]edit{{"model/lineage/detector.go", "now >= d.expiryTime", "false"}},
		"model/lineage.TestRefusalOutlastsAFailoverAndIsNotLatched",
	},
	{
		"lineage: give a drill the lineage of its backup",
		[]edit{{"model/lineage/lineage.go", "if !isDrill {", "if true {"}},
		"model/lineage.TestRestoreKeepsTheLineageAndADrillStartsOne",
	},
	{
		"lineage: trust a stale upstream that the cluster still exists",
		[]edit{{"replica/replacement.go", "!isLive && now >= staleCheckTime", "staleCheckTime < 0"}},
		"replica.TestReplicaOfASurvivingOldVoterFindsTheReplacement",
	},
	{
		"lineage: accept a replacement from a node that is no voter",
		[]edit{{"replica/replacement.go", "NewPool(n.options.VoterNetwork)", "NewPool(n.options.Network)"}},
		"replica.TestNodeThatDoesNotProveItIsAVoterReplacesNothing",
	},
	{
		"lineage: probe only the seeds",
		[]edit{{"replica/replacement.go", ", listAddresses(own.Voters))", ")"}},
		"replica.TestOtherClustersDoNotHideFleetRejoin",
	},
	{
		"lineage: ignore a second restore on an empty replica",
		[]edit{{"replica/replacement.go", "!isDue || n.getClusterID() == nil", "!isDue || isEmpty"}},
		"replica.TestEmptyRejoiningReplicaAcceptsASecondRestore",
	},
	{
		"lineage: accept --start-cursor beside a usable clock",
		[]edit{{"cli/backup/restore.go", "!isClockBehind && requestedCursor != 0", "false"}},
		"cli/backup.TestStartCursorFlagReplacesOnlyAClockThatIsBehind",
	},
	{
		"lineage: accept a voter of the backup's cluster before the first election",
		[]edit{{"voter/consensus/log.go", "clusterID == l.sourceID", "false"}},
		"voter/consensus.TestOldVoterDoesNotBlockARestoredCluster",
	},
}
