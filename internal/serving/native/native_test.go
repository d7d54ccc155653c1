package native_test

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
)

func TestMain(m *testing.M) { testtls.RunWithoutAndWithTLS(m.Run) }

func startClient(t *testing.T) (*testnode.Instance, api.TidemarkClient) {
	node := testnode.Start(t, testnode.Options{})
	return node, api.NewTidemarkClient(node.Connect(t, nil))
}

func newPut(key, value string) *api.Operation {
	return &api.Operation{Type: api.OperationType_OPERATION_TYPE_PUT, Key: []byte(key), Value: []byte(value)}
}

func newWrite(operations ...*api.Operation) *api.TransactRequest {
	return &api.TransactRequest{Operations: operations}
}

func describeResult(response *api.WriteResponse) string {
	return fmt.Sprint(response.Outcome, response.Code, response.Cursor)
}

func TestWritesReportOutcomeAndCursor(t *testing.T) {
	_, client := startClient(t)
	ctx, key := testnode.NewContext(t), []byte("a/1")
	var results []string
	record := func(response *api.WriteResponse, err error) {
		require.NoError(t, err)
		results = append(results, describeResult(response))
	}
	withID := &api.WriteOptions{RequestId: "id"}
	record(client.Put(ctx, &api.PutRequest{Key: key, IfVersion: proto.Uint64(0), Options: withID}))
	record(client.Put(ctx, &api.PutRequest{Key: key, IfVersion: proto.Uint64(0), Options: withID}))
	record(client.Put(ctx, &api.PutRequest{Key: key, IfVersion: proto.Uint64(0)}))
	record(client.Delete(ctx, &api.DeleteRequest{Key: key, Options: withID}))
	record(client.Delete(ctx, &api.DeleteRequest{Key: key, Options: &api.WriteOptions{ClusterId: "other"}}))
	record(client.DeletePrefix(ctx, &api.DeletePrefixRequest{Prefix: []byte("a/")}))
	record(client.Delete(ctx, &api.DeleteRequest{Key: key}))
	require.Equal(t, []string{
		"OUTCOME_SAVED WRITE_CODE_UNSPECIFIED 2",
		"OUTCOME_SAVED WRITE_CODE_UNSPECIFIED 2",
		"OUTCOME_REFUSED WRITE_CODE_CONDITION_FAILED 2",
		"OUTCOME_REFUSED WRITE_CODE_REQUEST_ID_REUSED 0",
		"OUTCOME_REFUSED WRITE_CODE_CLUSTER_CHANGED 0",
		"OUTCOME_SAVED WRITE_CODE_UNSPECIFIED 3",
		"OUTCOME_SAVED WRITE_CODE_UNSPECIFIED 3",
	}, results)
}

func TestOperationsRunInOrderAndChangeEachKeyOnce(t *testing.T) {
	_, client := startClient(t)
	ctx := testnode.NewContext(t)
	deletePrefix := &api.Operation{Type: api.OperationType_OPERATION_TYPE_DELETE_PREFIX, Key: []byte("a/")}
	for _, request := range []*api.TransactRequest{
		newWrite(newPut("a/1", "old"), newPut("a/2", "old")),
		newWrite(newPut("a/3", "deleted"), deletePrefix, newPut("a/2", "overwritten"), newPut("a/2", "new"), newPut("a/4", "new")),
	} {
		response, err := client.Transact(ctx, request)
		require.NoError(t, err)
		require.Equal(t, api.Outcome_OUTCOME_SAVED, response.Outcome, response.Reason)
	}
	page, err := client.List(ctx, &api.ListRequest{})
	require.NoError(t, err)
	var records, events []string
	for _, record := range page.Records {
		records = append(records, fmt.Sprintf("%s=%s@%d", record.Key, record.Value, record.Version))
	}
	require.Equal(t, []string{"a/2=new@3", "a/4=new@3"}, records)

	watch, err := client.Watch(ctx, &api.WatchRequest{AfterCursor: 2})
	require.NoError(t, err)
	for cursor := uint64(0); cursor < 3; {
		response, err := watch.Recv()
		require.NoError(t, err)
		for _, event := range response.Events {
			events = append(events, fmt.Sprintf("%s=%s deleted:%t", event.Key, event.Value, event.Deleted))
		}
		cursor = response.Header.Cursor
	}
	require.ElementsMatch(t, []string{"a/1= deleted:true", "a/2=new deleted:false", "a/4=new deleted:false"}, events)
}

func TestInvalidWritesNameTheCauseAndChangeNothing(t *testing.T) {
	node, client := startClient(t)
	largestValue := strings.Repeat("v", kv.MaxValueSize)
	var tooMany, tooLarge []*api.Operation
	for i := range kv.MaxOperationCount + 1 {
		tooMany = append(tooMany, newPut(fmt.Sprint(i), ""))
	}
	for i := range kv.MaxTransactionSize / kv.MaxValueSize {
		tooLarge = append(tooLarge, newPut(fmt.Sprint(i), largestValue))
	}
	for reason, request := range map[string]*api.TransactRequest{
		"key is empty":                           newWrite(newPut("valid", ""), newPut("", "")),
		"key has 4097 bytes":                     newWrite(newPut(strings.Repeat("k", kv.MaxKeySize+1), "")),
		"value has 1048577 bytes":                newWrite(newPut("key", largestValue+"v")),
		"has 1001 operations":                    newWrite(tooMany...),
		"has 4194308 bytes":                      newWrite(tooLarge...),
		"prefix is empty":                        newWrite(&api.Operation{Type: api.OperationType_OPERATION_TYPE_DELETE_PREFIX}),
		"is not a put, an increment or a delete": newWrite(&api.Operation{Key: []byte("key")}),
		"TYPE_DELETE takes no value":             newWrite(&api.Operation{Type: api.OperationType_OPERATION_TYPE_DELETE, Key: []byte("key"), Value: []byte("v")}),
	} {
		response, err := client.Transact(testnode.NewContext(t), request)
		require.NoError(t, err)
		require.Equal(t, "OUTCOME_REFUSED WRITE_CODE_INVALID 0", describeResult(response))
		require.Contains(t, response.Reason, reason)
	}
	require.EqualValues(t, 1, node.Store.GetHead().Cursor)
}

func TestListResumesAtItsStartKey(t *testing.T) {
	node, client := startClient(t)
	for _, key := range []string{"a", "b/1", "b/2", "b/3", "c"} {
		node.Put(t, key, key)
	}
	for startKey, expected := range map[string]string{"": "b/1 b/2 next:b/3", "a": "b/1 b/2 next:b/3", "b/3": "b/3 next:", "c": "next:", "d": "next:"} {
		response, err := client.List(testnode.NewContext(t), &api.ListRequest{Prefix: []byte("b/"), StartKey: []byte(startKey), Limit: 2})
		require.NoError(t, err)
		actual := ""
		for _, record := range response.Records {
			actual += string(record.Value) + " "
		}
		require.Equal(t, expected, actual+"next:"+string(response.NextKey), "start_key %q", startKey)
	}
}

func TestGetStreamAnswersInOrderAndSplitsLargeResults(t *testing.T) {
	node, client := startClient(t)
	largeValue := strings.Repeat("v", kv.MaxValueSize)
	versions := []uint64{node.Put(t, "a", "small"), node.Put(t, "bb", largeValue)}
	stream, err := client.StreamGets(testnode.NewContext(t))
	require.NoError(t, err)
	for _, request := range []*api.GetBatch{
		{Keys: []byte("abbabsenta"), KeySizes: []uint32{1, 2, 6, 1}},
		{Keys: []byte("a"), KeySizes: []uint32{1, 0}},
		{Keys: []byte("a"), KeySizes: []uint32{1}, Options: &api.ReadOptions{MinCursor: 100}},
		{Keys: []byte("a"), KeySizes: []uint32{2}},
	} {
		require.NoError(t, stream.Send(request))
	}
	header := &api.Header{ClusterId: node.Service.GetHeader().ClusterID, Cursor: 3}
	for _, expected := range []*api.GetResultBatch{
		{Header: header, Versions: versions, ValueSizes: []uint32{5, kv.MaxValueSize}, Values: []byte("small" + largeValue)},
		{Header: header, Versions: []uint64{0, versions[0]}, ValueSizes: []uint32{0, 5}, Values: []byte("small")},
		{Failed: true},
		{Failed: true},
	} {
		actual, err := stream.Recv()
		require.NoError(t, err)
		require.True(t, proto.Equal(expected, actual), "result has versions %v and sizes %v", actual.Versions, actual.ValueSizes)
	}
	_, err = stream.Recv()
	require.Equal(t, codes.InvalidArgument, status.Code(err))
}

// receiveResults returns the results of a write stream by sequence, and the error that ends it.
func receiveResults(t *testing.T, stream api.Tidemark_StreamWritesClient) (map[uint64]*api.WriteResponse, error) {
	results := map[uint64]*api.WriteResponse{}
	for {
		response, err := stream.Recv()
		if err != nil {
			return results, err
		}
		for i, sequence := range response.Sequences {
			require.NotContains(t, results, sequence)
			results[sequence] = response.Results[i]
		}
	}
}

func TestIdleGetStreamEndsWithTheService(t *testing.T) {
	node, client := startClient(t)
	stream, err := client.StreamGets(testnode.NewContext(t))
	require.NoError(t, err)
	require.NoError(t, stream.Send(&api.GetBatch{Keys: []byte("a"), KeySizes: []uint32{1}}))
	_, err = stream.Recv()
	require.NoError(t, err)
	node.StopService()
	_, err = stream.Recv()
	require.Equal(t, codes.Unavailable, status.Code(err))
}

func TestWriteStreamAnswersEachWriteOnce(t *testing.T) {
	const batchCount, invalidIndex = 100, 1
	_, client := startClient(t)
	stream, err := client.StreamWrites(testnode.NewContext(t))
	require.NoError(t, err)
	writes := []*api.TransactRequest{newWrite(newPut("a", "")), newWrite(newPut("", "")), newWrite(newPut("b", ""))}
	for range batchCount {
		require.NoError(t, stream.Send(&api.WriteBatch{Writes: writes}))
	}
	require.NoError(t, stream.CloseSend())

	results, err := receiveResults(t, stream)
	require.ErrorIs(t, err, io.EOF)
	require.Len(t, results, batchCount*len(writes))
	savedCursors := map[uint64]bool{}
	for sequence, result := range results {
		require.Equal(t, int(sequence)%len(writes) == invalidIndex, result.Outcome == api.Outcome_OUTCOME_REFUSED)
		if result.Outcome == api.Outcome_OUTCOME_SAVED {
			savedCursors[result.Cursor] = true
		}
	}
	require.Len(t, savedCursors, 2*batchCount)
}

func TestWriteStreamDeliversPendingResultsBeforeItStops(t *testing.T) {
	node, client := startClient(t)
	node.Writer.SetPaused(true)
	stream, err := client.StreamWrites(testnode.NewContext(t))
	require.NoError(t, err)
	require.NoError(t, stream.Send(&api.WriteBatch{Writes: []*api.TransactRequest{newWrite(newPut("a", ""))}}))
	testnode.WaitUntil(t, "the writer holds the write", node.Writer.HoldsTransaction)
	node.StopService()
	<-node.Service.GetStopChannel()
	node.Writer.SetPaused(false)

	results, err := receiveResults(t, stream)
	require.Equal(t, codes.Unavailable, status.Code(err))
	require.Equal(t, api.Outcome_OUTCOME_SAVED, results[0].GetOutcome())
}

func TestWatchResponseSaysWhenALiveNodeBecomesStale(t *testing.T) {
	const proofLifetime = 300 * time.Millisecond
	node, client := startClient(t)
	stream, err := client.Watch(testnode.NewContext(t), &api.WatchRequest{})
	require.NoError(t, err)
	receiveUntil := func(isAwaited func(*api.WatchResponse) bool) {
		for {
			response, err := stream.Recv()
			require.NoError(t, err)
			require.Equal(t, response.Header.Stale, response.StaleAfterMs == nil)
			if isAwaited(response) {
				return
			}
		}
	}
	node.Liveness.ObserveProofLifetime(proofLifetime)
	receiveUntil(func(r *api.WatchResponse) bool {
		return !r.Header.Stale && int64(r.GetStaleAfterMs()) <= proofLifetime.Milliseconds()
	})
	node.Liveness.SetFault("test", "upstream lost")
	receiveUntil(func(r *api.WatchResponse) bool { return r.Header.Stale })
}

func TestWatchResumesAfterACursorUnlessItIsTrimmed(t *testing.T) {
	node, client := startClient(t)
	node.Put(t, "a/1", "")
	afterCursor := node.Put(t, "a/2", "")
	node.Put(t, "b", "")
	lastCursor := node.Put(t, "a/3", "value")
	stream, err := client.Watch(testnode.NewContext(t), &api.WatchRequest{Prefix: []byte("a/"), AfterCursor: afterCursor})
	require.NoError(t, err)
	response, err := stream.Recv()
	require.NoError(t, err)
	require.Equal(t, lastCursor, response.Header.Cursor)
	require.Len(t, response.Events, 1)
	require.Equal(t, "value", string(response.Events[0].Value))

	node.Compact(t, lastCursor)
	stream, err = client.Watch(testnode.NewContext(t), &api.WatchRequest{AfterCursor: afterCursor})
	require.NoError(t, err)
	_, err = stream.Recv()
	require.Equal(t, codes.OutOfRange, status.Code(err))
	require.ErrorContains(t, err, fmt.Sprint(lastCursor))
}

func TestWatchOfANodeWithAnOldProofGetsAShortTimeoutAndEarlyHeartbeats(t *testing.T) {
	livenessClock := new(clock.Manual)
	livenessClock.Advance(time.Minute)
	node := testnode.Start(t, testnode.Options{LivenessClock: livenessClock})
	node.Liveness.ObserveSafeTime(time.Minute - 1890*time.Millisecond)
	stream, err := api.NewTidemarkClient(node.Connect(t, nil)).Watch(testnode.NewContext(t), &api.WatchRequest{})
	require.NoError(t, err)
	const responseCount = 30
	startTime := time.Now()
	for range responseCount {
		response, err := stream.Recv()
		require.NoError(t, err)
		require.EqualValues(t, 60, response.GetSilenceTimeoutMs())
	}
	require.Less(t, time.Since(startTime), (responseCount-3)*service.HeartbeatInterval, "only regular heartbeats arrived")
}
