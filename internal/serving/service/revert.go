package service

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/archive"
)

// revertMemorySize covers a page, the largest plan with its encoding, and the hashes of the most keys.
const revertMemorySize = archive.PageMemorySize + 2*kv.MaxPushSize + 40*kv.MaxScannedKeyCount

var errRevertTooLarge = fmt.Errorf("%w: one push can change %d keys with %d bytes, and cover %d keys; use ListRevertChanges, or revert narrower prefixes",
	ErrInvalid, kv.MaxPushOperationCount, kv.MaxPushSize, kv.MaxScannedKeyCount)

// RevertQuery selects the changes to undo.
type RevertQuery struct {
	// Keys must not be a single key.
	Keys kv.Range
	// The changes are after ToCursor, and at most at ThroughCursor unless that is 0.
	ToCursor, ThroughCursor uint64
	// Start is RevertPage.Next of the previous page, if there is one.
	Start archive.Position
}

// RevertChange gives a key its state at RevertQuery.ToCursor, if it is the key's first one in all pages.
// A key that had a lease then, and has changed since, counts as absent: a permanent copy could outlive a grant.
type RevertChange struct {
	Key, Value []byte
	IsDelete   bool
	// IsRestored means that the key has its earlier value already. Value is then omitted.
	IsRestored bool
	// Version is the key's current one.
	Version uint64
}

// RevertPage compares the state at Header.Cursor with an earlier one.
type RevertPage struct {
	Header
	Changes []RevertChange
	// KeyCount is the argument of txn.NewUnchangedCondition.
	KeyCount uint64
	// Next is nil on the last page.
	Next *archive.Position
}

// ListRevertChanges returns the first page of query.
func (s *Service) ListRevertChanges(ctx context.Context, options ReadOptions, query RevertQuery) (page RevertPage, err error) {
	header, err := s.Read(ctx, options, func(view View) error {
		if err := view.beginRevert(query, archive.PageMemorySize); err != nil {
			return err
		}
		page, err = view.readRevertPage(query)
		return err
	})
	page.Header = header
	return page, err
}

// PlanRevert returns the changes that make keys what they were at toCursor: one for each key that differs, in key order.
// It fails unless they fit one push.
func (s *Service) PlanRevert(ctx context.Context, clusterID string, keys kv.Range, toCursor uint64) (plan RevertPage, err error) {
	query := RevertQuery{Keys: keys, ToCursor: toCursor}
	header, err := s.Read(ctx, ReadOptions{ClusterID: clusterID, Linearizable: true}, func(view View) error {
		if err := view.beginRevert(query, revertMemorySize); err != nil {
			return err
		}
		plan, err = view.planRevert(query)
		return err
	})
	plan.Header = header
	return plan, err
}

func (v View) beginRevert(query RevertQuery, memorySize int) error {
	if err := v.checkRange(query.Keys); err != nil {
		return err
	}
	switch {
	case !v.service.hasArchives():
		return errNoArchives
	case query.ThroughCursor > v.cursor:
		return fmt.Errorf("%w: through_cursor is %d, but the newest cursor is %d", ErrInvalid, query.ThroughCursor, v.cursor)
	case query.ToCursor == 0 || query.ToCursor > cmp.Or(query.ThroughCursor, v.cursor):
		return fmt.Errorf("%w: to_cursor is %d, expected 1 to %d", ErrInvalid, query.ToCursor, cmp.Or(query.ThroughCursor, v.cursor))
	}
	return v.ReserveMemory(0, memorySize)
}

func (v View) planRevert(query RevertQuery) (plan RevertPage, err error) {
	// Each seen key exists now or is in the plan, so the limits below bound the set.
	seenKeys := map[xxh3.Uint128]struct{}{}
	pushSize := len(query.Keys.Key) + len(query.Keys.End) // As txn.Validate counts it.
	for next := &query.Start; next != nil; {
		query.Start = *next
		page, err := v.readRevertPage(query)
		if err != nil {
			return RevertPage{}, err
		}
		for _, change := range page.Changes {
			keyHash := xxh3.Hash128(change.Key)
			_, isSeen := seenKeys[keyHash]
			seenKeys[keyHash] = struct{}{}
			if !isSeen && !change.IsRestored {
				plan.Changes, pushSize = append(plan.Changes, change), pushSize+len(change.Key)+len(change.Value)
			}
		}
		if len(plan.Changes) > kv.MaxPushOperationCount || pushSize > kv.MaxPushSize || page.KeyCount > kv.MaxScannedKeyCount {
			return RevertPage{}, errRevertTooLarge
		}
		plan.KeyCount, next = page.KeyCount, page.Next
	}
	slices.SortFunc(plan.Changes, func(a, b RevertChange) int { return bytes.Compare(a.Key, b.Key) })
	return plan, nil
}

func (v View) readRevertPage(query RevertQuery) (RevertPage, error) {
	v.RetainState()
	keyCount, err := v.countUnexpired(query.Keys)
	if err != nil {
		return RevertPage{}, err
	}
	page := RevertPage{KeyCount: uint64(keyCount)}
	undo := archive.Query{Keys: query.Keys, Start: query.Start, End: archive.NewPositionAfter(cmp.Or(query.ThroughCursor, v.cursor)), UndoCursor: query.ToCursor}
	if undo.Start.Cursor <= query.ToCursor {
		undo.Start = archive.NewPositionAfter(query.ToCursor)
	}
	if undo.IsFinished() {
		return page, nil
	}
	archived, err := v.service.options.ReadArchive(v.ctx, undo)
	if errors.Is(err, archive.ErrNotArchived) {
		err = fmt.Errorf("%w: no voter that answered can undo the changes after cursor %d", store.ErrTrimmed, query.ToCursor)
	}
	if err != nil {
		return RevertPage{}, err
	}
	undo.Advance(archived)
	if !undo.IsFinished() {
		page.Next = &undo.Start
	}
	page.Changes, err = v.compareUndoingChanges(archived.Changes)
	return page, err
}

// compareUndoingChanges omits each delete of an absent key. That hides no first change from a later
// one, since a key's later results are all deletes: they undo the puts that created it again.
func (v View) compareUndoingChanges(undoing []archive.Change) (changes []RevertChange, _ error) {
	work := admission.StartBulkWork(v.ctx)
	defer work.Finish()
	for _, undo := range undoing {
		work.AddCost(recordCost + len(undo.Value))
		current, err := v.service.options.Store.GetMetadata(undo.Key, v.cursor)
		if err != nil {
			return nil, err
		}
		change := RevertChange{Key: undo.Key, IsDelete: undo.IsDelete, Version: current.Version}
		if undo.IsDelete {
			if current.Exists() {
				changes = append(changes, change)
			}
			continue
		}
		change.IsRestored, err = v.hasPermanentValue(undo.Key, current, undo.Value)
		if err != nil {
			return nil, err
		}
		if !change.IsRestored {
			change.Value = undo.Value
		}
		changes = append(changes, change)
	}
	return changes, nil
}

// hasPermanentValue reads the value of key only if its hash matches, which a client could contrive.
func (v View) hasPermanentValue(key []byte, current kv.Metadata, value []byte) (bool, error) {
	if !current.Exists() || current.Lease != 0 || current.ValueHash != kv.HashValue(value) {
		return false, nil
	}
	record, err := v.Get(key, nil)
	return bytes.Equal(record.Value, value), err
}
