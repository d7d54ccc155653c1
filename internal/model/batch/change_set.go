package batch

import (
	"sort"
	"sync"
	"weak"
)

// SavedChange is a mutation with the fields of its transaction.
type SavedChange struct {
	Mutation
	// Cursor is that of the transaction, which a delete does not carry.
	Cursor uint64
	Author []byte
}

// ChangeSet is the decoded changes of one batch. It is immutable, and refers to the batch's bytes.
type ChangeSet struct {
	// Changes is in the order of the batch, and so of the cursors.
	Changes []SavedChange
}

// decodedForm is shared by the copies of a Batch. A change set can have ten times the
// size of its batch, so a batch that is merely retained does not keep it alive.
type decodedForm struct {
	mutex     sync.Mutex
	changeSet weak.Pointer[ChangeSet]
	hashes    secureHashes
}

// GetChangeSet returns the batch's changes, which are decoded once for the store, watches, the archive and the sequencer.
func (b Batch) GetChangeSet() *ChangeSet {
	transactionCount := b.readUint64(cursorOffset) - b.GetPreviousCursor()
	if transactionCount == 0 {
		return &ChangeSet{}
	}
	b.decoded.mutex.Lock()
	defer b.decoded.mutex.Unlock()
	set := b.decoded.changeSet.Value()
	if set != nil {
		return set
	}
	set = &ChangeSet{Changes: make([]SavedChange, 0, b.countMutations())}
	for entry := range b.GetEntries() {
		for mutation := range entry.GetMutations() {
			set.Changes = append(set.Changes, SavedChange{Mutation: mutation, Cursor: entry.Cursor, Author: entry.Author})
		}
	}
	b.decoded.changeSet = weak.Make(set)
	return set
}

// countMutations lets GetChangeSet allocate once. The growth of append would make five times the garbage.
func (b Batch) countMutations() (count int) {
	for entry := range b.GetEntries() {
		for range entry.GetMutations() {
			count++
		}
	}
	return count
}

// CountChangesThrough returns the number of changes, which are in cursor order, up to cursor.
func CountChangesThrough(changes []SavedChange, cursor uint64) int {
	return sort.Search(len(changes), func(i int) bool { return changes[i].Cursor > cursor })
}
