package service

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/store"
)

// fetchWindow is the number of upcoming keys whose missing values are fetched together.
const fetchWindow = 512

// Order is the order of keys in a listing.
type Order bool

// The two orders.
const (
	Ascending  Order = false
	Descending Order = true
)

// View is the state at one cursor, as far as one caller may read it. It fetches
// missing values from peers. It is valid only during the call that received it.
type View struct {
	ctx     context.Context
	service *Service
	access  auth.Access
	cursor  uint64
	memory  *memoryAccount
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

func checkReadable(access auth.Access, keys kv.Range) error {
	if err := keys.Validate(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return access.CheckRead(keys)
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
	if err := checkReadable(v.access, kv.Range{Key: keys[0]}); err != nil {
		return kv.Record{}, err
	}
	record, err := v.service.options.Store.Get(keys[0], v.cursor, buffer)
	if err != nil && errors.Is(err, store.ErrValueMissing) {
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
	ctx, cancel := withDefaultTimeout(v.ctx)
	defer cancel()
	return v.service.options.FetchValues(ctx, references)
}

// convertMissingValue reports history whose value no peer supplied as trimmed.
func (v View) convertMissingValue(err, fetchError error) error {
	missing, isMissing := errors.AsType[*store.MissingValueError](err)
	switch {
	case !isMissing:
		return err
	case missing.Superseded && v.ctx.Err() == nil:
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
	for i := range keys {
		record, err := v.getAt(keys, i, *buffer)
		if record.Value != nil {
			*buffer = record.Value
		}
		if err != nil || !visit(record) {
			return err
		}
	}
	return nil
}

// GetAll returns one record for each key, in the same order.
func (v View) GetAll(keys [][]byte) ([]kv.Record, error) {
	if len(keys) > MaxMultiGetKeyCount {
		return nil, fmt.Errorf("%w: it has %d keys; the limit is %d", ErrInvalid, len(keys), MaxMultiGetKeyCount)
	}
	return v.collectRecords(keys)
}

// collectRecords returns the records of keys, within the read's share of memory.
func (v View) collectRecords(keys [][]byte) ([]kv.Record, error) {
	records := make([]kv.Record, 0, len(keys))
	for i := range keys {
		record, err := v.getAt(keys, i, nil)
		if err = cmp.Or(err, v.memory.addBytes(len(record.Key)+len(record.Value))); err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}

// LoadValues sets the Value of each record whose Value is nil. Those records must come from this view.
func (v View) LoadValues(records []kv.Record) error {
	var keys [][]byte
	for _, record := range records {
		if record.Value == nil {
			keys = append(keys, record.Key)
		}
	}
	loaded, err := v.collectRecords(keys)
	for i := 0; len(loaded) > 0; i++ {
		if records[i].Value == nil {
			records[i].Value, loaded = loaded[0].Value, loaded[1:]
		}
	}
	return err
}

// Count returns the number of records in keys.
func (v View) Count(keys kv.Range) (int, error) {
	if err := checkReadable(v.access, keys); err != nil {
		return 0, err
	}
	count, err := v.service.options.Store.Count(keys, v.cursor)
	return int(count), err
}

// ScanRecords implements txn.State. It visits the records in key order.
func (v View) ScanRecords(keys kv.Range, withValues bool, visit func(kv.Record) bool) error {
	if !withValues {
		return v.scanMetadata(keys, Ascending, visit)
	}
	records, err := v.ListMetadata(keys, Ascending, 0)
	if err != nil {
		return err
	}
	return v.VisitRecords(getKeys(records), visit)
}

func (v View) scanMetadata(keys kv.Range, order Order, visit func(kv.Record) bool) error {
	// One transaction can ask for a thousand scans, which should not outlast their caller.
	if err := cmp.Or(checkReadable(v.access, keys), v.ctx.Err()); err != nil {
		return err
	}
	return v.service.options.Store.Scan(keys, store.ScanOptions{Cursor: v.cursor, Descending: order == Descending}, visit)
}

// ListMetadata returns the first limit records in keys, or all if limit is 0, without their values.
func (v View) ListMetadata(keys kv.Range, order Order, limit int) (records []kv.Record, err error) {
	overhead := recordOverhead
	if limit == 0 && !keys.IsSingleKey() {
		// Counting is cheap, so a read that does not fit is refused before it has done any work.
		count, err := v.Count(keys)
		if err = cmp.Or(err, v.memory.addBytes(count*recordOverhead)); err != nil {
			return nil, err
		}
		records, overhead = make([]kv.Record, 0, count), 0
	}
	var memoryError error
	err = v.scanMetadata(keys, order, func(record kv.Record) bool {
		records = append(records, kv.Record{Key: bytes.Clone(record.Key), Metadata: record.Metadata})
		memoryError = v.memory.addBytes(len(record.Key) + overhead)
		return memoryError == nil && len(records) != limit
	})
	return records, cmp.Or(err, memoryError)
}

func getKeys(records []kv.Record) [][]byte {
	keys := make([][]byte, len(records))
	for i, record := range records {
		keys[i] = record.Key
	}
	return keys
}
