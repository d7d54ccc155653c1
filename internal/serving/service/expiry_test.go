package service_test

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const grantTTL = 3 * time.Second

// ttlNode holds the permanent key "a/permanent", and "a/temporary" with grantTTL.
type ttlNode struct {
	*testnode.Instance
	t      *testing.T
	clock  *clock.Manual
	native api.TidemarkClient
	etcd   pb.KVClient
	cursor uint64
}

func startTTLNode(t *testing.T) *ttlNode {
	n := &ttlNode{t: t, clock: new(clock.Manual)}
	n.clock.Advance(time.Second) // The time 0 stands for no proof.
	n.Instance = testnode.Start(t, testnode.Options{Service: service.Options{Clock: n.clock}})
	connection := n.Connect(t, nil)
	n.native, n.etcd = api.NewTidemarkClient(connection), pb.NewKVClient(connection)
	n.Put(t, "a/permanent", "value")
	n.cursor = n.Write(t, &txn.Operation{Key: []byte("a/temporary"), Value: []byte("value"), TtlMs: uint64(grantTTL.Milliseconds())})
	return n
}

// listCounters returns, for each kind of local read, a function that counts the records which it shows under the prefix key.
func (n *ttlNode) listCounters(key string) map[string]func() (int, error) {
	ctx, keyBytes := testnode.NewContext(n.t), []byte(key)
	countByGet := func(options *api.ReadOptions) (int, error) {
		response, err := n.native.Get(ctx, &api.GetRequest{Key: keyBytes, Options: options})
		return int(min(response.GetRecord().GetVersion(), 1)), err
	}
	countByRange := func(request *pb.RangeRequest) (int, error) {
		request.Key, request.Serializable = keyBytes, true
		response, err := n.etcd.Range(ctx, request)
		return max(len(response.GetKvs()), int(response.GetCount())), err
	}
	end := append([]byte(key), 0xff)
	return map[string]func() (int, error){
		"get":             func() (int, error) { return countByGet(nil) },
		"get at a cursor": func() (int, error) { return countByGet(&api.ReadOptions{AtCursor: n.cursor}) },
		"multi-get": func() (int, error) {
			response, err := n.native.MultiGet(ctx, &api.MultiGetRequest{Keys: [][]byte{keyBytes}})
			if err != nil {
				return 0, err
			}
			return int(min(response.Records[0].Version, 1)), nil
		},
		"list": func() (int, error) {
			response, err := n.native.List(ctx, &api.ListRequest{Prefix: keyBytes})
			return len(response.GetRecords()), err
		},
		"etcd get":          func() (int, error) { return countByRange(&pb.RangeRequest{}) },
		"etcd range":        func() (int, error) { return countByRange(&pb.RangeRequest{RangeEnd: end}) },
		"etcd count of key": func() (int, error) { return countByRange(&pb.RangeRequest{CountOnly: true}) },
		"etcd count":        func() (int, error) { return countByRange(&pb.RangeRequest{RangeEnd: end, CountOnly: true}) },
		"etcd comparison": func() (int, error) {
			response, err := n.etcd.Txn(ctx, &pb.TxnRequest{
				Compare: []*pb.Compare{{Key: keyBytes, Result: pb.Compare_GREATER, TargetUnion: &pb.Compare_Version{}}},
				Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("b"), Serializable: true}}}},
			})
			return len(response.GetResponses()), err
		},
	}
}

func (n *ttlNode) requireCount(key string, expectedCount int) {
	n.t.Helper()
	for name, countRecords := range n.listCounters(key) {
		count, err := countRecords()
		require.NoError(n.t, err, name)
		require.Equal(n.t, expectedCount, count, "%s of %s", name, key)
	}
}

func (n *ttlNode) getRecord(key string) *api.Record {
	response, err := n.native.Get(testnode.NewContext(n.t), &api.GetRequest{Key: []byte(key), Options: &api.ReadOptions{Linearizable: true}})
	require.NoError(n.t, err)
	return response.Record
}

func (n *ttlNode) saveDowntime(downtime lease.Downtime) {
	downtime.Epoch = n.Store.GetHead().Epoch
	require.NoError(n.t, n.Forwarder.Write(testnode.NewContext(n.t), forward.Request{StateUpdate: peerpb.NewStateUpdate(downtime.EncodeRow())}).Err)
}

func TestCutOffNodeStopsServingAKeyAtItsTTL(t *testing.T) {
	n := startTTLNode(t)
	n.Writer.SetPaused(true)
	n.clock.Advance(grantTTL - 10*time.Millisecond)
	n.requireCount("a/temporary", 1)
	n.clock.Advance(10 * time.Millisecond)
	n.requireCount("a/temporary", 0)
	n.requireCount("a/permanent", 1)
	require.Equal(t, n.cursor, n.Store.GetHead().Cursor, "the key must not have been deleted")
}

func TestKeyBetweenTheBoundsOfTheClockIsRefused(t *testing.T) {
	n := startTTLNode(t)
	for key, ttl := range map[string]time.Duration{"b/hour": time.Hour, "b/day": 24 * time.Hour} {
		n.cursor = n.Write(t, &txn.Operation{Key: []byte(key), Value: []byte("value"), TtlMs: uint64(ttl.Milliseconds())})
	}
	n.Writer.SetPaused(true)
	n.clock.Advance(time.Hour - 2*time.Second) // Each bound has drifted by 3.6 s.
	for name, countRecords := range n.listCounters("b/hour") {
		_, err := countRecords()
		require.Equal(t, codes.Aborted, status.Code(err), name)
	}
	n.requireCount("a/temporary", 0)
	n.requireCount("b/day", 1)
	n.clock.Advance(10 * time.Second)
	n.requireCount("b/hour", 0)
}

func TestLinearizableReadFollowsTheWritersClock(t *testing.T) {
	n := startTTLNode(t)
	n.Writer.AdvanceTime(time.Second)
	require.EqualValues(t, 2000, n.getRecord("a/temporary").GetTtlMs())
	require.Nil(t, n.getRecord("a/permanent").TtlMs)
}

func TestGapRefusesOnlyTheReadsOfKeysWithATTL(t *testing.T) {
	n := startTTLNode(t)
	n.saveDowntime(lease.Downtime{HasGap: true})
	for name, countRecords := range n.listCounters("a/temporary") {
		_, err := countRecords()
		require.Equal(t, codes.Aborted, status.Code(err), name)
		require.ErrorContains(t, err, "admin resume-ttls", name)
	}
	n.requireCount("a/permanent", 1)
	require.Contains(t, n.Service.GetStatus().Warnings, lease.GapDescription)
	backup, err := n.native.List(testnode.NewContext(t), &api.ListRequest{Options: &api.ReadOptions{IgnoreStalenessBound: true}})
	require.NoError(t, err)
	require.Len(t, backup.Records, 2)

	n.saveDowntime(lease.Downtime{}.FillGap(time.Second))
	require.EqualValues(t, 2000, n.getRecord("a/temporary").GetTtlMs())
}

func TestKeysThatExpireDuringARangeStreamStayInIt(t *testing.T) {
	const keyCount = 24 // Their values exceed the windows of flow control.
	n := startTTLNode(t)
	for index := range keyCount {
		n.Write(t, &txn.Operation{Key: fmt.Append(nil, "b/", index), Value: make([]byte, 1<<20), TtlMs: 1000})
	}
	stream, err := n.etcd.RangeStream(testnode.NewContext(t), &pb.RangeRequest{Key: []byte("b/"), RangeEnd: []byte("b0"), Serializable: true})
	require.NoError(t, err)
	receivedCount := 0
	for {
		response, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			break
		}
		require.NoError(t, err)
		receivedCount += len(response.RangeResponse.Kvs)
		n.clock.Advance(time.Second)
	}
	require.Equal(t, keyCount, receivedCount)
}

func TestWhichPutsKeepATTL(t *testing.T) {
	const key, conditionFailed = "a/temporary", api.WriteCode_WRITE_CODE_CONDITION_FAILED
	for name, c := range map[string]struct {
		request       *api.PutRequest
		isConditional bool
		expectedTTL   uint64
		expectedCode  api.WriteCode
	}{
		"plain":                      {request: &api.PutRequest{}},
		"conditional":                {request: &api.PutRequest{}, isConditional: true, expectedTTL: 3000},
		"conditional with a new TTL": {request: &api.PutRequest{TtlMs: new(uint64(7))}, isConditional: true, expectedTTL: 7},
		"conditional and permanent":  {request: &api.PutRequest{KeepTtl: new(false)}, isConditional: true},
		"keeping":                    {request: &api.PutRequest{KeepTtl: new(true)}, expectedTTL: 3000},
		"keeping an absent key":      {request: &api.PutRequest{Key: []byte("absent"), KeepTtl: new(true)}, expectedTTL: 3000, expectedCode: conditionFailed},
		"both fields": {
			request: &api.PutRequest{KeepTtl: new(true), TtlMs: new(uint64(7))}, expectedTTL: 3000, expectedCode: api.WriteCode_WRITE_CODE_INVALID,
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := startTTLNode(t)
			if c.request.Key == nil {
				c.request.Key = []byte(key)
			}
			if c.isConditional {
				c.request.IfVersion = &n.cursor
			}
			response, err := n.native.Put(testnode.NewContext(t), c.request)
			require.NoError(t, err)
			require.Equal(t, c.expectedCode, response.Code, response.Reason)
			require.Equal(t, c.expectedTTL, n.getRecord(key).GetTtlMs())
		})
	}
}

func TestConditionalReplacementOfAPrefixMakesPermanentKeys(t *testing.T) {
	n, key := startTTLNode(t), []byte("a/temporary")
	response, err := n.native.Transact(testnode.NewContext(t), &api.TransactRequest{
		Conditions: []*api.Condition{{Key: key, Version: n.cursor}},
		Operations: []*api.Operation{{Type: api.OperationType_OPERATION_TYPE_DELETE_PREFIX, Key: []byte("a/")}, {Type: api.OperationType_OPERATION_TYPE_PUT, Key: key}},
	})
	require.NoError(t, err)
	require.Equal(t, api.Outcome_OUTCOME_SAVED, response.Outcome, response.Reason)
	require.Nil(t, n.getRecord(string(key)).TtlMs)
}

func TestEtcdDeleteOfASuspendedKeySucceeds(t *testing.T) {
	for name, request := range map[string]*pb.DeleteRangeRequest{
		"key":   {Key: []byte("a/temporary")},
		"range": {Key: []byte("a/t"), RangeEnd: []byte("a/u")},
	} {
		t.Run(name, func(t *testing.T) {
			n := startTTLNode(t)
			n.saveDowntime(lease.Downtime{HasGap: true})
			response, err := n.etcd.DeleteRange(testnode.NewContext(t), request)
			require.NoError(t, err)
			require.EqualValues(t, 1, response.Deleted)
		})
	}
}

func TestEtcdDeleteShowsNoValueOfASuspendedKey(t *testing.T) {
	n := startTTLNode(t)
	n.saveDowntime(lease.Downtime{HasGap: true})
	_, err := n.etcd.Txn(testnode.NewContext(t), &pb.TxnRequest{Success: []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte("a/p"), RangeEnd: []byte("a/q")}}},
		{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte("a/temporary"), PrevKv: true}}},
	}})
	require.ErrorContains(t, err, "admin resume-ttls")
}
