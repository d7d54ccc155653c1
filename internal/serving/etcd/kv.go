package etcd

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/serving/service"
)

func (a *adapter) Range(ctx context.Context, request *pb.RangeRequest) (response *pb.RangeResponse, err error) {
	if err := checkRangeRequest(request); err != nil {
		return nil, err
	}
	header, err := a.readState(ctx, request.Serializable, func(view service.View) (err error) {
		response, err = readRange(snapshot{view: view}, request)
		return err
	})
	if err != nil {
		return nil, err
	}
	response.Header = header
	return response, nil
}

func (a *adapter) Put(ctx context.Context, request *pb.PutRequest) (*pb.PutResponse, error) {
	response, err := a.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: request}}}})
	if err != nil {
		return nil, err
	}
	return &pb.PutResponse{Header: response.Header, PrevKv: response.Responses[0].GetResponsePut().PrevKv}, nil
}

func (a *adapter) DeleteRange(ctx context.Context, request *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	response, err := a.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}}}})
	if err != nil {
		return nil, err
	}
	deletion := response.Responses[0].GetResponseDeleteRange()
	deletion.Header = response.Header
	return deletion, nil
}

func (a *adapter) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	plan, err := translateTxn(request)
	if err != nil {
		return nil, err
	}
	if plan.hasWrites {
		return a.writeTxn(ctx, plan)
	}
	var response *pb.TxnResponse
	header, err := a.readState(ctx, plan.isSerializable(), func(view service.View) (err error) {
		response, err = replayTxn(view, request)
		return err
	})
	if err != nil {
		return nil, err
	}
	response.Header = header
	return response, nil
}

// writeTxn saves a transaction, then builds the response from this node's copy
// of the state before it. The writer therefore never serves a read.
func (a *adapter) writeTxn(ctx context.Context, plan *txnPlan) (*pb.TxnResponse, error) {
	request := service.WriteRequest{Request: forward.Request{Transaction: plan.transaction}, Reads: plan.reads, RequiresDistinctKeys: true}
	var response *pb.TxnResponse
	replay := func(view service.View) (err error) {
		response, err = replayTxn(view, plan.request)
		return err
	}
	// A transaction that reads a compacted or future revision must have no effect,
	// but the writer does not see its reads.
	if plan.readsPastRevision {
		if err := a.service.PreviewWrite(ctx, request, replay); err != nil {
			return nil, convertWriteError(forward.Result{Outcome: forward.Refused, Err: err})
		}
	}
	result, err := a.saveRequest(ctx, request)
	if err != nil {
		return nil, err
	}
	if err := a.service.ReadBeforeWrite(ctx, result, replay); err != nil {
		// Any other status would tell the client that the transaction had no effect.
		return nil, status.Errorf(codes.Unavailable, "the transaction was saved at revision %d, but its response cannot be read: %v", result.Cursor, err)
	}
	response.Header = a.newHeader(result.Cursor)
	return response, nil
}

func (a *adapter) Compact(ctx context.Context, request *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	if request.Revision <= 0 {
		return nil, rpctypes.ErrGRPCCompacted
	}
	result, err := a.saveRequest(ctx, service.WriteRequest{Request: forward.Request{CompactCursor: uint64(request.Revision)}})
	if err != nil {
		return nil, err
	}
	return &pb.CompactionResponse{Header: a.newHeader(result.Cursor)}, nil
}

// saveRequest returns a gRPC status unless one of the request's branches was saved.
func (a *adapter) saveRequest(ctx context.Context, request service.WriteRequest) (forward.Result, error) {
	if header := a.service.GetHeader(); header.IsStale() && isLeaderRequired(ctx) {
		// etcd's "no leader" error has the code Unavailable, which would mean unknown.
		return forward.Result{}, newRefusal(header.StaleReason)
	}
	result := a.service.Write(ctx, request)
	if result.Err != nil && !errors.Is(result.Err, forward.ErrConditionFailed) {
		return result, convertWriteError(result)
	}
	return result, nil
}
