package native

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/serving/service"
)

// Put implements api.TidemarkServer.
func (s *Server) Put(ctx context.Context, request *api.PutRequest) (*api.WriteResponse, error) {
	operation := &api.Operation{Type: api.OperationType_OPERATION_TYPE_PUT, Key: request.Key, Value: request.Value}
	switch {
	case request.TtlMs != nil && request.KeepTtl != nil:
		return convertResult(forward.Result{Outcome: forward.Refused, Err: fmt.Errorf("%w: both ttl_ms and keep_ttl are set", service.ErrInvalid)}), nil
	case request.TtlMs != nil:
		operation.Type, operation.TtlMs = api.OperationType_OPERATION_TYPE_PUT_WITH_TTL, *request.TtlMs
	case request.GetKeepTtl():
		operation.Type = api.OperationType_OPERATION_TYPE_PUT_KEEPING_TTL
	case request.KeepTtl != nil:
		operation.Type = api.OperationType_OPERATION_TYPE_PUT_PERMANENT
	}
	return s.Transact(ctx, newSingleWrite(operation, request.IfVersion, request.Options))
}

// Increment implements api.TidemarkServer.
func (s *Server) Increment(ctx context.Context, request *api.IncrementRequest) (*api.WriteResponse, error) {
	operation := &api.Operation{Type: api.OperationType_OPERATION_TYPE_INCREMENT, Key: request.Key, By: request.By}
	return s.Transact(ctx, newSingleWrite(operation, nil, request.Options))
}

// Delete implements api.TidemarkServer.
func (s *Server) Delete(ctx context.Context, request *api.DeleteRequest) (*api.WriteResponse, error) {
	operation := &api.Operation{Type: api.OperationType_OPERATION_TYPE_DELETE, Key: request.Key}
	return s.Transact(ctx, newSingleWrite(operation, request.IfVersion, request.Options))
}

// DeletePrefix implements api.TidemarkServer.
func (s *Server) DeletePrefix(ctx context.Context, request *api.DeletePrefixRequest) (*api.WriteResponse, error) {
	operation := &api.Operation{Type: api.OperationType_OPERATION_TYPE_DELETE_PREFIX, Key: request.Prefix}
	return s.Transact(ctx, newSingleWrite(operation, nil, request.Options))
}

// Transact implements api.TidemarkServer.
func (s *Server) Transact(ctx context.Context, request *api.TransactRequest) (*api.WriteResponse, error) {
	write, err := convertWrite(request)
	result := forward.Result{Outcome: forward.Refused, Err: err}
	if err == nil {
		result = s.service.Write(ctx, write)
	}
	response := convertResult(result)
	response.ClusterId = s.service.GetHeader().ClusterID
	if write.WaitFleet != nil && result.Outcome == forward.Saved {
		response.Fleet = convertConfirmation(result.Cursor, s.service.ConfirmWrite(ctx, result.Cursor, write.Transaction, *write.WaitFleet))
	}
	return response, nil
}

func newSingleWrite(operation *api.Operation, ifVersion *uint64, options *api.WriteOptions) *api.TransactRequest {
	request := &api.TransactRequest{Operations: []*api.Operation{operation}, Options: options}
	if ifVersion != nil {
		request.Conditions = []*api.Condition{{Key: operation.Key, Version: *ifVersion}}
	}
	return request
}

func convertWrite(request *api.TransactRequest) (service.WriteRequest, error) {
	transaction := &txn.Transaction{
		Conditions: make([]*txn.Condition, 0, len(request.Conditions)),
		Then:       make([]*txn.Operation, len(request.Operations)),
	}
	for i, condition := range request.Conditions {
		switch state := condition.Unchanged; {
		case state == nil:
			transaction.Conditions = append(transaction.Conditions, txn.NewVersionCondition(condition.Key, condition.Version))
		case len(condition.Key) > 0 || condition.Version != 0:
			return service.WriteRequest{}, fmt.Errorf(`%w: condition %d has both "unchanged" and a key or version`, service.ErrInvalid, i+1)
		default:
			var err error
			if transaction.Conditions, err = appendUnchangedConditions(transaction.Conditions, state); err != nil {
				return service.WriteRequest{}, fmt.Errorf("%w: condition %d: %w", service.ErrInvalid, i+1, err)
			}
		}
	}
	for i, operation := range request.Operations {
		var err error
		if transaction.Then[i], err = convertOperation(operation); err != nil {
			return service.WriteRequest{}, fmt.Errorf("%w: operation %d: %w", service.ErrInvalid, i+1, err)
		}
	}
	if len(request.Conditions) > 0 {
		keepLeasesOfEditedKeys(request, transaction)
	}
	var unsortedPush *txn.Transaction
	if request.Push {
		unsortedPush, transaction = transaction, convertPush(transaction)
	}
	var waitFleet *service.FleetOptions
	if options := request.Options.GetWaitFleet(); options != nil {
		waitFleet = new(convertFleetOptions(options))
	}
	return service.WriteRequest{
		ClusterID:   request.Options.GetClusterId(),
		WaitFleet:   waitFleet,
		CallerTrace: service.TraceContext{Parent: request.Traceparent, State: request.Tracestate},
		Request: forward.Request{
			Transaction:       transaction,
			UnsortedPush:      unsortedPush,
			ID:                request.Options.GetRequestId(),
			IsFirstAttempt:    request.Options.GetFirstAttempt(),
			FirstAttemptEpoch: request.Options.GetFirstAttemptEpoch(),
			RetryAfterCursor:  request.Options.GetRetryAfterCursor(),
		},
	}, nil
}

// convertPush returns a copy of transaction in key order. A valid push within the ordinary limits stays an ordinary
// transaction, so that a repeat of its request ID may set or omit the push flag.
func convertPush(transaction *txn.Transaction) *txn.Transaction {
	push := &txn.Transaction{IsPush: true, Conditions: transaction.Conditions, Then: slices.Clone(transaction.Then)}
	slices.SortStableFunc(push.Then, txn.CompareKeys) // Only operations on one key depend on their order.
	if txn.Validate(transaction) == nil && txn.Validate(push) == nil {
		push.IsPush = false
	}
	return push
}

// appendUnchangedConditions appends one condition for each range between the excluded keys of state.
func appendUnchangedConditions(conditions []*txn.Condition, state *api.PrefixState) ([]*txn.Condition, error) {
	if count := len(conditions) + len(state.ExcludedKeys); len(state.ExcludedKeys) > 0 && count >= kv.MaxOperationCount {
		return nil, fmt.Errorf("excluded_keys raises the number of conditions to %d; the limit is %d", count+1, kv.MaxOperationCount)
	}
	remaining, firstIndex := kv.NewPrefixRange(state.Prefix), uint64(0)
	for _, excluded := range state.ExcludedKeys {
		if !remaining.ContainsKey(excluded.Key) || excluded.Index < firstIndex || excluded.Index >= state.KeyCount {
			return nil, fmt.Errorf("excluded key %.100q with index %d is out of order, outside the prefix, or beyond key_count %d", excluded.Key, excluded.Index, state.KeyCount)
		}
		if !bytes.Equal(remaining.Key, excluded.Key) {
			conditions = append(conditions, txn.NewUnchangedCondition(kv.Range{Key: remaining.Key, End: excluded.Key}, state.Cursor, excluded.Index-firstIndex))
		}
		remaining.Key, firstIndex = append(slices.Clip(excluded.Key), 0), excluded.Index+1
	}
	return append(conditions, txn.NewUnchangedCondition(remaining, state.Cursor, state.KeyCount-firstIndex)), nil
}

// keepLeasesOfEditedKeys keeps a read-modify-write from making a temporary key permanent. transaction is the conversion of request.
func keepLeasesOfEditedKeys(request *api.TransactRequest, transaction *txn.Transaction) {
	existingKeys := map[string]bool{}
	for _, condition := range request.Conditions {
		existingKeys[string(condition.Key)] = condition.Version != 0
	}
	var deleted kv.RangeSet
	for i, operation := range transaction.Then {
		switch {
		case operation.Kind == txn.Kind_KIND_DELETE:
			deleted.AddRange(operation.GetRange())
		case request.Operations[i].Type == api.OperationType_OPERATION_TYPE_PUT:
			operation.KeepLease = existingKeys[string(operation.Key)] && !deleted.ContainsKey(operation.Key)
		}
	}
}

func convertOperation(operation *api.Operation) (*txn.Operation, error) {
	switch {
	case (operation.TtlMs != 0) != (operation.Type == api.OperationType_OPERATION_TYPE_PUT_WITH_TTL):
		return nil, fmt.Errorf("ttl_ms is %d and type is %v; a put_with_ttl needs a positive ttl_ms, and no other type takes one", operation.TtlMs, operation.Type)
	case operation.By != nil && operation.Type != api.OperationType_OPERATION_TYPE_INCREMENT:
		return nil, fmt.Errorf(`type %v takes no "by"`, operation.Type)
	case operation.TtlMs != 0:
		return &txn.Operation{Key: operation.Key, Value: operation.Value, TtlMs: operation.TtlMs}, nil
	case operation.Type == api.OperationType_OPERATION_TYPE_PUT, operation.Type == api.OperationType_OPERATION_TYPE_PUT_PERMANENT:
		return txn.NewPut(operation.Key, operation.Value), nil
	case operation.Type == api.OperationType_OPERATION_TYPE_PUT_KEEPING_TTL:
		return &txn.Operation{Key: operation.Key, Value: operation.Value, KeepLease: true}, nil
	case len(operation.Value) > 0:
		return nil, fmt.Errorf("type %v takes no value", operation.Type)
	case operation.Type == api.OperationType_OPERATION_TYPE_INCREMENT:
		return txn.NewIncrement(operation.Key, *cmp.Or(operation.By, new(int64(1)))), nil
	case operation.Type == api.OperationType_OPERATION_TYPE_DELETE:
		return txn.NewDelete(kv.Range{Key: operation.Key}), nil
	case operation.Type == api.OperationType_OPERATION_TYPE_LOCK_PREFIX:
		return &txn.Operation{Kind: txn.Kind_KIND_LOCK, Key: operation.Key, End: kv.NewPrefixRange(operation.Key).End}, nil
	case operation.Type == api.OperationType_OPERATION_TYPE_UNLOCK_PREFIX:
		return &txn.Operation{Kind: txn.Kind_KIND_UNLOCK, Key: operation.Key, End: kv.NewPrefixRange(operation.Key).End}, nil
	case operation.Type != api.OperationType_OPERATION_TYPE_DELETE_PREFIX:
		return nil, fmt.Errorf("type %v is not a put, an increment or a delete", operation.Type)
	case len(operation.Key) == 0:
		return nil, errors.New("prefix is empty, which would delete every key")
	default:
		return txn.NewDelete(kv.NewPrefixRange(operation.Key)), nil
	}
}

func convertResult(result forward.Result) *api.WriteResponse {
	if result.Outcome == forward.Saved {
		response := &api.WriteResponse{Outcome: api.Outcome_OUTCOME_SAVED, Cursor: result.Cursor}
		for _, number := range result.Numbers {
			response.Values = append(response.Values, strconv.FormatInt(number, 10))
		}
		return response
	}
	response := &api.WriteResponse{Code: getWriteCode(result), Reason: result.Err.Error()}
	if result.IsIDOpen {
		response.AttemptRefused = new(true)
	} else if result.Outcome == forward.Refused {
		response.Outcome = api.Outcome_OUTCOME_REFUSED
	}
	if response.Code == api.WriteCode_WRITE_CODE_CONDITION_FAILED {
		response.Cursor = result.Cursor
	}
	if errors.Is(result.Err, forward.ErrTooManyRequestIDs) {
		response.RetryAfterCursor = result.Cursor
	}
	return response
}

var writeCodes = []struct {
	cause error
	code  api.WriteCode
}{
	{forward.ErrConditionFailed, api.WriteCode_WRITE_CODE_CONDITION_FAILED},
	{forward.ErrKeyNotFound, api.WriteCode_WRITE_CODE_CONDITION_FAILED},
	{service.ErrOverloaded, api.WriteCode_WRITE_CODE_OVERLOADED},
	{service.ErrInvalid, api.WriteCode_WRITE_CODE_INVALID},
	{forward.ErrInvalid, api.WriteCode_WRITE_CODE_INVALID},
	{forward.ErrFutureCursor, api.WriteCode_WRITE_CODE_INVALID},
	{forward.ErrTooManyRequestIDs, api.WriteCode_WRITE_CODE_INVALID},
	{forward.ErrTooLarge, api.WriteCode_WRITE_CODE_INVALID},
	{forward.ErrSchemaViolated, api.WriteCode_WRITE_CODE_SCHEMA_VIOLATED},
	{forward.ErrNotInteger, api.WriteCode_WRITE_CODE_NOT_INTEGER},
	{forward.ErrOverflow, api.WriteCode_WRITE_CODE_OVERFLOW},
	{auth.ErrPermissionDenied, api.WriteCode_WRITE_CODE_PERMISSION_DENIED},
	{forward.ErrPrefixLocked, api.WriteCode_WRITE_CODE_PERMISSION_DENIED},
	{forward.ErrForbidden, api.WriteCode_WRITE_CODE_PERMISSION_DENIED},
	{forward.ErrStorageFailed, api.WriteCode_WRITE_CODE_STORAGE_FAILED},
	{forward.ErrWriterChanged, api.WriteCode_WRITE_CODE_WRITER_CHANGED},
	{forward.ErrRequestClosed, api.WriteCode_WRITE_CODE_WRITER_CHANGED},
	{forward.ErrRequestIDReused, api.WriteCode_WRITE_CODE_REQUEST_ID_REUSED},
	{forward.ErrRequestExpired, api.WriteCode_WRITE_CODE_REQUEST_ID_EXPIRED},
	{service.ErrClusterChanged, api.WriteCode_WRITE_CODE_CLUSTER_CHANGED},
	{forward.ErrResultMissed, api.WriteCode_WRITE_CODE_RESULT_MISSED},
}

func getWriteCode(result forward.Result) api.WriteCode {
	for _, entry := range writeCodes {
		if errors.Is(result.Err, entry.cause) {
			return entry.code
		}
	}
	// A call that ends before its write is sent is refused; one that ends later has missed the result.
	if result.Outcome == forward.Unknown && (errors.Is(result.Err, context.DeadlineExceeded) || errors.Is(result.Err, context.Canceled)) {
		return api.WriteCode_WRITE_CODE_RESULT_MISSED
	}
	return api.WriteCode_WRITE_CODE_UNAVAILABLE
}
