package driver

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/testing/bench"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
	"github.com/dosmark/tidemark/internal/transport"
)

const (
	// etcdConnectionCount spreads unary calls, because gRPC serves a connection on one goroutine.
	etcdConnectionCount = 4
	// etcdWindowSize keeps flow control from limiting a watch across a delayed link.
	etcdWindowSize = 64 << 20
	// redialDelay bounds the error in a join time.
	redialDelay = 20 * time.Millisecond
)

var errVersionChanged = errors.New("the key's version has changed")

// etcdClient speaks the etcd v3 API through its generated stubs. Unlike clientv3 they never retry,
// so each write is sent once.
type etcdClient struct {
	connections []*grpc.ClientConn
	callCount   atomic.Uint64
	deadlines   deadlineSource
}

func connectEtcd(node bench.Endpoint, extraOptions ...grpc.DialOption) (*etcdClient, error) {
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(transport.NewCredentials(node.TLS)),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
		grpc.WithStaticConnWindowSize(etcdWindowSize),
		grpc.WithStaticStreamWindowSize(etcdWindowSize),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{BaseDelay: redialDelay, MaxDelay: redialDelay}, MinConnectTimeout: bench.RequestTimeout,
		}),
	}
	client := &etcdClient{}
	for range etcdConnectionCount {
		connection, err := grpc.NewClient(node.Address, slices.Concat(options, extraOptions)...)
		if err != nil {
			return nil, errors.Join(err, client.Close())
		}
		client.connections = append(client.connections, connection)
	}
	return client, nil
}

func (e *etcdClient) selectKV() etcdserverpb.KVClient {
	return etcdserverpb.NewKVClient(e.connections[e.callCount.Add(1)%etcdConnectionCount])
}

func newPutOperation(key, value []byte) *etcdserverpb.RequestOp {
	return &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: key, Value: value}}}
}

func (e *etcdClient) Import(ctx context.Context, records []workload.Record) error {
	request := &etcdserverpb.TxnRequest{}
	for _, record := range records {
		request.Success = append(request.Success, newPutOperation(record.Key, record.Value))
	}
	response, err := e.selectKV().Txn(ctx, request)
	setVersions(records, uint64(response.GetHeader().GetRevision()))
	return err
}

func (e *etcdClient) Put(put bench.Put, done func(uint64, error)) {
	ctx := e.deadlines.getContext()
	go func() {
		header, err := e.sendPut(ctx, put)
		if status.Code(err) == codes.Aborted || errors.Is(err, errVersionChanged) || isOverloadRefusal(err) {
			err = markRefused(err)
		}
		done(uint64(header.GetRevision()), err)
	}()
}

func (e *etcdClient) sendPut(ctx context.Context, put bench.Put) (*etcdserverpb.ResponseHeader, error) {
	if put.ExpectedVersion == 0 {
		response, err := e.selectKV().Put(ctx, &etcdserverpb.PutRequest{Key: put.Key, Value: put.Value})
		return response.GetHeader(), err
	}
	response, err := e.selectKV().Txn(ctx, &etcdserverpb.TxnRequest{
		Compare: []*etcdserverpb.Compare{{
			Key: put.Key, Target: etcdserverpb.Compare_MOD, Result: etcdserverpb.Compare_EQUAL,
			TargetUnion: &etcdserverpb.Compare_ModRevision{ModRevision: int64(put.ExpectedVersion)},
		}},
		Success: []*etcdserverpb.RequestOp{newPutOperation(put.Key, put.Value)},
	})
	if err == nil && !response.Succeeded {
		err = errVersionChanged
	}
	return response.GetHeader(), err
}

func (e *etcdClient) Get(key []byte, done func(workload.Record, uint64, error)) {
	ctx := e.deadlines.getContext()
	go func() {
		response, err := e.selectKV().Range(ctx, &etcdserverpb.RangeRequest{Key: key, Serializable: true})
		var record workload.Record
		if pairs := response.GetKvs(); len(pairs) > 0 {
			record = workload.Record{Key: pairs[0].Key, Value: pairs[0].Value, Version: uint64(pairs[0].ModRevision)}
		}
		done(record, uint64(response.GetHeader().GetRevision()), err)
	}()
}

func (e *etcdClient) Watch(ctx context.Context, prefix string, afterVersion uint64, deliver func(workload.Record)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := etcdserverpb.NewWatchClient(e.connections[0]).Watch(ctx)
	if err != nil {
		return err
	}
	err = stream.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{CreateRequest: &etcdserverpb.WatchCreateRequest{
		Key: []byte(prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix)), StartRevision: int64(afterVersion + 1),
	}}})
	for err == nil {
		var response *etcdserverpb.WatchResponse
		if response, err = stream.Recv(); response.GetCanceled() {
			return errors.New("watch canceled: " + response.CancelReason)
		}
		for _, event := range response.GetEvents() {
			deliver(workload.Record{Key: event.Kv.Key, Value: event.Kv.Value, Version: uint64(event.Kv.ModRevision)})
		}
	}
	return err
}

func (e *etcdClient) getMemberStatus(ctx context.Context) (*etcdserverpb.StatusResponse, error) {
	return etcdserverpb.NewMaintenanceClient(e.connections[0]).Status(ctx, &etcdserverpb.StatusRequest{})
}

func (e *etcdClient) GetStatus(ctx context.Context) (bench.Status, error) {
	response, err := e.getMemberStatus(ctx)
	return bench.Status{Cursor: uint64(response.GetHeader().GetRevision()), Epoch: response.GetRaftTerm(), IsComplete: true}, err
}

func (e *etcdClient) Close() error {
	var err error
	for _, connection := range e.connections {
		err = errors.Join(err, connection.Close())
	}
	return err
}

// isOverloadRefusal recognizes the error with which etcd rejects a request before it proposes it.
// Only the message identifies it: etcd 3.7 sends it with the status code Unknown.
func isOverloadRefusal(err error) bool {
	return status.Convert(err).Message() == rpctypes.ErrTooManyRequests.Error()
}
