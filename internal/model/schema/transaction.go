package schema

import (
	"math"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
)

// Check is what a node has found out about a transaction. The writer refuses the transaction if it runs an
// operation of Rejections, and asks for another Check if a schema that matters has changed since Version.
type Check struct {
	// Version is that of the node's Set.
	Version    uint64
	Rejections []Rejection
}

// Rejection is a put whose value violates a schema.
type Rejection struct {
	// OperationIndex is in the order of txn.VisitOperations.
	OperationIndex int
	// KeptVersion is the version that was validated for a put that keeps its value. Any later
	// version was ordered under the same schemas, and so meets them.
	KeptVersion uint64
	Violation   *Violation
}

// Host is what CheckTransaction needs of a node.
type Host interface {
	// GetRecord returns the record of key in a state that has the schemas of the Set.
	GetRecord(key []byte) (kv.Record, error)
	// AddCost accounts for about that many nanoseconds of work, and may wait.
	AddCost(nanoseconds int)
	// ReserveMemory waits for size bytes, which the validation of one value holds until ReleaseMemory.
	ReserveMemory(size int) error
	ReleaseMemory()
}

const (
	// nanosecondsPerCost converts the unit of cost.
	nanosecondsPerCost = 128
	// memoryPerByte covers the tree of a value that consists of the smallest objects.
	memoryPerByte = 64
	// errorSize is the memory of one error of the library.
	errorSize = 256
	// minValidationMemorySize bounds the number of concurrent validations, each of which has a compiled schema.
	minValidationMemorySize = 512 << 10
)

// CheckTransaction validates the puts in all branches of transaction. It fails only if host does.
func (s *Set) CheckTransaction(transaction *txn.Transaction, host Host) (check Check, err error) {
	check.Version = s.GetVersion()
	index := -1
	txn.VisitOperations(transaction, func(operation *txn.Operation) {
		index++
		isDecided := err != nil || transaction.IsPush && len(check.Rejections) > 0 // A push has one branch.
		if isDecided || operation.Kind != txn.Kind_KIND_PUT || !s.HasSchema(operation.Key) {
			return
		}
		record := kv.Record{Value: operation.Value}
		if operation.KeepValue {
			record, err = host.GetRecord(operation.Key)
			if err != nil || !record.Exists() {
				return
			}
		}
		var violation *Violation
		violation, err = s.checkWithMemory(operation.Key, record.Value, host)
		if violation != nil {
			check.Rejections = append(check.Rejections, Rejection{OperationIndex: index, KeptVersion: record.Version, Violation: violation})
		}
	})
	return check, err
}

// checkWithMemory first reserves what nearly every value needs. If that could be too little, it starts again with the most that the cost limit allows.
func (s *Set) checkWithMemory(key, value []byte, host Host) (violation *Violation, _ error) {
	memorySize := minValidationMemorySize + memoryPerByte*len(value)
	for maxErrorCount, needsMemory := memorySize/errorSize, true; needsMemory; maxErrorCount = math.MaxInt {
		if err := host.ReserveMemory(memorySize); err != nil {
			return nil, err
		}
		var cost int
		cost, violation, needsMemory = s.findViolation(key, value, maxErrorCount)
		host.ReleaseMemory()
		host.AddCost(cost * nanosecondsPerCost)
		memorySize += errorSize * getCostLimit(len(value))
	}
	return violation, nil
}

// HasSchema reports whether any schema applies to key.
func (s *Set) HasSchema(key []byte) bool {
	for range s.ListApplicable(key) {
		return true
	}
	return false
}
