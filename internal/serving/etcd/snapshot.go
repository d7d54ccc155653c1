package etcd

import (
	"bytes"
	"slices"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/serving/service"
)

// snapshot is the state that one operation of a transaction sees: a view, and on top of it the writes of the
// earlier operations. No key is in both puts and deletes. Both only grow, so a copy stays valid.
type snapshot struct {
	view service.View
	// puts have the version after the view's cursor, and their values.
	puts []kv.Record
	// deletes holds only ranges that removed at least one key.
	deletes []kv.Range
}

// withView returns the snapshot over another view of the same state.
func (s *snapshot) withView(view service.View) *snapshot { return &snapshot{view, s.puts, s.deletes} }

func (s *snapshot) getRevision() uint64 {
	if len(s.puts)+len(s.deletes) > 0 {
		return s.view.GetCursor() + 1
	}
	return s.view.GetCursor()
}

// isPut reports whether record is from s.puts, and so has its value.
func (s *snapshot) isPut(record *kv.Record) bool { return record.Version > s.view.GetCursor() }

// listUndeletedRanges returns the parts of keys that s.deletes does not cover, in order.
func (s *snapshot) listUndeletedRanges(keys kv.Range) (ranges []kv.Range) {
	if len(s.deletes) == 0 {
		return []kv.Range{keys}
	}
	var overlapping []kv.Range
	for _, deleted := range s.deletes {
		if deleted.ContainsKey(keys.Key) || keys.ContainsKey(deleted.Key) {
			overlapping = append(overlapping, deleted)
		}
	}
	slices.SortFunc(overlapping, func(a, b kv.Range) int { return bytes.Compare(a.Key, b.Key) })
	for _, deleted := range overlapping {
		if bytes.Compare(deleted.Key, keys.Key) > 0 {
			ranges = append(ranges, kv.Range{Key: keys.Key, End: deleted.Key})
		}
		if deleted.IsUnbounded() || keys.IsSingleKey() {
			return ranges
		}
		if deleted.IsSingleKey() {
			deleted.End = getSuccessor(deleted.Key)
		}
		if bytes.Compare(deleted.End, keys.Key) > 0 {
			keys.Key = deleted.End
		}
	}
	return append(ranges, keys)
}

// getSuccessor returns the smallest key after key.
func getSuccessor(key []byte) []byte { return slices.Concat(key, []byte{0}) }

func (s *snapshot) countRecords(keys kv.Range) (total int, err error) {
	for _, part := range s.listUndeletedRanges(keys) {
		count, err := s.view.Count(part)
		if err != nil {
			return 0, err
		}
		total += count
	}
	for i := range s.puts {
		if s.puts[i].PutCount == 1 && keys.ContainsKey(s.puts[i].Key) {
			total++
		}
	}
	return total, nil
}

// scanMetadata is View.ScanMetadata of the snapshot.
func (s *snapshot) scanMetadata(keys kv.Range, order service.Order, visit func(record kv.Record, valueSize int) bool) error {
	ranges, compareKeys := s.listUndeletedRanges(keys), func(a, b kv.Record) int { return bytes.Compare(a.Key, b.Key) }
	if order == service.Descending {
		slices.Reverse(ranges)
		compareKeys = func(a, b kv.Record) int { return bytes.Compare(b.Key, a.Key) }
	}
	var puts []kv.Record
	for i := range s.puts {
		if keys.ContainsKey(s.puts[i].Key) {
			puts = append(puts, s.puts[i])
		}
	}
	slices.SortFunc(puts, compareKeys)
	isVisiting := true
	visitFirstPut := func() { isVisiting, puts = visit(puts[0], len(puts[0].Value)), puts[1:] }
	for _, part := range ranges {
		err := s.view.ScanMetadata(part, order, func(record kv.Record, valueSize int) bool {
			isReplaced := false
			for isVisiting && len(puts) > 0 && compareKeys(puts[0], record) <= 0 {
				isReplaced = bytes.Equal(puts[0].Key, record.Key)
				visitFirstPut()
			}
			isVisiting = isVisiting && (isReplaced || visit(record, valueSize))
			return isVisiting
		})
		if err != nil || !isVisiting {
			return err
		}
	}
	for isVisiting && len(puts) > 0 {
		visitFirstPut()
	}
	return nil
}

// visitWithValues calls visit with each of records, which a scan returned, and its value.
func (s *snapshot) visitWithValues(records []kv.Record, visit func(kv.Record)) error {
	keys := make([][]byte, 0, len(records))
	for i := range records {
		if !s.isPut(&records[i]) {
			keys = append(keys, records[i].Key)
		}
	}
	visitLeadingPuts := func() {
		for ; len(records) > 0 && s.isPut(&records[0]); records = records[1:] {
			visit(records[0])
		}
	}
	visitLeadingPuts()
	return s.view.VisitRecords(keys, func(record kv.Record) bool {
		records = records[1:]
		visit(record)
		visitLeadingPuts()
		return true
	})
}
