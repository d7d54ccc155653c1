package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/servingstate"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/store"
)

const (
	// MaxMultiGetKeyCount bounds the keys of View.GetAll.
	MaxMultiGetKeyCount = 1000
	// fetchWindow is the number of upcoming keys whose missing values are fetched together.
	fetchWindow = 512
)

// View is the state at one cursor, as far as one caller may read it. It fetches
// missing values from peers. It is valid only during the call that received it.
type View struct {
	ctx     context.Context
	service *Service
	access  auth.Access
	// bounds is nil if the view ignores the staleness bounds of prefixes.
	bounds *servingstate.State
	cursor uint64
	state  *readState
	// isBeforeWrite marks the view of ReadBeforeWrite, and showsExpired the result of its GetEvaluatedState.
	isBeforeWrite, showsExpired bool
	// showsUndecided lets a backup list, and a delete count, the keys whose remaining time is unknown.
	showsUndecided bool
	// isLocalOnly fails a read instead of fetching a value.
	isLocalOnly bool
	// fetchDeadline, if not zero, ends every wait for a peer.
	fetchDeadline time.Time
}

// readState is what the copies of a View share.
type readState struct {
	memory memoryAccount
	time   readTime
}

// GetCursor returns the cursor of the state.
func (v View) GetCursor() uint64 { return v.cursor }

// Rewind returns the view at cursor, which must not be 0. It fails with
// store.ErrFutureCursor if cursor is after the cursor of v.
func (v View) Rewind(cursor uint64) (View, error) {
	if cursor > v.cursor {
		return View{}, fmt.Errorf("%w: cursor %d is after %d", store.ErrFutureCursor, cursor, v.cursor)
	}
	v.cursor = cursor
	return v, checkRetained(v.service.options.Store.GetHead(), cursor)
}

// RetainState keeps the state for the next step of a long read, as far as the store can.
func (v View) RetainState() { v.service.options.Store.RetainCursor(v.cursor) }

// Detach returns a view that stays valid after the call, for a response that streams.
// It checks no permissions and reserves no memory, so the caller must have done both.
func (v View) Detach() View {
	v.RetainState()
	now := v.GetTTLClock()
	v.ctx, v.access, v.state = context.WithoutCancel(v.ctx), auth.Access{}, &readState{memory: v.state.memory}
	v.SetTTLClock(now)
	return v
}

// LimitFetchTime returns a view whose reads wait for peers only during the next timeout.
func (v View) LimitFetchTime(timeout time.Duration) View {
	v.fetchDeadline = time.Now().Add(timeout)
	return v
}

// HasAllValues reports whether the node has finished copying values from its peers, and knows of no corrupt one.
func (v View) HasAllValues() bool { return v.service.options.Store.GetHead().IsComplete() }

func checkReadable(access auth.Access, keys kv.Range) error {
	if err := keys.Validate(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return access.CheckRead(keys)
}

// CheckGrants returns an error unless the caller may read each of ranges.
func (v View) CheckGrants(ranges []kv.Range) error {
	for _, keys := range ranges {
		if err := v.access.CheckRead(keys); err != nil {
			return err
		}
	}
	return nil
}

// checkRange returns an error unless the caller may read keys, and the node may serve them.
func (v View) checkRange(keys kv.Range) error {
	if err := checkReadable(v.access, keys); err != nil {
		return err
	}
	if v.bounds == nil {
		return nil
	}
	return v.bounds.CheckRange(keys)
}

// Get returns the record of key, whose value reuses buffer if that is large
// enough. The record of an absent key has zero Metadata.
func (v View) Get(key, buffer []byte) (kv.Record, error) { return v.getFirst([][]byte{key}, buffer) }

// getAt is Get of keys[i], for a caller that reads keys in order.
func (v View) getAt(keys [][]byte, i int, buffer []byte) (kv.Record, error) {
	if i%store.PrefetchLength == 0 && i+1 < len(keys) {
		v.service.options.Store.Prefetch(keys[i:])
	}
	return v.getFirst(keys[i:], buffer)
}

// getFirst is Get of keys[0]. The other keys are those that the caller will read next.
func (v View) getFirst(keys [][]byte, buffer []byte) (kv.Record, error) {
	if err := v.checkRange(kv.Range{Key: keys[0]}); err != nil {
		return kv.Record{}, err
	}
	record, err := v.service.options.Store.Get(keys[0], v.cursor, buffer)
	isExpired, expiryError := v.isExpired(record.Lease)
	if isExpired || expiryError != nil {
		return kv.Record{Key: keys[0]}, expiryError
	}
	if err != nil && errors.Is(err, store.ErrValueMissing) {
		if v.isLocalOnly {
			return kv.Record{}, fmt.Errorf("%w: %w", errWouldWait, err)
		}
		fetchError := v.fetchMissingValues(keys[:min(len(keys), fetchWindow)])
		record, err = v.service.options.Store.Get(keys[0], v.cursor, buffer)
		err = v.convertMissingValue(err, fetchError)
	}
	record.Key = keys[0]
	return record, err
}

func (v View) fetchMissingValues(keys [][]byte) error {
	var references []store.ValueRef
	var buffer []byte
	for _, key := range keys {
		record, err := v.service.options.Store.Get(key, v.cursor, buffer)
		if missing, isMissing := errors.AsType[*store.MissingValueError](err); isMissing {
			references = append(references, store.ValueRef{Key: missing.Key, Version: missing.Version})
		} else if record.Exists() {
			buffer = record.Value
		}
	}
	return v.fetchReferences(references)
}

func (v View) fetchReferences(references []store.ValueRef) error {
	if len(references) == 0 {
		return nil
	}
	ctx, cancel := withDefaultTimeout(v.ctx)
	defer cancel()
	if !v.fetchDeadline.IsZero() {
		ctx, cancel = context.WithDeadline(ctx, v.fetchDeadline)
		defer cancel()
	}
	return v.service.options.FetchValues(ctx, references)
}

// convertMissingValue reports history as trimmed if every peer has answered that it lacks the value.
func (v View) convertMissingValue(err, fetchError error) error {
	missing, isMissing := errors.AsType[*store.MissingValueError](err)
	switch {
	case !isMissing:
		return err
	case missing.Superseded && errors.Is(fetchError, store.ErrValueMissing):
		return &store.TrimmedError{TrimCursor: v.service.options.Store.GetHead().Cursor}
	default:
		return fmt.Errorf("%w: fetch the value of key %q from a peer: %w", ErrUnavailable, missing.Key, cmp.Or(fetchError, err))
	}
}

var valueBuffers = sync.Pool{New: func() any { return new([]byte) }}

// VisitRecords calls visit with the record of each key, in order, until it
// returns false. A value is valid only during the call.
func (v View) VisitRecords(keys [][]byte, visit func(kv.Record) bool) error {
	buffer := valueBuffers.Get().(*[]byte)
	defer valueBuffers.Put(buffer)
	work := admission.StartBulkWork(v.ctx)
	defer work.Finish()
	for i := range keys {
		record, err := v.getAt(keys, i, *buffer)
		if record.Value != nil {
			*buffer = record.Value
		}
		if err != nil || !visit(record) {
			return err
		}
		// A caller keeps its buffers while it waits for its turn, so it may wait only if they are reserved.
		if v.state.memory.reservedSize > 0 {
			work.AddCost(recordCost + len(record.Value))
			if v.ctx.Err() != nil {
				return v.ctx.Err()
			}
		}
	}
	return nil
}

// VisitMetadata calls visit with the record of each key, in order and without its value.
func (v View) VisitMetadata(keys [][]byte, visit func(record kv.Record, valueSize int)) error {
	if len(keys) > MaxMultiGetKeyCount {
		return fmt.Errorf("%w: it has %d keys; the limit is %d", ErrInvalid, len(keys), MaxMultiGetKeyCount)
	}
	for _, key := range keys {
		record, valueSize := kv.Record{Key: key}, 0
		err := v.ScanMetadata(kv.Range{Key: key}, Ascending, func(found kv.Record, size int) bool {
			record, valueSize = found, size
			return true
		})
		if err != nil {
			return err
		}
		visit(record, valueSize)
	}
	return nil
}

// GetAll returns one record for each key, in the same order.
func (v View) GetAll(keys [][]byte) ([]kv.Record, error) {
	size := 0
	if err := v.VisitMetadata(keys, func(record kv.Record, valueSize int) { size += len(record.Key) + valueSize }); err != nil {
		return nil, err
	}
	if err := v.ReserveMemory(len(keys), size); err != nil {
		return nil, err
	}
	records := make([]kv.Record, len(keys))
	return records, v.readRecords(records, keys)
}

// readRecords sets each element of records to the record of that element of keys.
func (v View) readRecords(records []kv.Record, keys [][]byte) (err error) {
	work := admission.StartBulkWork(v.ctx)
	defer work.Finish()
	for i := 0; i < len(keys) && err == nil; i++ {
		records[i], err = v.getAt(keys, i, nil)
		work.AddCost(recordCost + len(records[i].Value))
		err = cmp.Or(err, v.ctx.Err())
	}
	return err
}
