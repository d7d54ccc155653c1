package main

const (
	estimatorFile = "store/ttlclock/estimator.go"
	downtimeFile  = "voter/sequencer/downtime.go"
	executorFile  = "voter/sequencer/executor.go"
	viewTimeFile  = "serving/service/expiry.go"
	ttlSimulation = "testing/sim.TestSeeds"
)

func init() { mutations = append(mutations, ttlMutations...) }

// ttlMutations removes each rule that ends a TTL on time, keeps it in an edit, or lets a keep-alive pass.
var ttlMutations = []mutation{
	{
		"ttl: serve a key until its delete arrives",
		[]edit{{viewTimeFile, "return lease.HasExpired(leaseID, timestamp.Time), nil", "return false, nil"}},
		"dev/checker.TestNoKeyIsServedBetweenItsDeadlineAndItsDelete",
	},
	{
		"ttl: stop a cut-off node's clock at its last batch",
		[]edit{{estimatorFile, "max(s.projectUptime(now), head.Uptime)", "head.Uptime"}},
		ttlSimulation,
	},
	{
		"ttl: ignore the proofs of a voter whose commits are slow",
		[]edit{{
			"voter/consensus/freshness.go", "m.freshness.observeApplied(applied)",
			"if m.freshness.provenTime == 0 || m.freshness.isFresh(m.lastTick) { m.freshness.observeApplied(applied) }",
		}},
		"voter/consensus.TestStaleVoterKeepsGainingProofs",
	},
	{
		"lease: trust a keep-alive that was checked under other grants",
		[]edit{{"voter/sequencer/authorize.go", " || hasOtherGrants)", " || false && hasOtherGrants)"}},
		"voter/sequencer.TestRenewalNeedsTheGrantForEveryKeyOfALargeLease",
	},
	{
		"ttl: take a sample from the first batch of an epoch",
		[]edit{{estimatorFile, "provenAt > 0 && !lacksElectionTime", "provenAt > 0 && (true || lacksElectionTime)"}},
		ttlSimulation,
	},
	{
		"ttl: assume that no time has passed without a sample",
		[]edit{{estimatorFile, ".Time, IsLowerBound: true", ".Time"}},
		ttlSimulation,
	},
	{
		"ttl: use the downtime of a head that is older than the sample",
		[]edit{{estimatorFile, "if head.Index < s.Index", "if false"}},
		"store/ttlclock.TestHeadThatIsOlderThanTheSampleGetsItsDowntime",
	},
	{
		"ttl: apply a restored sample to a store that has lost its batch",
		[]edit{{estimatorFile, " || best == e.restored && head.Index < best.Index", ""}},
		"store/ttlclock.TestRestoredSampleCountsOnceTheStoreHasReachedIt",
	},
	{
		"ttl: read without the latest proof",
		[]edit{{viewTimeFile, "ObserveProof(t.provenAt,", "ObserveProof(0,"}},
		"serving/service.TestNewProofEndsTheDoubleCountingOfAnOutage",
	},
	{
		"ttl: back up without the latest proof",
		[]edit{{"serving/service/cluster_state.go", "ObserveProof(provenAt,", "ObserveProof(0*provenAt,"}},
		"serving/service.TestNewProofEndsTheDoubleCountingOfAnOutage",
	},
	{
		"ttl: do not publish a voter's latest proof",
		[]edit{{"voter/proof.go", "ObserveSafeTime(provenAt)", "ObserveSafeTime(0)"}},
		"voter.TestVoterPublishesItsProofWithoutPolling",
	},
	{
		"ttl: do not sample a voter's latest proof",
		[]edit{{"voter/proof.go", "ObserveProof(provenAt,", "ObserveProof(0,"}},
		"voter.TestVoterPublishesItsProofWithoutPolling",
	},
	{
		"ttl: end a key by an upper bound that is far from the lower one",
		[]edit{{estimatorFile, "bounds.Uncertainty < maxEarlyExpiry", "true"}},
		"store/ttlclock.TestProofFromLongBeforeItsBatchEndsNoKeyEarly",
	},
	{
		"ttl: end a key by an upper bound that counts a short outage twice",
		[]edit{{estimatorFile, " && !precedesOutage {", " && (true || precedesOutage) {"}},
		"store/ttlclock.TestShortOutageEndsNoKeyEarly",
	},
	{
		"ttl: end a key by the upper bound of a first proof",
		[]edit{{estimatorFile, " && latestProof >= firstProofTime", " && latestProof >= 0"}},
		"store/ttlclock.TestDelayedFirstProofEndsNoKeyEarly",
	},
	{
		"ttl: count an outage of up to 30 s twice",
		[]edit{{estimatorFile, "maxEarlyExpiry = lease.MaxEarlyExpiry", "maxEarlyExpiry = 30 * lease.Second"}},
		"store/ttlclock.TestKeyThatFollowsAnOutageIsNeverEndedEarly",
	},
	{
		"ttl: count a long outage twice",
		[]edit{{estimatorFile, " || sample.recountsOutage(now, head.Uptime, downtime)", ""}},
		"store/ttlclock.TestLongOutageIsNotCountedTwice",
	},
	{
		"ttl: take the filling of a gap for an outage",
		[]edit{{estimatorFile, "lease.RoundUp(s.projectUptime(now)-uptime)", "downtime.Total"}},
		"store/ttlclock.TestSampleFromAGapCountsAfterTheGapIsFilled",
	},
	{
		"ttl: leave the deletes in a new writer's first batch undated",
		[]edit{{"voter/core.go", "c.sequencer.AdvanceTime(0, c.getWallTime())", ""}},
		"testing/sim.TestSeeds",
	},
	{
		"ttl: count an outage twice after a sample from a gap",
		[]edit{{estimatorFile, "limit <= 0 || min(", "limit <= 0 || !s.Downtime.HasGap && min("}},
		"store/ttlclock.TestSampleFromAGapDoesNotCountALaterOutageTwice",
	},
	{
		"ttl: show the value of a suspended key in the response to its delete",
		[]edit{{"serving/etcd/replay.go", "if !request.PrevKv {", "if true {"}},
		"serving/service.TestEtcdDeleteShowsNoValueOfASuspendedKey",
	},
	{
		"ttl: keep a sample across a reboot",
		[]edit{{"store/ttlclock/file.go", "xxh3.HashString(boot.ID)", "0"}},
		"store/ttlclock.TestFileKeepsTheAgeOfASample",
	},
	{
		"ttl: leave out the time without a writer",
		[]edit{{downtimeFile, "next.Total += max(0, ", "next.Total += min(0, 0*"}},
		ttlSimulation,
	},
	{
		"ttl: take two more seconds from every TTL in an election",
		[]edit{{downtimeFile, "estimate.Time+1-", "estimate.Time+2*lease.Second-"}},
		ttlSimulation,
	},
	{
		"ttl: leave out a pause of the writer",
		[]edit{{downtimeFile, "next.Total += lease.RoundUp(elapsed)", ""}},
		ttlSimulation,
	},
	{
		"ttl: record no gap after a reboot of all voters",
		[]edit{{downtimeFile, "next.HasGap = estimate.IsLowerBound &&", "next.HasGap = false &&"}},
		ttlSimulation,
	},
	{
		"ttl: leave no trace of an outage in which no key has a TTL",
		[]edit{{"model/lease/fixed.go", "d.FillGap(uncountedOutage)", "d.FillGap(0)"}},
		"voter/sequencer.TestSampleFromBeforeAnUncountedOutageIsUnusable",
	},
	{
		"ttl: close a gap while keys have a TTL",
		[]edit{{downtimeFile, "s.downtime.HasGap && !s.state.saved.HasKeyWithTTL()", "s.downtime.HasGap"}},
		ttlSimulation,
	},
	{
		"ttl: restore a backup without a gap",
		[]edit{{"node/voternode/format.go", "cluster.State = cluster.State.ApplyChanges(downtime.EncodeRow())", "_ = downtime"}},
		"cli.TestRestoreSuspendsKeysWithATTL",
	},
	{
		"ttl: read a key during a gap",
		[]edit{{viewTimeFile, "if timestamp.IsUndecided(leaseID) {", "if false {"}},
		"serving/service.TestGapRefusesOnlyTheReadsOfKeysWithATTL",
	},
	{
		"ttl: evaluate a key during a gap",
		[]edit{{executorFile, "if e.ttlClock.IsUndecided(leaseID) {", "if false {"}},
		"voter/sequencer.TestGapSuspendsKeysWithATTLAndDeletesNoneEarly",
	},
	{
		"ttl: evaluate an expired key",
		[]edit{{executorFile, "if !lease.HasExpired(metadata.Lease, e.ttlClock.Time) {", "if true {"}},
		"voter/sequencer.TestTransactionsNeverSeeAnExpiredKey",
	},
	{
		"ttl: let an expired key decide a range condition",
		[]edit{{executorFile, "if !lease.HasExpired(first.Lease, e.ttlClock.Time) {", "if true {"}},
		"voter/sequencer.TestTransactionsNeverSeeAnExpiredKey",
	},
	{
		"ttl: count expired keys",
		[]edit{{"store/index/scan.go", "l.ttlCount == 0 || ", "true || "}},
		"store/index.TestCountOfUnexpiredKeysMatchesAScan",
	},
	{
		"ttl: delete in the order of deadlines alone",
		[]edit{{"voter/sequencer/expiry.go", "pacer.hasDueKeys && pacer.oldest < pacer.recent", "false"}},
		"voter/sequencer.TestDeleteDoesNotWaitForTheBacklogOfAnEarlierDeadline",
	},
	{
		"ttl: make a key permanent in a conditional put",
		[]edit{{"serving/native/write.go", "] = condition.Version != 0", "] = false"}},
		"serving/service.TestWhichPutsKeepATTL",
	},
	{
		"lease: refuse keep-alives on every stale node",
		[]edit{{"serving/etcd/availability.go", " && a.service.GetSilenceDuration() >= leaderTimeout", ""}},
		"serving/service.TestKeepAlivePassesOnAStaleNodeThatAppliesBatches",
	},
	{
		"lease: charge a lease call to its client's pending writes",
		[]edit{{"serving/service/write.go", "client += leaseAccountSuffix", ""}},
		"serving/service.TestLeaseCallPassesWhenItsClientHasFilledThePendingWrites",
	},
	{
		"lease: queue a keep-alive behind its client's import",
		[]edit{{"serving/forward/session.go", "p.size > maxSmallWriteSize, p.Lease != nil}", "p.size > maxSmallWriteSize, false}"}, {"serving/forward/streams.go", "case pending.write.IsControl() &&", "case false &&"}},
		"serving/forward.TestKeepAlivePassesItsClientsImport",
	},
	{
		"lease: send any number of bulk writes ahead of a keep-alive",
		[]edit{{"serving/forward/session.go", "s.windows[class].isFull(now) {", "false {"}},
		"serving/forward.TestBulkWritesInFlightFollowWhatWasSavedRecently",
	},
	{
		"lease: scan a large lease in every keep-alive",
		[]edit{{"serving/service/lease.go", "return keyCount > maxSmallLeaseKeyCount", "return false"}},
		"serving/service.TestKeepAliveChecksTheKeysOfALargeLeaseOnceForEachPolicy",
	},
	{
		"lease: remember a keep-alive's check across a change of permissions",
		[]edit{{"serving/service/lease.go", "caller.GetClient(), policy}", "caller.GetClient(), access.Policy{}}"}},
		"serving/service.TestKeepAliveChecksTheKeysOfALargeLeaseOnceForEachPolicy",
	},
	{
		"lease: remember a keep-alive's check after a key is attached",
		[]edit{{"serving/service/lease.go", "s.options.Store.GetLeaseGeneration(request.Id)", "0"}},
		"serving/service.TestKeepAliveChecksAKeyThatIsAttachedAfterACachedCheck",
	},
	{
		"lease: keep the generation when a key is attached",
		[]edit{{"store/index/leases.go", "if delta > 0 {", "if keySet.generation == 0 {"}},
		"serving/service.TestKeepAliveChecksAKeyThatIsAttachedAfterACachedCheck",
	},
	{
		"lease: classify a gap as an outage if any one voter is silent",
		[]edit{{"voter/consensus/writer.go", "return w != nil && w.peers.hasAdmittedQuorum(func(p *peer) bool {", "return w != nil && len(w.peers.listMissingVoters()) == 0 && w.peers.hasAdmittedQuorum(func(p *peer) bool {"}},
		ttlSimulation,
	},
	{
		"lease: classify a slow sync of the writer as an outage",
		[]edit{{"voter/consensus/writer.go", "return w != nil && w.peers.hasAdmittedQuorum(func(p *peer) bool {", "return w != nil && w.disk.getOutstandingLatency(w.now) < ElectionTimeout && w.peers.hasAdmittedQuorum(func(p *peer) bool {"}},
		ttlSimulation,
	},
}
