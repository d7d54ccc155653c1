package etcd

import (
	"bytes"
	"slices"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/serving/service"
)

// snapshot is the state that one operation of a transaction sees: a view, and
// on top of it the writes of the earlier operations. No key is in both puts and deletes.
type snapshot struct {
	view service.View
	// puts have the version after the view's cursor, and their values.
	puts []kv.Record
	// deletes holds only ranges that removed at least one key.
	deletes []kv.Range
}

func (s snapshot) hasWrites() bool { return len(s.puts)+len(s.deletes) > 0 }

func (s snapshot) getRevision() int64 {
	if s.hasWrites() {
		return int64(s.view.GetCursor() + 1)
	}
	return int64(s.view.GetCursor())
}

func (s snapshot) isOverwritten(key []byte) bool {
	return slices.ContainsFunc(s.deletes, func(keys kv.Range) bool { return keys.ContainsKey(key) }) ||
		slices.ContainsFunc(s.puts, func(put kv.Record) bool { return bytes.Equal(put.Key, key) })
}

// listRecords returns all records in keys, in key order. Call loadValues for their values.
func (s snapshot) listRecords(keys kv.Range) ([]kv.Record, error) {
	records, err := s.view.ListMetadata(keys, service.Ascending, 0)
	if err != nil || !s.hasWrites() {
		return records, err
	}
	records = slices.DeleteFunc(records, func(record kv.Record) bool { return s.isOverwritten(record.Key) })
	for _, put := range s.puts {
		if keys.ContainsKey(put.Key) {
			records = append(records, put)
		}
	}
	slices.SortFunc(records, func(a, b kv.Record) int { return bytes.Compare(a.Key, b.Key) })
	return records, nil
}

func (s snapshot) countRecords(keys kv.Range) (int, error) {
	if !s.hasWrites() {
		return s.view.Count(keys)
	}
	count := 0
	for _, put := range s.puts {
		if keys.ContainsKey(put.Key) {
			count++
		}
	}
	err := s.view.ScanRecords(keys, false, func(record kv.Record) bool {
		if !s.isOverwritten(record.Key) {
			count++
		}
		return true
	})
	return count, err
}
