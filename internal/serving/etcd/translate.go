package etcd

import (
	"cmp"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
)

// txnPlan is a validated etcd transaction, split into what the writer executes
// and what this node reads. Its summaries cover all branches.
type txnPlan struct {
	request *pb.TxnRequest
	// transaction is request without its reads.
	transaction *txn.Transaction
	// reads holds the keys whose records the response may show.
	reads []kv.Range
	// compared holds the keys of the conditions.
	compared []kv.Range

	hasWrites            bool
	hasLinearizableRange bool
	readsPastRevision    bool
	operationCount       int
	conditionCount       int
}

func translateTxn(request *pb.TxnRequest) (plan *txnPlan, err error) {
	plan = &txnPlan{request: request}
	plan.transaction, err = plan.translateLevel(request, 1)
	return plan, err
}

// isSerializable reports whether a transaction without writes asks for a local read.
func (p *txnPlan) isSerializable() bool { return len(p.reads) > 0 && !p.hasLinearizableRange }

func (p *txnPlan) translateLevel(request *pb.TxnRequest, depth int) (transaction *txn.Transaction, err error) {
	p.conditionCount += len(request.GetCompare())
	p.operationCount += len(request.GetSuccess()) + len(request.GetFailure())
	if depth > kv.MaxTransactionDepth || max(p.conditionCount, p.operationCount) > kv.MaxOperationCount {
		return nil, rpctypes.ErrGRPCTooManyOps
	}
	transaction = &txn.Transaction{}
	if transaction.Conditions, err = translateCompares(request.GetCompare()); err != nil {
		return nil, err
	}
	for _, condition := range transaction.Conditions {
		p.compared = append(p.compared, condition.GetRange())
	}
	if transaction.Then, err = p.translateBranch(request.GetSuccess(), depth); err != nil {
		return nil, err
	}
	transaction.Else, err = p.translateBranch(request.GetFailure(), depth)
	return transaction, err
}

func (p *txnPlan) translateBranch(requests []*pb.RequestOp, depth int) ([]*txn.Operation, error) {
	var operations []*txn.Operation
	for _, request := range requests {
		operation, err := p.translateOperation(request, depth)
		if err != nil {
			return nil, err
		}
		if operation != nil {
			operations = append(operations, operation)
		}
	}
	return operations, nil
}

// translateOperation returns nil for a read.
func (p *txnPlan) translateOperation(request *pb.RequestOp, depth int) (*txn.Operation, error) {
	switch request := request.Request.(type) {
	case *pb.RequestOp_RequestRange:
		p.reads = append(p.reads, getRange(request.RequestRange))
		p.hasLinearizableRange = p.hasLinearizableRange || !request.RequestRange.Serializable
		p.readsPastRevision = p.readsPastRevision || request.RequestRange.Revision > 0
		return nil, checkRangeRequest(request.RequestRange)
	case *pb.RequestOp_RequestPut:
		p.addWrite(kv.Range{Key: request.RequestPut.Key}, request.RequestPut.PrevKv)
		return p.translatePut(request.RequestPut)
	case *pb.RequestOp_RequestDeleteRange:
		keys := getRange(request.RequestDeleteRange)
		p.addWrite(keys, request.RequestDeleteRange.PrevKv)
		return txn.NewDelete(keys), checkKey(keys.Key)
	case *pb.RequestOp_RequestTxn:
		nested, err := p.translateLevel(request.RequestTxn, depth+1)
		return &txn.Operation{Kind: txn.Kind_KIND_NESTED, Nested: nested}, err
	default:
		return nil, rpctypes.ErrGRPCKeyNotFound // etcd's answer to an empty operation.
	}
}

func (p *txnPlan) addWrite(keys kv.Range, returnsPrevious bool) {
	p.hasWrites = true
	if returnsPrevious {
		p.reads = append(p.reads, keys)
	}
}

func (p *txnPlan) translatePut(request *pb.PutRequest) (*txn.Operation, error) {
	switch {
	case len(request.Key) == 0:
		return nil, rpctypes.ErrGRPCEmptyKey
	case request.IgnoreValue && len(request.Value) > 0:
		return nil, rpctypes.ErrGRPCValueProvided
	case request.IgnoreLease && request.Lease != 0:
		return nil, rpctypes.ErrGRPCLeaseProvided
	}
	return &txn.Operation{Key: request.Key, Value: request.Value, KeepValue: request.IgnoreValue, Lease: request.Lease, KeepLease: request.IgnoreLease}, nil
}

var (
	fieldsByTarget = map[pb.Compare_CompareTarget]txn.Field{
		pb.Compare_MOD:     txn.Field_FIELD_VERSION,
		pb.Compare_CREATE:  txn.Field_FIELD_CREATE_VERSION,
		pb.Compare_VERSION: txn.Field_FIELD_PUT_COUNT,
		pb.Compare_VALUE:   txn.Field_FIELD_VALUE,
		pb.Compare_LEASE:   txn.Field_FIELD_LEASE,
	}
	relationsByResult = map[pb.Compare_CompareResult]txn.Relation{
		pb.Compare_EQUAL:     txn.Relation_RELATION_EQUAL,
		pb.Compare_NOT_EQUAL: txn.Relation_RELATION_NOT_EQUAL,
		pb.Compare_LESS:      txn.Relation_RELATION_LESS,
		pb.Compare_GREATER:   txn.Relation_RELATION_GREATER,
	}
)

func translateCompares(compares []*pb.Compare) ([]*txn.Condition, error) {
	conditions := make([]*txn.Condition, len(compares))
	for i, compare := range compares {
		if err := checkKey(compare.Key); err != nil {
			return nil, err
		}
		field, isKnownField := fieldsByTarget[compare.Target]
		relation, isKnownRelation := relationsByResult[compare.Result]
		if !isKnownField || !isKnownRelation {
			return nil, status.Errorf(codes.InvalidArgument, "compare target %v or result %v is unknown", compare.Target, compare.Result)
		}
		conditions[i] = &txn.Condition{
			Key: compare.Key, End: compare.RangeEnd, Field: field, Relation: relation,
			Number: getNumericOperand(compare), Value: compare.GetValue(),
		}
	}
	return conditions, nil
}

// getNumericOperand returns 0 if the operand does not match the target, as etcd does.
func getNumericOperand(compare *pb.Compare) int64 {
	switch compare.Target {
	case pb.Compare_MOD:
		return compare.GetModRevision()
	case pb.Compare_CREATE:
		return compare.GetCreateRevision()
	case pb.Compare_VERSION:
		return compare.GetVersion()
	default:
		return compare.GetLease()
	}
}

func checkRangeRequest(request *pb.RangeRequest) error {
	var sortError error
	if request.SortOrder < 0 || request.SortOrder > pb.RangeRequest_DESCEND || request.SortTarget < 0 || request.SortTarget > pb.RangeRequest_VALUE {
		sortError = rpctypes.ErrGRPCInvalidSortOption
	}
	return cmp.Or(checkKey(request.Key), sortError)
}

func checkKey(key []byte) error {
	if len(key) == 0 {
		return rpctypes.ErrGRPCEmptyKey
	}
	return nil
}

func getRange(request interface {
	GetKey() []byte
	GetRangeEnd() []byte
},
) kv.Range {
	return kv.Range{Key: request.GetKey(), End: request.GetRangeEnd()}
}
