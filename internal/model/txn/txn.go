// Package txn defines the transactions that every API translates its writes
// into, their limits, and the evaluation of their conditions.
package txn

import (
	"github.com/dosmark/tidemark/internal/model/kv"
)

// New returns a transaction that runs operations unconditionally.
func New(operations ...*Operation) *Transaction { return &Transaction{Then: operations} }

// NewPut returns an operation that sets key to value.
func NewPut(key, value []byte) *Operation {
	return &Operation{Kind: Kind_KIND_PUT, Key: key, Value: value}
}

// NewDelete returns an operation that deletes every key in keys.
func NewDelete(keys kv.Range) *Operation {
	return &Operation{Kind: Kind_KIND_DELETE, Key: keys.Key, End: keys.End}
}

// NewIncrement returns an operation that adds delta to the value of key.
func NewIncrement(key []byte, delta int64) *Operation {
	return &Operation{Kind: Kind_KIND_INCREMENT, Key: key, Delta: delta}
}

// NewVersionCondition returns a condition that holds if key has version; 0 means absent.
func NewVersionCondition(key []byte, version uint64) *Condition {
	return &Condition{Key: key, Number: int64(version)}
}

// NewUnchangedCondition returns a condition that holds if keys are as they were at cursor, when there
// were keyCount of them: without a newer version no key was added, so an equal count means that none is gone.
func NewUnchangedCondition(keys kv.Range, cursor, keyCount uint64) *Condition {
	return &Condition{Key: keys.Key, End: keys.End, Relation: Relation_RELATION_LESS, Number: int64(cursor + 1), KeyCount: &keyCount}
}

// GetRange returns the keys that the operation writes.
func (o *Operation) GetRange() kv.Range { return kv.Range{Key: o.Key, End: o.End} }

// GetRange returns the keys that the condition reads.
func (c *Condition) GetRange() kv.Range { return kv.Range{Key: c.Key, End: c.End} }

// VisitOperations calls visit for each put, increment and delete in any branch of transaction, which may be nil.
func VisitOperations(transaction *Transaction, visit func(*Operation)) {
	for _, branch := range [...][]*Operation{transaction.GetThen(), transaction.GetElse()} {
		for _, operation := range branch {
			if operation.Kind == Kind_KIND_NESTED {
				VisitOperations(operation.Nested, visit)
			} else {
				visit(operation)
			}
		}
	}
}

// CountElements returns the number of conditions and operations, at every depth. transaction may be nil.
func CountElements(transaction *Transaction) int {
	count := len(transaction.GetConditions())
	for _, branch := range [...][]*Operation{transaction.GetThen(), transaction.GetElse()} {
		for _, operation := range branch {
			count += 1 + CountElements(operation.Nested)
		}
	}
	return count
}
