package etcd

import (
	"context"
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/serving/server"
	"github.com/dosmark/tidemark/internal/serving/service"
)

// appendResponse appends a response without its header.
type appendResponse func(*responder, *server.Response) error

// describeKVService returns etcd's KV service, in which the methods that show records return a server.Response.
func (a *adapter) describeKVService() *grpc.ServiceDesc {
	description := pb.KV_ServiceDesc
	server.ReplaceHandler(&description, pb.KV_Range_FullMethodName, a.handleRange)
	server.ReplaceHandler(&description, pb.KV_Put_FullMethodName, a.handlePut)
	server.ReplaceHandler(&description, pb.KV_DeleteRange_FullMethodName, a.handleDelete)
	server.ReplaceHandler(&description, pb.KV_Txn_FullMethodName, a.handleTxn)
	return &description
}

func (a *adapter) handleRange(ctx context.Context, request *pb.RangeRequest) (*server.Response, error) {
	if err := checkRangeRequest(request); err != nil {
		return nil, err
	}
	return a.readResponse(ctx, request.Serializable, func(r *responder, response *server.Response) error { return r.appendRange(response, request) })
}

func (a *adapter) handlePut(ctx context.Context, request *pb.PutRequest) (*server.Response, error) {
	transaction := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: request}}}}
	return a.runTxn(ctx, transaction, func(r *responder, response *server.Response) error {
		if !request.PrevKv {
			return nil
		}
		return r.appendPut(response, request)
	})
}

func (a *adapter) handleDelete(ctx context.Context, request *pb.DeleteRangeRequest) (*server.Response, error) {
	transaction := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}}}}
	return a.runTxn(ctx, transaction, func(r *responder, response *server.Response) error { return r.appendDelete(response, request) })
}

func (a *adapter) handleTxn(ctx context.Context, request *pb.TxnRequest) (*server.Response, error) {
	return a.runTxn(ctx, request, func(r *responder, response *server.Response) error { return r.appendTxn(response, request) })
}

func (a *adapter) runTxn(ctx context.Context, request *pb.TxnRequest, build appendResponse) (*server.Response, error) {
	plan, err := translateTxn(request)
	switch {
	case err != nil:
		return nil, err
	case plan.hasWrites:
		return a.writeTxn(ctx, plan, build)
	}
	wasServing := a.service.CheckServing() == nil
	response, err := a.readResponse(ctx, plan.isSerializable(), func(r *responder, response *server.Response) error {
		if err := r.view.CheckGrants(slices.Concat(plan.reads, plan.compared)); err != nil { // Those of the branch that does not run too.
			return err
		}
		return build(r, response)
	})
	if status.Code(err) == codes.Unavailable && (!wasServing || a.service.CheckServing() != nil) {
		return nil, errNotServing
	}
	return response, err
}

// bindTo returns a function that overwrites response from a view.
func (build appendResponse) bindTo(response *server.Response) func(service.View) error {
	return func(view service.View) error {
		*response = server.Response{}
		return build(&responder{snapshot: snapshot{view: view}}, response)
	}
}

func (a *adapter) readResponse(ctx context.Context, isSerializable bool, build appendResponse) (*server.Response, error) {
	response := new(server.Response)
	header, err := a.readState(ctx, isSerializable, build.bindTo(response))
	response.Tail = a.appendHeader(response.Tail, header)
	return response, err
}

// writeTxn saves a transaction, then builds the response from this node's copy
// of the state before it. The writer therefore never serves a read.
func (a *adapter) writeTxn(ctx context.Context, plan *txnPlan, build appendResponse) (*server.Response, error) {
	waitFleet, err := parseFleetOptions(ctx)
	if err != nil {
		return nil, err
	}
	request := service.WriteRequest{Request: forward.Request{Transaction: plan.transaction}, Reads: plan.reads, RequiresDistinctKeys: true, WaitFleet: waitFleet}
	request.ReturnsTTLClock = true // The response must omit the same keys as the conditions.
	response := new(server.Response)
	replay := build.bindTo(response)
	// A transaction that reads a compacted or future revision must have no effect,
	// but the writer does not see its reads.
	if plan.readsPastRevision {
		if err := a.checkMetadata(ctx); err != nil {
			return nil, err
		}
		preview := appendResponse(func(r *responder, response *server.Response) error {
			r.isPreview = true
			return build(r, response)
		})
		if err := a.service.PreviewWrite(ctx, request, preview.bindTo(response)); err != nil {
			return nil, convertWriteError(forward.Result{Outcome: forward.Refused, Err: err})
		}
	}
	result, err := a.saveRequest(ctx, request)
	if err != nil {
		return nil, err
	}
	if err := a.service.ReadBeforeWrite(ctx, &request, result, replay); err != nil {
		return nil, newAmbiguousError("the transaction was saved at revision %d, but its response cannot be read: %v", result.Cursor, err)
	}
	response.Tail = a.appendHeader(response.Tail, a.getHeaderAt(result.Cursor))
	return response, a.confirmWrite(ctx, result.Cursor, &request)
}

func (a *adapter) Compact(ctx context.Context, request *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	if request.Revision <= 0 {
		return nil, rpctypes.ErrGRPCCompacted
	}
	waitFleet, err := parseFleetOptions(ctx)
	if err != nil {
		return nil, err
	}
	result, err := a.saveRequest(ctx, service.WriteRequest{Request: forward.Request{CompactCursor: uint64(request.Revision)}, WaitFleet: waitFleet})
	if err != nil {
		return nil, err
	}
	return &pb.CompactionResponse{Header: a.convertHeader(a.getHeaderAt(result.Cursor))}, a.confirmStateChange(ctx, result.Cursor, waitFleet)
}

// saveRequest returns a gRPC status unless one of the request's branches was saved.
func (a *adapter) saveRequest(ctx context.Context, request service.WriteRequest) (forward.Result, error) {
	if err := a.checkMetadata(ctx); err != nil {
		return forward.Result{}, err
	}
	result := a.service.Write(ctx, request)
	if result.Err != nil && !errors.Is(result.Err, forward.ErrConditionFailed) {
		return result, convertWriteError(result)
	}
	return result, nil
}
