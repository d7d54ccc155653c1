// Package changeset plans the writes that give a prefix another state, and saves
// each on the condition that its key has not changed since the plan.
package changeset

import (
	"slices"
	"strings"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/model/kv"
)

// Change is a permanent put or a delete of one key.
type Change struct {
	client.Operation
	// Version is the key's version at the plan's cursor, or 0 if it was absent.
	Version uint64
	// Previous is the key's record at that cursor, if TreeOptions.KeepsPrevious is set.
	Previous *client.Record
}

// IsDelete reports whether the change removes its key.
func (c Change) IsDelete() bool { return c.Type == api.OperationType_OPERATION_TYPE_DELETE }

// isMadeIn reports whether record is what the change would leave.
func (c Change) isMadeIn(record client.Record) bool {
	if c.IsDelete() {
		return record.Version == 0
	}
	return record.Version != 0 && !record.HasLease && slices.Equal(record.Value, c.Value)
}

// Plan is the difference between a prefix and the state that it should have.
type Plan struct {
	// Base is the state that was compared.
	Base client.PrefixState
	// Changes has one element for each key that differs, in key order.
	Changes []Change
	// GuardsPrefix makes a push depend on the other keys under the prefix too, where a condition can cover them.
	GuardsPrefix bool
	// ExcludedKeys, in key order, are outside the plan's scope, so the condition on the prefix omits them.
	ExcludedKeys []client.ExcludedKey
	// PlanAgain, if not nil, repeats the comparison. If the guard fails and the changes are still the same, only keys outside the plan's scope have changed.
	PlanAgain func() (Plan, error)
	// ExceedsScanLimit is set once the writer has refused a condition on the prefix for the size of its keys.
	ExceedsScanLimit bool
}

func (p Plan) sortChanges() {
	slices.SortFunc(p.Changes, func(a, b Change) int { return strings.Compare(a.Key, b.Key) })
}

// HasSameChanges reports whether both plans change the same versions of the same keys.
func (p Plan) HasSameChanges(other Plan) bool {
	return slices.EqualFunc(p.Changes, other.Changes, func(a, b Change) bool { return a.Key == b.Key && a.Version == b.Version })
}

// CountDeletes returns the number of changes that remove a key.
func (p Plan) CountDeletes() (deleteCount int) {
	for _, change := range p.Changes {
		if change.IsDelete() {
			deleteCount++
		}
	}
	return deleteCount
}

// BuildPush returns the whole plan as one transaction, unless that would exceed a limit.
// It has a condition for each key or, beyond the limit of conditions, one for the whole prefix.
func (p Plan) BuildPush() (push client.Transaction, isWithinLimits bool) {
	keySize, valueSize := 0, 0
	for _, change := range p.Changes {
		keySize, valueSize = keySize+len(change.Key), valueSize+len(change.Value)
	}
	fitsKeyConditions := len(p.Changes) <= kv.MaxOperationCount && 2*keySize+valueSize <= kv.MaxPushSize
	guardSize := 2 * len(p.Base.Prefix)
	for _, excluded := range p.ExcludedKeys {
		guardSize += 2*len(excluded.Key) + 1
	}
	fitsPrefixCondition := !p.ExceedsScanLimit && len(p.Changes) <= kv.MaxPushOperationCount && p.Base.KeyCount <= kv.MaxScannedKeyCount &&
		guardSize+keySize+valueSize <= kv.MaxPushSize
	if !fitsKeyConditions && !fitsPrefixCondition {
		return client.Transaction{}, false
	}
	push = buildTransaction(p.Changes)
	push.IsPush = true
	if !fitsKeyConditions || p.GuardsPrefix && fitsPrefixCondition {
		push.Conditions, push.Unchanged, push.ExcludedKeys = nil, &p.Base, p.ExcludedKeys
	}
	return push, true
}

func buildTransaction(changes []Change) (transaction client.Transaction) {
	for _, change := range changes {
		transaction.Conditions = append(transaction.Conditions, client.Condition{Key: change.Key, Version: change.Version})
		transaction.Operations = append(transaction.Operations, change.Operation)
	}
	return transaction
}
