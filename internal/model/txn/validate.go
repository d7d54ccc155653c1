package txn

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/model/wire"
)

// Validate returns an error that names the first malformed part or exceeded limit.
func Validate(transaction *Transaction) error {
	var totals validationTotals
	if err := totals.addTransaction(transaction, 1); err != nil {
		return err
	}
	maxOperationCount, maxSize := kv.GetTransactionLimits(transaction.GetIsPush())
	switch {
	case totals.operationCount > maxOperationCount:
		return fmt.Errorf("transaction has %d operations; the limit is %d", totals.operationCount, maxOperationCount)
	case totals.conditionCount > kv.MaxOperationCount:
		return fmt.Errorf("transaction has %d conditions; the limit is %d", totals.conditionCount, kv.MaxOperationCount)
	case totals.incrementCount > kv.MaxIncrementCount:
		return fmt.Errorf("transaction has %d increments; the limit is %d", totals.incrementCount, kv.MaxIncrementCount)
	case totals.size > maxSize:
		return fmt.Errorf("transaction has %d bytes; the limit is %d", totals.size, maxSize)
	case transaction.GetIsPush():
		return validatePush(transaction)
	}
	return nil
}

// validatePush keeps the writer's work on a push linear in its size (I12).
func validatePush(push *Transaction) error {
	for _, operation := range push.Then {
		if operation.Kind != Kind_KIND_PUT && operation.Kind != Kind_KIND_DELETE || len(operation.End) > 0 || operation.KeepValue {
			return errors.New("a push may only put and delete single keys")
		}
	}
	if len(push.Else) > 0 || !slices.IsSortedFunc(push.Then, CompareKeys) {
		return errors.New("a push must have one branch, in key order")
	}
	return nil
}

// CompareKeys orders the operations of a push.
func CompareKeys(a, b *Operation) int { return bytes.Compare(a.Key, b.Key) }

// validationTotals sums over both branches and all levels of nesting.
type validationTotals struct {
	operationCount int
	conditionCount int
	incrementCount int
	size           int
}

func (t *validationTotals) addTransaction(transaction *Transaction, depth int) error {
	if depth > kv.MaxTransactionDepth {
		return fmt.Errorf("transaction is nested more than %d levels deep", kv.MaxTransactionDepth)
	}
	if transaction == nil {
		return nil
	}
	for _, condition := range transaction.GetConditions() {
		if err := t.addCondition(condition); err != nil {
			return fmt.Errorf("condition: %w", err)
		}
	}
	for _, branch := range [...][]*Operation{transaction.GetThen(), transaction.GetElse()} {
		for _, operation := range branch {
			if err := t.addOperation(operation, depth); err != nil {
				return err
			}
		}
	}
	return wire.CheckKnownFields("transaction", transaction.unknownFields)
}

func (t *validationTotals) addCondition(condition *Condition) error {
	t.conditionCount++
	t.size += len(condition.Key) + len(condition.End) + len(condition.Value)
	if Field_name[int32(condition.Field)] == "" || Relation_name[int32(condition.Relation)] == "" {
		return fmt.Errorf("field %d or relation %d is unknown", condition.Field, condition.Relation)
	}
	if condition.KeyCount != nil && condition.GetRange().IsSingleKey() {
		return errors.New("a key count needs a range")
	}
	return cmp.Or(condition.GetRange().Validate(), kv.ValidateValue(condition.Value), wire.CheckKnownFields("condition", condition.unknownFields))
}

func (t *validationTotals) addOperation(operation *Operation, depth int) error {
	t.operationCount++
	if operation.Kind == Kind_KIND_INCREMENT {
		t.incrementCount++
	}
	t.size += len(operation.Key) + len(operation.End) + len(operation.Value)
	if err := wire.CheckKnownFields("transaction's operation", operation.unknownFields); err != nil {
		return err
	}
	switch operation.Kind {
	case Kind_KIND_PUT, Kind_KIND_INCREMENT:
		if len(operation.End) > 0 {
			return errors.New("put or increment has a range end")
		}
		if operation.TtlMs > uint64(lease.MaxTTL) {
			return fmt.Errorf("TTL is %d ms; the limit is %d", operation.TtlMs, lease.MaxTTL)
		}
		return cmp.Or(kv.ValidateKey(operation.Key), kv.ValidateValue(operation.Value))
	case Kind_KIND_LOCK, Kind_KIND_UNLOCK:
		if len(operation.End) == 0 {
			return errors.New("a lock needs a range")
		}
		return operation.GetRange().Validate()
	case Kind_KIND_DELETE:
		return operation.GetRange().Validate()
	case Kind_KIND_NESTED:
		return t.addTransaction(operation.Nested, depth+1)
	default:
		return fmt.Errorf("operation kind %d is unknown", operation.Kind)
	}
}
