package etcd_test

import (
	"crypto/tls"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
	"github.com/dosmark/tidemark/internal/transport"
)

var (
	seedCount    = flag.Uint64("differential.seeds", 3, "number of seeds of the differential test")
	requestCount = flag.Int("differential.requests", 4000, "number of requests for each seed")
)

// TestDifferential sends the same random requests to etcd and to Tidemark, and
// requires the same responses, errors and watch events.
func TestDifferential(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			run := &differentialRun{
				t:         t,
				generator: generator{Rand: rand.New(rand.NewPCG(seed, 0)), revision: 1},
				reference: newRecorder(t, testnode.StartEtcd(t), nil),
				subject:   newRecorder(t, testnode.Start(t, testnode.Options{}).Address, testtls.GetClientConfig()),
				outcomes:  map[string]int{},
				hasPrevKV: map[int64]bool{},
			}
			// This watch sees every event, and makes etcd answer progress requests.
			run.createWatch(&pb.WatchCreateRequest{RangeEnd: []byte{0}, PrevKv: true})
			for range *requestCount {
				run.sendRandomRequest()
			}
			run.compareWatches()
			t.Log(run.outcomes)
			for _, outcome := range []string{"OK", "InvalidArgument", "OutOfRange", "NotFound", "FailedPrecondition", "leased key", "streamed record", "watch event", "compacted watch", "rejected watch"} {
				require.Positive(t, run.outcomes[outcome], "the run never produced the outcome %q", outcome)
			}
		})
	}
}

type differentialRun struct {
	generator
	t                  *testing.T
	reference, subject *recorder
	outcomes           map[string]int
	// hasPrevKV holds the option of each watch, by its ID.
	hasPrevKV map[int64]bool
}

func (r *differentialRun) sendRandomRequest() {
	switch choice := r.IntN(1200); {
	case choice >= 1100:
		r.sendLeaseRequest()
	case choice >= 1000:
		r.compareRangeStream(r.drawRange())
	case choice < 250:
		r.compareCall(pb.KV_Range_FullMethodName, r.drawRange(), &pb.RangeResponse{})
	case choice < 500:
		r.compareCall(pb.KV_Put_FullMethodName, r.drawPut(), &pb.PutResponse{})
	case choice < 560:
		r.compareCall(pb.KV_DeleteRange_FullMethodName, r.drawDelete(), &pb.DeleteRangeResponse{})
	case choice < 960:
		r.compareCall(pb.KV_Txn_FullMethodName, r.drawTxn(1), &pb.TxnResponse{})
	case choice < 990:
		r.createWatch(r.drawWatch())
	default:
		r.compareWatches() // Otherwise the compaction would race with watches that are catching up.
		r.cancelWatches()
		request := &pb.CompactionRequest{Revision: r.drawRevision()}
		if r.compareCall(pb.KV_Compact_FullMethodName, request, &pb.CompactionResponse{}) {
			r.compactRevision = request.Revision
		}
	}
}

type responseWithHeader interface {
	proto.Message
	GetHeader() *pb.ResponseHeader
}

// compareCall fills response, and reports whether the call succeeded.
func (r *differentialRun) compareCall(method string, request proto.Message, response responseWithHeader) bool {
	actual := proto.CloneOf(response)
	expectedError := r.reference.connection.Invoke(r.t.Context(), method, request, response)
	actualError := r.subject.connection.Invoke(r.t.Context(), method, request, actual)
	return r.compareResults(request, response, expectedError, actual, actualError)
}

func (r *differentialRun) compareResults(request proto.Message, response responseWithHeader, expectedError error, actual responseWithHeader, actualError error) bool {
	require.Equal(r.t, fmt.Sprint(expectedError), fmt.Sprint(actualError), "%T %v", request, request)
	r.outcomes[status.Code(expectedError).String()]++
	if expectedError == nil {
		r.requireSameResponse(request, normalizeLeases(response), normalizeLeases(actual))
		r.revision = response.GetHeader().Revision
	}
	return expectedError == nil
}

func (r *differentialRun) requireSameResponse(request proto.Message, expected, actual responseWithHeader) {
	for _, header := range []*pb.ResponseHeader{expected.GetHeader(), actual.GetHeader()} {
		require.NotContains(r.t, []uint64{header.ClusterId, header.MemberId, header.RaftTerm}, uint64(0))
		header.ClusterId, header.MemberId, header.RaftTerm = 0, 0, 0
	}
	if !proto.Equal(expected, actual) {
		require.Equal(r.t, prototext.Format(expected), prototext.Format(actual), "request %v", request)
	}
}

func (r *differentialRun) createWatch(request *pb.WatchCreateRequest) {
	message := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}
	isCreated := func(response *pb.WatchResponse) bool { return response.Created }
	expected := r.reference.exchangeMessages(message, isCreated)
	if request.StartRevision > 0 && !expected.Canceled { // Unlike etcd's, the header is safe to resume from.
		expected.Header.Revision = min(expected.Header.Revision, max(request.StartRevision-1, 1))
	}
	r.requireSameResponse(request, expected, r.subject.exchangeMessages(message, isCreated))
	switch {
	case expected.Canceled:
		r.outcomes["rejected watch"]++
	case request.StartRevision > 0 && request.StartRevision < r.compactRevision:
		r.outcomes["compacted watch"]++
		isCanceled := func(response *pb.WatchResponse) bool {
			return response.Canceled && response.WatchId == expected.WatchId
		}
		require.Equal(r.t, r.reference.exchangeMessages(nil, isCanceled).CompactRevision, r.subject.exchangeMessages(nil, isCanceled).CompactRevision)
		r.reference.cancelWatch(expected.WatchId) // etcd reports no progress while it remembers this watch.
	default:
		r.reference.events[expected.WatchId], r.subject.events[expected.WatchId] = nil, nil
		r.hasPrevKV[expected.WatchId] = request.PrevKv
	}
}

// addMissingPrevKVs makes the reads that etcd omits if it sends a watch's first events before it has recorded the option.
func (r *differentialRun) addMissingPrevKVs(events []*mvccpb.Event) {
	for _, event := range events {
		if event.PrevKv != nil || event.Kv.CreateRevision == event.Kv.ModRevision || event.Kv.ModRevision <= r.compactRevision {
			continue
		}
		previous, err := pb.NewKVClient(r.reference.connection).Range(r.t.Context(), &pb.RangeRequest{Key: event.Kv.Key, Revision: event.Kv.ModRevision - 1})
		require.NoError(r.t, err)
		if len(previous.Kvs) > 0 {
			event.PrevKv = previous.Kvs[0]
		}
	}
}

// cancelWatches cancels half of the watches, but never the first.
func (r *differentialRun) cancelWatches() {
	for _, id := range slices.Sorted(maps.Keys(r.reference.events))[1:] {
		if r.drawPercent(50) {
			r.requireSameResponse(nil, r.reference.cancelWatch(id), r.subject.cancelWatch(id))
		}
	}
}

func (r *differentialRun) compareWatches() {
	for range maxRevisionLead { // No watch may start in the future, or there is no progress.
		r.compareCall(pb.KV_Put_FullMethodName, &pb.PutRequest{Key: []byte("c")}, &pb.PutResponse{})
	}
	r.reference.waitForProgress(r.revision)
	r.subject.waitForProgress(r.revision)
	for id, expected := range r.reference.events {
		if r.hasPrevKV[id] {
			r.addMissingPrevKVs(expected)
		}
		header := &pb.ResponseHeader{ClusterId: 1, MemberId: 1, RaftTerm: 1}
		r.requireSameResponse(&pb.WatchCancelRequest{WatchId: id},
			&pb.WatchResponse{Header: proto.CloneOf(header), Events: expected}, &pb.WatchResponse{Header: header, Events: r.subject.events[id]})
		r.outcomes["watch event"] += len(expected)
		r.reference.events[id], r.subject.events[id] = nil, nil
	}
}

// recorder is a connection to one server, with a watch stream whose events it collects.
type recorder struct {
	t          *testing.T
	connection *grpc.ClientConn
	stream     pb.Watch_WatchClient
	responses  chan *pb.WatchResponse
	events     map[int64][]*mvccpb.Event
}

func newRecorder(t *testing.T, address string, tlsConfig *tls.Config) *recorder {
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(transport.NewCredentials(tlsConfig)))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	_, err = pb.NewKVClient(connection).Range(testnode.NewContext(t), &pb.RangeRequest{Key: []byte("a")}, grpc.WaitForReady(true))
	require.NoError(t, err)
	stream, err := pb.NewWatchClient(connection).Watch(t.Context())
	require.NoError(t, err)
	r := &recorder{t: t, connection: connection, stream: stream, responses: make(chan *pb.WatchResponse, 1<<16), events: map[int64][]*mvccpb.Event{}}
	go func() {
		defer close(r.responses)
		for response, err := stream.Recv(); err == nil; response, err = stream.Recv() {
			r.responses <- response
		}
	}()
	return r
}

// receiveUntil collects events until a response matches. It returns nil after timeout.
func (r *recorder) receiveUntil(timeout time.Duration, matches func(*pb.WatchResponse) bool) *pb.WatchResponse {
	for expired := time.After(timeout); ; {
		select {
		case response := <-r.responses:
			require.NotNil(r.t, response, "the watch stream ended")
			if len(response.Events) > 0 {
				r.events[response.WatchId] = append(r.events[response.WatchId], response.Events...)
			}
			if matches(response) {
				return response
			}
		case <-expired:
			return nil
		}
	}
}

// exchangeMessages sends request, unless it is nil, and returns the response that matches.
func (r *recorder) exchangeMessages(request *pb.WatchRequest, matches func(*pb.WatchResponse) bool) *pb.WatchResponse {
	if request != nil {
		require.NoError(r.t, r.stream.Send(request))
	}
	response := r.receiveUntil(testnode.Timeout, matches)
	require.NotNil(r.t, response, "no response to %v", request)
	return response
}

func (r *recorder) cancelWatch(id int64) *pb.WatchResponse {
	request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: id}}}
	defer delete(r.events, id)
	return r.exchangeMessages(request, func(response *pb.WatchResponse) bool { return response.Canceled && response.WatchId == id })
}

// waitForProgress repeats its request, because etcd drops one that arrives while a watch lags.
func (r *recorder) waitForProgress(revision int64) {
	isProgress := func(response *pb.WatchResponse) bool {
		return response.WatchId == -1 && !response.Created && response.Header.Revision == revision
	}
	for deadline := time.Now().Add(testnode.Timeout); time.Now().Before(deadline); {
		require.NoError(r.t, r.stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}))
		if r.receiveUntil(20*time.Millisecond, isProgress) != nil {
			return
		}
	}
	r.t.Fatalf("no progress response at revision %d", revision)
}
