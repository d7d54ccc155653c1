package etcd_test

import (
	"errors"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
)

func TestDeniedKeepAliveLetsThoseOfOtherLeasesPass(t *testing.T) {
	const deniedID, allowedID = 7, 8
	authority := testtls.NewAuthority(t.TempDir(), `grants = [{client = "owner", write = ["a/"]}]`)
	node, ctx := testnode.Start(t, testnode.Options{Authority: authority}), testnode.NewContext(t)
	credentials, err := auth.LoadCredentials(authority.GetFiles(auth.RoleClient, "owner"))
	require.NoError(t, err)
	client := pb.NewLeaseClient(node.Connect(t, credentials.NewClientConfig(auth.RoleVoter)))
	for _, id := range []int64{deniedID, allowedID} {
		_, err := client.LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: id, TTL: 60})
		require.NoError(t, err)
	}
	node.Write(t, &txn.Operation{Key: []byte("withdrawn/key"), Lease: deniedID})
	// Like clientv3, this opens another stream after each error.
	testnode.WaitUntil(t, "the other lease is renewed", func() bool {
		stream, err := client.LeaseKeepAlive(ctx)
		if err != nil || errors.Join(stream.Send(&pb.LeaseKeepAliveRequest{ID: deniedID}), stream.Send(&pb.LeaseKeepAliveRequest{ID: allowedID})) != nil {
			return false
		}
		renewal, _ := stream.Recv()
		_, err = stream.Recv()
		return renewal.GetID() == allowedID && errors.Is(err, rpctypes.ErrGRPCPermissionDenied)
	})
}

func TestIdleKeepAliveStreamRetainsNoRequest(t *testing.T) {
	const streamCount, paddingSize, unknownFieldNumber = 64, 1 << 20, 1000
	_, client, ctx := startClient(t)
	measureHeapSize := func() int {
		for range 4 { // Buffer pools take several cycles to empty.
			runtime.GC()
		}
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	request := &pb.LeaseKeepAliveRequest{ID: 1}
	request.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, unknownFieldNumber, protowire.BytesType), make([]byte, paddingSize)))
	initialSize := measureHeapSize()
	for range streamCount {
		stream, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(ctx)
		require.NoError(t, err)
		require.NoError(t, stream.Send(request))
		_, err = stream.Recv()
		require.NoError(t, err)
	}
	require.Less(t, measureHeapSize()-initialSize, streamCount*paddingSize/2)
}

// startHeldRenewal returns a stream with renewals that the writer holds, for a lease of an hour and then one of 15 s.
func startHeldRenewal(t *testing.T, node *testnode.Instance) pb.Lease_LeaseKeepAliveClient {
	client, ctx := pb.NewLeaseClient(node.Connect(t, nil)), testnode.NewContext(t)
	grants := []*pb.LeaseGrantRequest{{ID: 1, TTL: 3600}, {ID: 2, TTL: 15}}
	for _, grant := range grants {
		_, err := client.LeaseGrant(ctx, grant)
		require.NoError(t, err)
	}
	node.Writer.SetPaused(true)
	stream, err := client.LeaseKeepAlive(ctx)
	require.NoError(t, err)
	for _, grant := range grants {
		require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: grant.ID}))
	}
	return stream
}

func TestLiveNodeFailsARenewalThatWaitsForAFifthOfItsTTL(t *testing.T) {
	t.Parallel()
	node := testnode.Start(t, testnode.Options{})
	startTime := time.Now()
	_, err := startHeldRenewal(t, node).Recv()
	require.Equal(t, codes.Unavailable, status.Code(err))
	require.ErrorContains(t, err, "renew the lease on another")
	require.GreaterOrEqual(t, time.Since(startTime), 3*time.Second)
}

func TestStaleNodeFailsARenewalUnlessTheLastOneWasAsSlow(t *testing.T) {
	t.Parallel()
	node := testnode.Start(t, testnode.Options{})
	node.Liveness.SetFault("test", "slow disks")
	_, err := startHeldRenewal(t, node).Recv()
	require.ErrorContains(t, err, "renew the lease on another")

	node.Writer.SetPaused(false)
	node.Put(t, "key", "") // The result of the renewal precedes this one.
	node.Writer.SetPaused(true)
	stream, err := pb.NewLeaseClient(node.Connect(t, nil)).LeaseKeepAlive(testnode.NewContext(t))
	require.NoError(t, err)
	require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: 2}))
	time.Sleep(3500 * time.Millisecond)
	node.Writer.SetPaused(false)
	renewal, err := stream.Recv()
	require.NoError(t, err)
	require.EqualValues(t, 15, renewal.TTL)
}

func TestNodeThatGetsOtherResultsKeepsWaitingForARenewal(t *testing.T) {
	t.Parallel()
	node := testnode.Start(t, testnode.Options{})
	stream := startHeldRenewal(t, node)
	for range 18 {
		node.Forwarder.Submit(forward.Request{Transaction: txn.New(txn.NewPut([]byte("key"), nil))}, func(forward.Result) {})
		time.Sleep(200 * time.Millisecond)
		node.Writer.OrderOnlyTransactions()
	}
	node.Writer.SetPaused(false)
	_, err := stream.Recv()
	require.NoError(t, err)
}
