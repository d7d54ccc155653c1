package sequencer

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
)

// maxLockCount bounds the work that locks add to each transaction.
const maxLockCount = 64

// While minFreeLockCount locks remain free, a client gets the first one under each of its prefixes. Others may have locked a prefix that it shares.
const minFreeLockCount = maxLockCount / 4

var (
	errLocksNeedUpgrade = errors.New("locking a prefix needs format version 4; run tidemark admin upgrade")
	errTooManyLocks     = fmt.Errorf("at most %d prefixes can be locked; finish another migration first", maxLockCount)
)

// prefixLockedError names the lock, and no key of the refused write, because it enters the journal (P2).
type prefixLockedError struct{ locked kv.Range }

func (e prefixLockedError) Error() string {
	return fmt.Sprintf("PREFIX is %.256q; if no migration runs, use tidemark admin unlock PREFIX", e.locked.Key)
}

// takeLockOperations removes the locks and unlocks from e.operations, and returns them.
func (e *executor) takeLockOperations() (taken []*txn.Operation) {
	e.operations = slices.DeleteFunc(e.operations, func(operation *txn.Operation) bool {
		isTaken := operation.Kind == txn.Kind_KIND_LOCK || operation.Kind == txn.Kind_KIND_UNLOCK
		if isTaken {
			taken = append(taken, operation)
		}
		return isTaken
	})
	return taken
}

// executeLocks sets e.lockChanges. It fails if e.changes or a new lock touches a locked range that operations does not name.
// An unlock names every lock within its range.
// A row's key and value are the Key and the End of its range, and no two ranges overlap.
func (e *executor) executeLocks(operations []*txn.Operation) error {
	cluster := e.builder.GetCluster()
	if len(operations) > 0 && !cluster.GetFeatures().HasPrefixLocks {
		return errLocksNeedUpgrade
	}
	var locks []kv.Range
	for key, end := range cluster.State.GetRows(clusterstate.PrefixLocks).ListFrom("") {
		locks = append(locks, kv.Range{Key: []byte(key), End: []byte(end)})
	}
	otherLocks := slices.Clone(locks)
	for _, operation := range operations {
		keys := operation.GetRange()
		isSame := func(lock kv.Range) bool { return bytes.Equal(lock.Key, keys.Key) && bytes.Equal(lock.End, keys.End) }
		isNamed := isSame
		if operation.Kind == txn.Kind_KIND_UNLOCK {
			isNamed = keys.ContainsRange
			for _, lock := range locks {
				if isNamed(lock) {
					e.lockChanges = append(e.lockChanges, clusterstate.Change{Table: clusterstate.PrefixLocks, Key: string(lock.Key)})
				}
			}
		}
		isHeld := slices.ContainsFunc(locks, isSame)
		locks, otherLocks = slices.DeleteFunc(locks, isNamed), slices.DeleteFunc(otherLocks, isNamed)
		for _, lock := range locks {
			if lock.ContainsKey(keys.Key) || keys.ContainsKey(lock.Key) {
				return prefixLockedError{lock}
			}
		}
		if operation.Kind == txn.Kind_KIND_UNLOCK {
			continue
		}
		if locks = append(locks, keys); len(locks) > maxLockCount {
			return errTooManyLocks
		}
		if !isHeld {
			e.lockChanges = append(e.lockChanges, clusterstate.Change{Table: clusterstate.PrefixLocks, Key: string(keys.Key), Value: string(keys.End)})
		}
	}
	return e.checkChangesAvoid(otherLocks)
}

// checkLockShare returns an error if changes add a lock, and the keys that the caller may write would then have more locks than remain free.
func (s *Sequencer) checkLockShare(changes []clusterstate.Change, sender *Sender) error {
	if sender == nil || !slices.ContainsFunc(changes, func(row clusterstate.Change) bool { return row.Value != "" }) {
		return nil
	}
	caller, locks := s.authorizer.getCallerRights(), s.builder.GetCluster().State.ApplyChanges(changes...).GetRows(clusterstate.PrefixLocks)
	ownCount, freeCount := 0, maxLockCount-locks.GetCount()
	isExempt := freeCount >= minFreeLockCount
	for key, end := range locks.ListFrom("") {
		if caller.CheckWrite(kv.Range{Key: []byte(key), End: []byte(end)}) != nil {
			continue
		}
		ownCount++
		isExempt = isExempt && !slices.ContainsFunc(changes, func(row clusterstate.Change) bool {
			return row.Value != "" && row.Key != key && caller.HasCommonWriteRule(row.Key, key)
		})
	}
	if ownCount > freeCount && !isExempt && caller.CheckCompact() != nil {
		return fmt.Errorf("%w, since a client may hold only as many as remain free", errTooManyLocks)
	}
	return nil
}

// describeLockChanges returns one line for the audit trail, however many locks a transaction changes.
func describeLockChanges(changes []clusterstate.Change) []string {
	var parts []string
	for _, row := range changes[max(0, len(changes)-maxLockCount):] {
		verb := "lock"
		if row.Value == "" {
			verb = "unlock"
		}
		parts = append(parts, fmt.Sprintf("%s prefix %.256q", verb, row.Key))
	}
	return []string{strings.Join(parts, "; ")}
}

// checkChangesAvoid returns an error if a change is in one of locks, which are sorted.
func (e *executor) checkChangesAvoid(locks []kv.Range) error {
	if len(locks) == 0 {
		return nil
	}
	for i := range e.changes {
		key := e.changes[i].Key
		index, isFirstKey := slices.BinarySearchFunc(locks, key, func(lock kv.Range, key []byte) int { return bytes.Compare(lock.Key, key) })
		if !isFirstKey {
			index--
		}
		if index >= 0 && locks[index].ContainsKey(key) {
			return prefixLockedError{locks[index]}
		}
	}
	return nil
}
