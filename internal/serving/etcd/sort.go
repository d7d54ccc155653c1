package etcd

import (
	"bytes"
	"cmp"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/serving/server"
	"github.com/dosmark/tidemark/internal/serving/service"
)

// planSorted selects records in another order than the index's. It holds at most twice the limit in memory.
func (s *selection) planSorted(writer *server.RecordWriter) (segments []server.RecordSegment, count int, hasMore bool, err error) {
	var selectedCount, totalSize, maxSize int
	err = s.state.scanMetadata(getRange(s.request), service.Ascending, func(record kv.Record, valueSize int) bool {
		if s.request.SortTarget != pb.RangeRequest_VALUE {
			valueSize = 0
		}
		if count++; passesFilters(s.request, &record) {
			selectedCount, totalSize, maxSize = selectedCount+1, totalSize+len(record.Key)+valueSize, max(maxSize, len(record.Key)+valueSize)
		}
		return true
	})
	capacity := min(selectedCount, 2*s.getLimit())
	if size := min(totalSize, capacity*maxSize); err == nil && (capacity > maxKeptRecordCount || size > service.ExemptReadSize) {
		err = writer.BeginStreaming(s.state.view, capacity, size)
	}
	var sorted []sizedRecord
	if err == nil {
		sorted, err = s.selectFirstRecords(capacity)
	}
	records, size := make([]kv.Record, 0, len(sorted)), 0
	for i, record := range sorted {
		if records, size = append(records, record.Record), size+record.encodedSize; size >= server.SegmentSize || i == len(sorted)-1 {
			segments, records, size = append(segments, s.newListedSegment(records, size)), records[len(records):], 0
		}
	}
	return segments, count, selectedCount > len(sorted), err
}

type sizedRecord struct {
	kv.Record
	encodedSize int
}

// selectFirstRecords sorts its candidates and cuts them to the limit whenever there are capacity of them.
func (s *selection) selectFirstRecords(capacity int) ([]sizedRecord, error) {
	candidates, limit := make([]sizedRecord, 0, capacity), s.getLimit()
	var cutoff *kv.Record
	cutCandidates := func() {
		slices.SortFunc(candidates, func(a, b sizedRecord) int { return s.compareRecords(&a.Record, &b.Record) })
		if len(candidates) > limit {
			candidates, cutoff = candidates[:limit], &candidates[limit-1].Record
		}
	}
	var valueBuffer []byte
	var valueError error
	err := s.state.scanMetadata(getRange(s.request), service.Ascending, func(record kv.Record, valueSize int) bool {
		if !passesFilters(s.request, &record) {
			return true
		}
		if s.request.SortTarget == pb.RangeRequest_VALUE && !s.state.isPut(&record) {
			record, valueError = s.state.view.Get(record.Key, valueBuffer)
			valueBuffer = record.Value
		}
		if cutoff == nil || s.compareRecords(&record, cutoff) < 0 {
			if len(candidates) == capacity {
				cutCandidates()
			}
			record.Key, record.Value = bytes.Clone(record.Key), bytes.Clone(record.Value)
			candidates = append(candidates, sizedRecord{record, s.measureField(&record, valueSize)})
		}
		return valueError == nil
	})
	cutCandidates()
	return candidates, cmp.Or(err, valueError)
}

// compareRecords leaves ties in key order.
func (s *selection) compareRecords(a, b *kv.Record) (order int) {
	switch s.request.SortTarget {
	case pb.RangeRequest_VERSION:
		order = cmp.Compare(a.PutCount, b.PutCount)
	case pb.RangeRequest_CREATE:
		order = cmp.Compare(a.CreateVersion, b.CreateVersion)
	case pb.RangeRequest_MOD:
		order = cmp.Compare(a.Version, b.Version)
	default:
		order = bytes.Compare(a.Value, b.Value)
	}
	switch {
	case order == 0:
		return bytes.Compare(a.Key, b.Key)
	case s.getOrder() == service.Descending:
		return -order
	default:
		return order
	}
}
