package main

const (
	requestsFile  = "serving/server/requests.go"
	scanQueueFile = "voter/sequencer/scan_queue.go"
)

func init() { mutations = append(mutations, admissionMutations...) }

// admissionMutations removes the rules that bound what a client holds (I10, I12).
var admissionMutations = []mutation{
	{
		"admission: charge a stream for no decoded request",
		[]edit{{requestsFile, "call.holdRequest(decodedSize)", "nil"}},
		"serving/server.TestStreamIsChargedForTheRequestThatItHolds",
	},
	{
		"admission: charge a unary call only for its encoding",
		[]edit{{requestsFile, "case decodedSize > call.reservedSize+exemptDecodedSize:", "case false:"}},
		"serving/server.TestSmallRequestIsChargedForItsDecodedSize",
	},
	{
		"admission: decompress without a reservation",
		[]edit{{requestsFile, "if r.call.isUnary && maxSize <= exemptMessageSize {", "if true {"}},
		"serving/server.TestDecompressionWaitsForMemory",
	},
	{
		"admission: decompress a unary request whose prefix declared no compression",
		[]edit{{requestsFile, "if r.call.isUnary && r.call.prefix[0] == 0 {", "if false {"}},
		"serving/server.TestGzipWithoutTheCompressedFlagIsRefused",
	},
	{
		"admission: count a watch once, whatever its keys",
		[]edit{{"serving/service/watch.go", "int64(weight)", "min(int64(weight), 1)"}},
		"serving/server.TestWatchOfLongKeysCountsSeveralTimes",
	},
	{
		"admission: let large requests of several clients fill a pool",
		[]edit{{"serving/admission/pool.go", "(a.HeldCount+cost-1)/reserveDivisor", "a.HeldCount/reserveDivisor"}},
		"serving/httpapi.TestRequestBodiesShareAMemoryLimit",
	},
	{
		"admission: bound calls and connections only one by one",
		[]edit{{"serving/admission/controller.go", "memoryLimit / 16 * 9", "memoryLimit * 16"}},
		"serving/admission.TestCallsAndConnectionsShareTheMemoryLimit",
	},
	{
		"admission: count a response by its length",
		[]edit{{"serving/server/messages.go", "cap(buffer.ReadOnlyData())", "buffer.Len()"}},
		"serving/server.TestResponseCountsUntilItsLastByteIsSent",
	},
	{
		"admission: retain a keep-alive request after its response",
		[]edit{{"serving/etcd/keep_alive.go", "request.Message = nil", ""}},
		"serving/etcd.TestIdleKeepAliveStreamRetainsNoRequest",
	},
	{
		"admission: go on with a scan whose caller has gone",
		[]edit{{"serving/service/scan.go", "stopError = v.ctx.Err()", "stopError = nil"}},
		"serving/service.TestScanEndsWithItsCaller",
	},
	{
		"admission: scan for a write that its forwarder has abandoned",
		[]edit{{scanQueueFile, "write.Sequence < write.window.lowestPendingSequence || ", ""}},
		"voter/sequencer.TestAbandonedWritesAreNotScanned",
	},
	{
		"admission: scan for a write past its timeout",
		[]edit{{scanQueueFile, " || q.now-write.arrivalTime > maxDeferralTime", ""}},
		"voter/sequencer.TestAbandonedWritesAreNotScanned",
	},
	{
		"admission: order a write from a scan that exceeded its budget",
		[]edit{{"voter/sequencer/scan_set.go", "if budget < 0 {", "if false {"}},
		"voter/sequencer.TestDeleteMayCoverTheStatedSizeOfKeys",
	},
	{
		"admission: keep the GC percent of a smaller heap",
		[]edit{{"platform/gcpacer/gcpacer.go", "go p.adjustAfterEachCycle()", ""}},
		"platform/gcpacer.TestPercentFollowsLiveHeapWhileCleanupsAreBlocked",
	},
}
