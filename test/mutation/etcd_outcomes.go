package main

const leaseEndTest = "serving/etcd.TestLeaseIsReportedGoneOnlyAfterItsLastKey"

func init() { mutations = append(mutations, etcdOutcomeMutations...) }

// etcdOutcomeMutations removes the rules that make the etcd API's answers true.
var etcdOutcomeMutations = []mutation{
	{
		"etcd outcomes: report an unknown outcome with a code that clientv3 retries",
		[]edit{{"serving/etcd/errors.go", "status.Errorf(codes.Unavailable, format", "status.Errorf(codes.DeadlineExceeded, format"}},
		"serving/etcd.TestStockClientDoesNotResendAWriteWithAnUnknownOutcome",
	},
	{
		"etcd outcomes: report a lease as gone while it has keys",
		[]edit{{"serving/service/lease.go", "if !isRevoked && !errors.Is(result.Err, forward.ErrLeaseNotFound) {", "if !isRevoked || errors.Is(result.Err, forward.ErrLeaseNotFound) {"}},
		leaseEndTest,
	},
	{
		"etcd outcomes: end a keep-alive while its lease has keys",
		[]edit{{"serving/etcd/keep_alive.go", "a.service.IsLeaseEnding(oldest.id)", "false"}},
		leaseEndTest,
	},
	{
		"etcd outcomes: order kept values without a limit",
		[]edit{{"voter/sequencer/scan_queue.go", "q.unsavedCopySize >= maxUnsavedCopySize", "false"}},
		"voter/sequencer.TestKeptValuesWaitUntilEarlierOnesAreSaved",
	},
	{
		"etcd outcomes: count the time without a quorum for leases",
		[]edit{{"voter/core.go", "min(c.now+uptime, c.leaseClockEnd)", "c.now+uptime"}},
		"testing/sim.TestTimeWithoutAQuorumDoesNotCountForALease",
	},
	{
		"etcd outcomes: count the start of an outage for leases",
		[]edit{{"voter/core.go", "if c.hasLostQuorum {", "if false {"}},
		"testing/sim.TestRepeatedOutagesOfOneWriterDoNotCountForALease",
	},
	{
		"etcd outcomes: take a slow disk for an outage",
		[]edit{{"voter/core.go", "!c.machine.GetWriter().HasRecentQuorum(maxSaveInterval)", "true"}},
		"testing/sim.TestLeaseEndsOnSlowDisks",
	},
	{
		"etcd outcomes: end a lease before a batch from after its deadline is saved",
		[]edit{{"voter/core.go", "c.sequencer.LimitExpiry(c.expiryLimit.getLeaseClock(c.now))", ""}},
		"testing/sim.TestLeaseThatIsDueJustAfterTheLossOfTheQuorumSurvives",
	},
	{
		"etcd outcomes: end a lease as soon as the quorum returns",
		[]edit{{"voter/expiry_limit.go", "now < l.resumeTime", "false"}},
		"testing/sim.TestLeaseThatIsDueJustAfterTheLossOfTheQuorumSurvives",
	},
	{
		"etcd outcomes: end a lease 2 s after the quorum returns",
		[]edit{{"voter/expiry_limit.go", "now+maxSaveInterval", "now+2*time.Second"}},
		"testing/sim.TestSeeds -seeds 100",
	},
	{
		"etcd outcomes: run the lease clock at half speed",
		[]edit{{"voter/core.go", "RecordStall(uptime - leaseTime)", "RecordStall(uptime - leaseTime/2)"}},
		"testing/sim.TestSeeds -seeds 100",
	},
	{
		"etcd outcomes: stop the lease clock for 2 s after a failover",
		[]edit{{"voter/core.go", "c.leaseClockStart = c.now + maxSaveInterval", "c.leaseClockStart = c.now + maxSaveInterval + time.Duration(min(epoch-1, 1))*2*time.Second"}},
		"testing/sim.TestSeeds -seeds 100",
	},
	{
		"etcd outcomes: stop the lease clock after epoch 1",
		[]edit{{"voter/core.go", "c.leaseClockStart = c.now + maxSaveInterval", "c.leaseClockStart = c.now + maxSaveInterval + time.Duration(epoch-1)*time.Hour"}},
		"testing/sim.TestSeeds -seeds 100",
	},
	{
		"etcd outcomes: authorize only the first keys of a revoked lease",
		[]edit{{"voter/sequencer/authorize.go", "scans.leasedKeys = keys", ""}},
		"voter/sequencer.TestRevocationNeedsTheGrantForEveryKeyOfALargeLease",
	},
	{
		"etcd outcomes: apply the repeat of a refused write whose ID was not recorded",
		[]edit{{"voter/sequencer/request_id.go", "write.RetryAfterCursor > s.state.saturatedCursor", "true"}},
		"voter/sequencer.TestWritesThatChangeNothingAreAnsweredBeyondTheRequestWindow",
	},
	{
		"etcd outcomes: call history trimmed when a peer is unreachable",
		[]edit{{"serving/service/view.go", " && errors.Is(fetchError, store.ErrValueMissing)", ""}},
		"serving/service.TestHistoryWhosePeersAreUnreachableIsNotTrimmed",
	},
	{
		"etcd outcomes: omit previous values when a peer is unreachable",
		[]edit{{"serving/service/watch_fetch.go", "err != nil && !errors.Is(err, store.ErrValueMissing)", "false"}},
		"serving/service.TestHistoryWhosePeersAreUnreachableIsNotTrimmed",
	},
	{
		"etcd outcomes: read a transaction's ranges at a later time than its conditions",
		[]edit{{"serving/service/write.go", "view.SetTTLClock(lease.DecodeTTLTimestamp(result.Numbers))", "_ = lease.DecodeTTLTimestamp(result.Numbers)"}},
		"serving/etcd.TestTransactionReadsTheTemporaryKeyThatItsCompareFound",
	},
	{
		"etcd outcomes: report the store's revision to a watch that is behind",
		[]edit{{"serving/etcd/watch.go", "min(header.Cursor, completeCursor)", "min(header.Cursor)"}},
		"serving/etcd.TestCreatedResponseIsSafeToResumeFrom",
	},
}
