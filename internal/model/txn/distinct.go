package txn

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/dosmark/tidemark/internal/model/kv"
)

// ErrDuplicateKey is wrapped by the error of CheckDistinctKeys.
var ErrDuplicateKey = errors.New("a key that is put is also written by another operation")

// CheckDistinctKeys returns an error if two operations that can run together
// write the same key, unless both delete it. transaction must have passed Validate.
func CheckDistinctKeys(transaction *Transaction) error {
	if len(transaction.Then) == 1 && len(transaction.Else) == 0 && transaction.Then[0].Nested == nil {
		return nil
	}
	_, err := collectWrites(transaction)
	return err
}

// writeSet holds the keys that some operations may write.
type writeSet struct {
	puts    map[string]bool
	deletes []kv.Range
}

// collectWrites returns the union of both branches, which never conflict with each other.
func collectWrites(transaction *Transaction) (writeSet, error) {
	union := writeSet{puts: map[string]bool{}}
	for _, operations := range [...][]*Operation{transaction.GetThen(), transaction.GetElse()} {
		branch := writeSet{puts: map[string]bool{}}
		for _, operation := range operations {
			if err := branch.addOperation(operation); err != nil {
				return writeSet{}, err
			}
		}
		maps.Copy(union.puts, branch.puts)
		union.deletes = append(union.deletes, branch.deletes...)
	}
	return union, nil
}

func (s *writeSet) addOperation(operation *Operation) error {
	switch operation.Kind {
	case Kind_KIND_PUT, Kind_KIND_INCREMENT:
		return s.addWrites(writeSet{puts: map[string]bool{string(operation.Key): true}})
	case Kind_KIND_DELETE:
		return s.addWrites(writeSet{deletes: []kv.Range{operation.GetRange()}})
	}
	nested, err := collectWrites(operation.Nested)
	if err != nil {
		return err
	}
	return s.addWrites(nested)
}

func (s *writeSet) addWrites(other writeSet) error {
	for key := range other.puts {
		if s.puts[key] || s.deletesKey(key) {
			return fmt.Errorf("%w: %q", ErrDuplicateKey, key)
		}
	}
	if len(other.deletes) > 0 {
		for key := range s.puts {
			if other.deletesKey(key) {
				return fmt.Errorf("%w: %q", ErrDuplicateKey, key)
			}
		}
	}
	maps.Copy(s.puts, other.puts)
	s.deletes = append(s.deletes, other.deletes...)
	return nil
}

func (s *writeSet) deletesKey(key string) bool {
	return slices.ContainsFunc(s.deletes, func(keys kv.Range) bool { return keys.ContainsKey([]byte(key)) })
}
