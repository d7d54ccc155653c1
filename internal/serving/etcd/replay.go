package etcd

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/serving/server"
)

// responder builds one response from a state.
type responder struct {
	snapshot
	writer server.RecordWriter
	// isPreview is true before the writer has accepted the transaction, and so its leases.
	isPreview bool
}

// appendTxn appends the response that request has if r is the state before
// it. It changes no data, and like the other operations leaves the header to the caller.
func (r *responder) appendTxn(response *server.Response, request *pb.TxnRequest) error {
	conditions, err := translateCompares(request.GetCompare())
	if err != nil {
		return err
	}
	// Conditions see the state before the transaction, at every level.
	holds, err := txn.EvaluateConditions(r.view.GetEvaluatedState(), conditions)
	if err != nil {
		return err
	}
	branch := request.GetFailure()
	if holds {
		branch = request.GetSuccess()
	}
	response.Tail = wire.AppendVarintField(response.Tail, txnSucceededField, protowire.EncodeBool(holds))
	for _, operation := range branch {
		var result, union server.Response
		field, err := r.appendOperation(&result, operation)
		if err != nil {
			return err
		}
		revision := r.getRevision()
		if field == txnOperationField {
			revision = 0
		}
		result.Tail = appendOperationHeader(result.Tail, revision)
		union.AppendField(field, &result)
		response.AppendField(txnResponsesField, &union)
	}
	return nil
}

// appendOperation returns the field of a ResponseOp that holds response.
func (r *responder) appendOperation(response *server.Response, operation *pb.RequestOp) (protowire.Number, error) {
	switch request := operation.Request.(type) {
	case *pb.RequestOp_RequestRange:
		return rangeOperationField, r.appendRange(response, request.RequestRange)
	case *pb.RequestOp_RequestPut:
		return putOperationField, r.appendPut(response, request.RequestPut)
	case *pb.RequestOp_RequestDeleteRange:
		return deleteOperationField, r.appendDelete(response, request.RequestDeleteRange)
	default:
		return txnOperationField, r.appendTxn(response, operation.GetRequestTxn())
	}
}

func (r *responder) appendPut(response *server.Response, request *pb.PutRequest) error {
	// No other operation writes the key, so the view has its previous record.
	var previous kv.Record
	var previousSize int
	evaluated := r.view.GetEvaluatedState()
	err := evaluated.VisitMetadata([][]byte{request.Key}, func(record kv.Record, valueSize int) { previous, previousSize = record, valueSize })
	switch {
	case err != nil:
		return err
	case r.isPreview && request.Lease != 0 && !r.view.HasLease(request.Lease):
		return forward.ErrLeaseNotFound
	case !previous.Exists() && (request.IgnoreValue || request.IgnoreLease):
		return forward.ErrKeyNotFound
	case request.PrevKv:
		if err := r.view.VisitMetadata([][]byte{request.Key}, func(kv.Record, int) {}); err != nil {
			return err // Unlike evaluated, this view fails for a suspended key, whose value must stay unreadable.
		}
		_, _, err = r.appendSelection(response, &selection{snapshot{view: evaluated}, &pb.RangeRequest{Key: request.Key}, putPreviousField})
	}
	value := request.Value
	if err == nil && request.IgnoreValue {
		if err = r.view.ReserveMemory(1, previousSize); err == nil {
			previous, err = evaluated.Get(request.Key, nil)
		}
		value = previous.Value
	}
	// A response has no hash, so none is computed.
	metadata := previous.ApplyPut(r.view.GetCursor()+1, nil)
	if metadata.Lease = request.Lease; request.IgnoreLease {
		metadata.Lease = previous.Lease
	}
	r.puts = append(r.puts, kv.Record{Key: request.Key, Value: value, Metadata: metadata})
	return err
}

func (r *responder) appendDelete(response *server.Response, request *pb.DeleteRangeRequest) error {
	deleted := &pb.RangeRequest{Key: request.Key, RangeEnd: request.RangeEnd, CountOnly: !request.PrevKv}
	state := r.snapshot
	if !request.PrevKv {
		state.view = state.view.IncludeUndecided() // The writer deletes suspended keys too. Their values stay unreadable.
	}
	count, _, err := r.appendSelection(response, &selection{state, deleted, deletePreviousField})
	if count > 0 {
		r.deletes = append(r.deletes, getRange(request))
	}
	response.Tail = wire.AppendVarintField(response.Tail, deleteCountField, uint64(count))
	return err
}
