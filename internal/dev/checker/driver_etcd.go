package checker

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
)

const progressRequestInterval = 100 * time.Millisecond

// newEtcdEndpoint calls one node through the etcd v3 API. Its watches require a
// leader, so they hear of staleness by ending.
func newEtcdEndpoint(name string, connection grpc.ClientConnInterface) Endpoint {
	driver := etcdDriver{kv: pb.NewKVClient(connection), watch: pb.NewWatchClient(connection), lease: pb.NewLeaseClient(connection)}
	return Endpoint{Name: name, Driver: driver, IgnoresRequestIDs: true, LacksStaleNotices: true}
}

type etcdDriver struct {
	kv    pb.KVClient
	watch pb.WatchClient
	lease pb.LeaseClient
}

// Write counts only the documented status codes of a refusal as one.
func (d etcdDriver) Write(ctx context.Context, request *api.TransactRequest) (*api.WriteResponse, error) {
	response, err := d.kv.Txn(ctx, convertToTxn(request))
	switch code := status.Code(err); {
	case code == codes.Aborted || errors.Is(err, rpctypes.ErrGRPCNoLeader):
		return &api.WriteResponse{Outcome: api.Outcome_OUTCOME_REFUSED, Code: api.WriteCode_WRITE_CODE_UNAVAILABLE}, nil
	case code == codes.ResourceExhausted:
		return &api.WriteResponse{Outcome: api.Outcome_OUTCOME_REFUSED, Code: api.WriteCode_WRITE_CODE_OVERLOADED}, nil
	case err != nil:
		return nil, err
	}
	result := &api.WriteResponse{Outcome: api.Outcome_OUTCOME_SAVED, Cursor: uint64(response.Header.Revision)}
	if !response.Succeeded {
		result.Outcome, result.Code = api.Outcome_OUTCOME_REFUSED, api.WriteCode_WRITE_CODE_CONDITION_FAILED
	}
	return result, nil
}

func convertToTxn(request *api.TransactRequest) *pb.TxnRequest {
	transaction := &pb.TxnRequest{}
	for _, condition := range request.Conditions {
		transaction.Compare = append(transaction.Compare, &pb.Compare{
			Key: condition.Key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: int64(condition.Version)},
		})
	}
	for _, operation := range request.Operations {
		deletion := &pb.DeleteRangeRequest{Key: operation.Key}
		converted := &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: deletion}}
		switch operation.Type {
		case api.OperationType_OPERATION_TYPE_PUT:
			converted.Request = &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: operation.Key, Value: operation.Value}}
		case api.OperationType_OPERATION_TYPE_DELETE_PREFIX:
			deletion.RangeEnd = getPrefixEnd(operation.Key)
		}
		transaction.Success = append(transaction.Success, converted)
	}
	return transaction
}

func getPrefixEnd(prefix []byte) []byte { return []byte(clientv3.GetPrefixRangeEnd(string(prefix))) }

// readRanges reads several ranges in one transaction. A linearizable read stands in for a maximum staleness.
func (d etcdDriver) readRanges(ctx context.Context, options *api.ReadOptions, ranges ...*pb.RangeRequest) (*api.Header, []*pb.ResponseOp, error) {
	transaction := &pb.TxnRequest{}
	for _, request := range ranges {
		request.Revision, request.Serializable = int64(options.AtCursor), !options.Linearizable && options.MaxStalenessMs == 0
		transaction.Success = append(transaction.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}})
	}
	ctx = metadata.AppendToOutgoingContext(ctx, "min-cursor", strconv.FormatUint(max(options.MinCursor, options.AtCursor), 10))
	if len(ranges) == 1 {
		response, err := d.kv.Range(ctx, ranges[0])
		responses := []*pb.ResponseOp{{Response: &pb.ResponseOp_ResponseRange{ResponseRange: response}}}
		return &api.Header{Cursor: cmp.Or(options.AtCursor, uint64(response.GetHeader().GetRevision()))}, responses, err
	}
	response, err := d.kv.Txn(ctx, transaction)
	return &api.Header{Cursor: cmp.Or(options.AtCursor, uint64(response.GetHeader().GetRevision()))}, response.GetResponses(), err
}

func (d etcdDriver) ReadKeys(ctx context.Context, request *api.MultiGetRequest) (*api.MultiGetResponse, error) {
	ranges := make([]*pb.RangeRequest, len(request.Keys))
	for index, key := range request.Keys {
		ranges[index] = &pb.RangeRequest{Key: key}
	}
	header, responses, err := d.readRanges(ctx, request.Options, ranges...)
	if err != nil {
		return nil, err
	}
	response := &api.MultiGetResponse{Header: header}
	for index, operation := range responses {
		record := &api.Record{Key: request.Keys[index]}
		if records := operation.GetResponseRange().Kvs; len(records) > 0 {
			record = convertKeyValue(records[0])
		}
		response.Records = append(response.Records, record)
	}
	return response, nil
}

func (d etcdDriver) ReadPage(ctx context.Context, request *api.ListRequest) (*api.ListResponse, error) {
	page := &pb.RangeRequest{Key: request.Prefix, RangeEnd: getPrefixEnd(request.Prefix), Limit: int64(cmp.Or(request.Limit, 1000))}
	if len(request.StartKey) > 0 {
		page.Key = request.StartKey
	}
	header, responses, err := d.readRanges(ctx, request.Options, page)
	if err != nil {
		return nil, err
	}
	response, result := &api.ListResponse{Header: header}, responses[0].GetResponseRange()
	for _, record := range result.Kvs {
		response.Records = append(response.Records, convertKeyValue(record))
	}
	if result.More {
		response.NextKey = []byte(string(result.Kvs[len(result.Kvs)-1].Key) + "\x00")
	}
	return response, nil
}

func convertKeyValue(record *mvccpb.KeyValue) *api.Record {
	return &api.Record{Key: record.Key, Value: record.Value, Version: uint64(record.ModRevision)}
}

func (d etcdDriver) Watch(ctx context.Context, request *api.WatchRequest, handle func(*api.WatchResponse)) error {
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx))
	defer cancel()
	stream, err := d.watch.Watch(ctx)
	if err != nil {
		return err
	}
	go sendWatchRequests(stream, request)
	for {
		response, err := stream.Recv()
		switch {
		case err != nil:
			return err
		case response.CompactRevision != 0:
			return rpctypes.ErrGRPCCompacted
		case response.Canceled:
			return status.Error(codes.Canceled, response.CancelReason)
		}
		converted := &api.WatchResponse{Header: &api.Header{Cursor: uint64(response.Header.Revision)}}
		if response.Created { // This header is the current revision, not the progress of the watch.
			converted.Header.Cursor = cmp.Or(request.AfterCursor, converted.Header.Cursor)
		}
		for _, event := range response.Events {
			converted.Events = append(converted.Events, &api.Event{
				Key: event.Kv.Key, Value: event.Kv.Value, Cursor: uint64(event.Kv.ModRevision), Deleted: event.Type == mvccpb.Event_DELETE,
			})
		}
		handle(converted)
	}
}

// sendWatchRequests creates the watch, then asks for progress until the stream ends.
func sendWatchRequests(stream pb.Watch_WatchClient, request *api.WatchRequest) {
	create := &pb.WatchCreateRequest{Key: request.Prefix, RangeEnd: getPrefixEnd(request.Prefix)}
	if request.AfterCursor != 0 {
		create.StartRevision = int64(request.AfterCursor) + 1
	}
	next := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}
	for stream.Send(next) == nil {
		time.Sleep(progressRequestInterval)
		next = &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}
	}
}
