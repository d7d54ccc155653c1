package etcd

import (
	"bytes"
	"cmp"
	"math"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/serving/server"
	"github.com/dosmark/tidemark/internal/serving/service"
)

// maxKeptRecordCount is the size up to which a range keeps its records from the first scan.
const maxKeptRecordCount = 64

// selection is the records that a request selects from a state, for one field of a response.
type selection struct {
	state   snapshot
	request *pb.RangeRequest
	field   protowire.Number
}

// appendRange appends the response to request, without its header.
func (r *responder) appendRange(response *server.Response, request *pb.RangeRequest) error {
	selected := &selection{r.snapshot, request, rangeRecordsField}
	if request.Revision > 0 {
		view, err := r.view.Rewind(uint64(request.Revision))
		if err != nil {
			return err
		}
		selected.state = snapshot{view: view}
	}
	count, hasMore, err := r.appendSelection(response, selected)
	if hasMore {
		selected.state.view.RetainState() // The client will ask for the next page at this revision.
	}
	response.Tail = wire.AppendVarintField(response.Tail, rangeMoreField, protowire.EncodeBool(hasMore))
	response.Tail = wire.AppendVarintField(response.Tail, rangeCountField, uint64(count))
	return err
}

// appendSelection returns the number of keys in the range, and whether the limit has left out a record.
func (r *responder) appendSelection(response *server.Response, s *selection) (count int, hasMore bool, err error) {
	var segments []server.RecordSegment
	switch {
	case s.request.CountOnly:
		count, err = s.state.countRecords(getRange(s.request))
	case s.request.SortTarget == pb.RangeRequest_KEY:
		segments, count, hasMore, err = s.planInKeyOrder(&r.writer)
	default:
		segments, count, hasMore, err = s.planSorted(&r.writer)
	}
	if err == nil {
		err = r.writer.AppendSegments(response, s.state.view, segments)
	}
	return count, hasMore, err
}

// planInKeyOrder measures the selection in one scan of the index, and keeps only the bounds of its segments.
func (s *selection) planInKeyOrder(writer *server.RecordWriter) (segments []server.RecordSegment, count int, hasMore bool, err error) {
	var kept service.RecordList
	var firstKey, lastKey []byte
	var selectedCount, size int
	var memoryError error
	err = s.state.scanMetadata(getRange(s.request), s.getOrder(), func(record kv.Record, valueSize int) bool {
		if count++; !passesFilters(s.request, &record) {
			return true
		}
		if hasMore = selectedCount == s.getLimit(); hasMore {
			return false
		}
		if size >= server.SegmentSize {
			segments, size, memoryError = append(segments, s.newScannedSegment(firstKey, lastKey, size)), 0, writer.BeginStreaming(s.state.view, 0, 0)
		}
		if lastKey = append(lastKey[:0], record.Key...); size == 0 {
			firstKey = append(firstKey[:0], record.Key...)
		}
		if selectedCount++; selectedCount <= maxKeptRecordCount {
			kept.AddRecord(record)
		}
		size += s.measureField(&record, valueSize)
		return memoryError == nil
	})
	if len(segments) == 0 && 0 < selectedCount && selectedCount <= maxKeptRecordCount {
		segments = append(segments, s.newListedSegment(kept.Records, size))
	} else if size > 0 {
		segments = append(segments, s.newScannedSegment(firstKey, lastKey, size))
	}
	if err == nil && hasMore {
		count, err = s.state.countRecords(getRange(s.request))
	}
	return segments, count, hasMore, cmp.Or(err, memoryError)
}

func (s *selection) getOrder() service.Order { return s.request.SortOrder == pb.RangeRequest_DESCEND }

func (s *selection) getLimit() int {
	if s.request.Limit <= 0 {
		return math.MaxInt32
	}
	return int(min(s.request.Limit, math.MaxInt32))
}

func passesFilters(request *pb.RangeRequest, record *kv.Record) bool {
	return isWithin(record.Version, request.MinModRevision, request.MaxModRevision) &&
		isWithin(record.CreateVersion, request.MinCreateRevision, request.MaxCreateRevision)
}

// isWithin reports whether version satisfies both bounds. A bound of 0 is unset.
func isWithin(version uint64, lowerBound, upperBound int64) bool {
	return int64(version) >= lowerBound && (upperBound == 0 || int64(version) <= upperBound)
}

func (s *selection) measureField(record *kv.Record, valueSize int) int {
	if s.request.KeysOnly {
		record, valueSize = s.selectKeyFields(record), 0
	}
	return wire.MeasureBytesField(s.field, measureRecord(record, valueSize))
}

// selectKeyFields returns what a keys-only response shows of record. etcd omits the lease too, unless it sorts by value.
func (s *selection) selectKeyFields(record *kv.Record) *kv.Record {
	selected := &kv.Record{Key: record.Key, Metadata: record.Metadata}
	if s.request.SortTarget != pb.RangeRequest_VALUE {
		selected.Lease = 0
	}
	return selected
}

var recordLists = sync.Pool{New: func() any { return new(service.RecordList) }}

// newScannedSegment returns a segment that finds its records by another scan.
func (s *selection) newScannedSegment(firstKey, lastKey []byte, size int) server.RecordSegment {
	if bytes.Compare(firstKey, lastKey) > 0 {
		firstKey, lastKey = lastKey, firstKey
	}
	keys := kv.Range{Key: bytes.Clone(firstKey), End: getSuccessor(lastKey)}
	return server.RecordSegment{Size: size, Encode: func(view service.View, buffer []byte) ([]byte, error) {
		list := recordLists.Get().(*service.RecordList)
		defer recordLists.Put(list)
		defer list.Reset()
		err := s.state.withView(view).scanMetadata(keys, s.getOrder(), func(record kv.Record, _ int) bool {
			if passesFilters(s.request, &record) {
				list.AddRecord(record)
			}
			return true
		})
		if err != nil {
			return nil, err
		}
		return s.appendRecords(view, buffer, list.Records)
	}}
}

func (s *selection) newListedSegment(records []kv.Record, size int) server.RecordSegment {
	return server.RecordSegment{Size: size, Encode: func(view service.View, buffer []byte) ([]byte, error) { return s.appendRecords(view, buffer, records) }}
}

// appendRecords reads the values of records, which a scan returned.
func (s *selection) appendRecords(view service.View, buffer []byte, records []kv.Record) ([]byte, error) {
	if s.request.KeysOnly {
		for _, record := range records {
			buffer = appendRecord(buffer, s.field, s.selectKeyFields(&record))
		}
		return buffer, nil
	}
	err := s.state.withView(view).visitWithValues(records, func(record kv.Record) { buffer = appendRecord(buffer, s.field, &record) })
	return buffer, err
}
