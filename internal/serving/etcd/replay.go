package etcd

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/serving/service"
)

// replayTxn returns the response that request has if view is the state before
// it. It changes nothing, and leaves the outermost header to the caller.
func replayTxn(view service.View, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	state := snapshot{view: view}
	return state.replayLevel(request)
}

func (s *snapshot) replayLevel(request *pb.TxnRequest) (*pb.TxnResponse, error) {
	conditions, err := translateCompares(request.GetCompare())
	if err != nil {
		return nil, err
	}
	// Conditions see the state before the transaction, at every level.
	holds, err := txn.EvaluateConditions(s.view, conditions)
	if err != nil {
		return nil, err
	}
	branch := request.GetFailure()
	if holds {
		branch = request.GetSuccess()
	}
	response := &pb.TxnResponse{Header: &pb.ResponseHeader{}, Succeeded: holds, Responses: make([]*pb.ResponseOp, len(branch))}
	for i, operation := range branch {
		if response.Responses[i], err = s.replayOperation(operation); err != nil {
			return nil, err
		}
	}
	return response, nil
}

func (s *snapshot) replayOperation(operation *pb.RequestOp) (*pb.ResponseOp, error) {
	switch request := operation.Request.(type) {
	case *pb.RequestOp_RequestRange:
		response, err := readRange(*s, request.RequestRange)
		if err != nil {
			return nil, err
		}
		response.Header = s.newOperationHeader()
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: response}}, nil
	case *pb.RequestOp_RequestPut:
		response, err := s.replayPut(request.RequestPut)
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponsePut{ResponsePut: response}}, err
	case *pb.RequestOp_RequestDeleteRange:
		response, err := s.replayDelete(request.RequestDeleteRange)
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: response}}, err
	default:
		response, err := s.replayLevel(operation.GetRequestTxn())
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseTxn{ResponseTxn: response}}, err
	}
}

func (s *snapshot) replayPut(request *pb.PutRequest) (*pb.PutResponse, error) {
	// No other operation writes the key, so the view has its previous record.
	records, err := s.view.ListMetadata(kv.Range{Key: request.Key}, service.Ascending, 0)
	if err == nil && (request.PrevKv || request.IgnoreValue) {
		err = s.view.LoadValues(records)
	}
	if err != nil {
		return nil, err
	}
	response, previous, value := &pb.PutResponse{}, kv.Record{}, request.Value
	if len(records) > 0 {
		previous = records[0]
	} else if request.IgnoreValue || request.IgnoreLease {
		return nil, forward.ErrKeyNotFound
	}
	if request.IgnoreValue {
		value = previous.Value
	}
	if request.PrevKv && previous.Exists() {
		response.PrevKv = convertRecord(previous)
	}
	if value == nil {
		value = []byte{} // A nil value would mean that it is not loaded yet.
	}
	s.puts = append(s.puts, kv.Record{Key: request.Key, Value: value, Metadata: previous.ApplyPut(s.view.GetCursor()+1, value)})
	response.Header = s.newOperationHeader()
	return response, nil
}

func (s *snapshot) replayDelete(request *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	deleted, err := readRange(*s, &pb.RangeRequest{Key: request.Key, RangeEnd: request.RangeEnd, CountOnly: !request.PrevKv})
	if err != nil {
		return nil, err
	}
	if deleted.Count > 0 {
		s.deletes = append(s.deletes, getRange(request))
	}
	return &pb.DeleteRangeResponse{Header: s.newOperationHeader(), Deleted: deleted.Count, PrevKvs: deleted.Kvs}, nil
}

func (s *snapshot) newOperationHeader() *pb.ResponseHeader {
	return &pb.ResponseHeader{Revision: s.getRevision()}
}
