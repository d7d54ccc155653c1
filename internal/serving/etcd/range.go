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

// rangeSegment is consecutive records of a selection.
type rangeSegment struct {
	// records lacks the values. If it is nil, a scan of keys finds the records again.
	records     []kv.Record
	keys        kv.Range
	encodedSize int
}

// appendRange appends the response to request, without its header.
func (r *responder) appendRange(response *server.Response, request *pb.RangeRequest) error {
	selected := selection{r.snapshot, request, rangeRecordsField}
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
func (r *responder) appendSelection(response *server.Response, s selection) (count int, hasMore bool, err error) {
	var segments []rangeSegment
	switch {
	case s.request.CountOnly:
		count, err = s.state.countRecords(getRange(s.request))
	case s.request.SortTarget == pb.RangeRequest_KEY:
		segments, count, hasMore, err = s.planInKeyOrder(r.beginStreaming)
	default:
		segments, count, hasMore, err = s.planSorted(r.reserveRecords)
	}
	if err == nil {
		err = r.appendSegments(response, s, segments)
	}
	return count, hasMore, err
}

// planInKeyOrder measures the selection in one scan of the index, and keeps only the bounds of its
// segments. It calls beginStreaming whenever a segment is full.
func (s selection) planInKeyOrder(beginStreaming func() error) (segments []rangeSegment, count int, hasMore bool, err error) {
	var kept service.RecordList
	var firstKey, lastKey []byte
	var selectedCount, size int
	var memoryError error
	err = s.state.scanMetadata(getRange(s.request), s.getOrder(), func(record kv.Record, valueSize int) bool {
		if count++; !s.passesFilters(&record) {
			return true
		}
		if hasMore = selectedCount == s.getLimit(); hasMore {
			return false
		}
		if size >= server.SegmentSize {
			segments, size, memoryError = append(segments, newScannedSegment(firstKey, lastKey, size)), 0, beginStreaming()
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
		segments = []rangeSegment{{records: kept.Records, encodedSize: size}}
	} else if size > 0 {
		segments = append(segments, newScannedSegment(firstKey, lastKey, size))
	}
	if err == nil && hasMore {
		count, err = s.state.countRecords(getRange(s.request))
	}
	return segments, count, hasMore, cmp.Or(err, memoryError)
}

func newScannedSegment(firstKey, lastKey []byte, encodedSize int) rangeSegment {
	if bytes.Compare(firstKey, lastKey) > 0 {
		firstKey, lastKey = lastKey, firstKey
	}
	return rangeSegment{keys: kv.Range{Key: bytes.Clone(firstKey), End: getSuccessor(lastKey)}, encodedSize: encodedSize}
}

func (s selection) getOrder() service.Order { return s.request.SortOrder == pb.RangeRequest_DESCEND }

func (s selection) getLimit() int {
	if s.request.Limit <= 0 {
		return math.MaxInt32
	}
	return int(min(s.request.Limit, math.MaxInt32))
}

func (s selection) passesFilters(record *kv.Record) bool {
	return isWithin(record.Version, s.request.MinModRevision, s.request.MaxModRevision) &&
		isWithin(record.CreateVersion, s.request.MinCreateRevision, s.request.MaxCreateRevision)
}

// isWithin reports whether version satisfies both bounds. A bound of 0 is unset.
func isWithin(version uint64, lowerBound, upperBound int64) bool {
	return int64(version) >= lowerBound && (upperBound == 0 || int64(version) <= upperBound)
}

func (s selection) measureField(record *kv.Record, valueSize int) int {
	if s.request.KeysOnly {
		valueSize = 0
	}
	return wire.MeasureBytesField(s.field, measureRecord(record, valueSize))
}

var recordLists = sync.Pool{New: func() any { return new(service.RecordList) }}

// encodeSegment reads the values of segment, and appends its records to buffer.
func (s selection) encodeSegment(buffer []byte, segment rangeSegment) ([]byte, error) {
	if segment.records == nil {
		list := recordLists.Get().(*service.RecordList)
		defer recordLists.Put(list)
		defer list.Reset()
		err := s.state.scanMetadata(segment.keys, s.getOrder(), func(record kv.Record, _ int) bool {
			if s.passesFilters(&record) {
				list.AddRecord(record)
			}
			return true
		})
		if segment.records = list.Records; err != nil {
			return nil, err
		}
	}
	if s.request.KeysOnly {
		for _, record := range segment.records {
			buffer = appendRecord(buffer, s.field, &kv.Record{Key: record.Key, Metadata: record.Metadata})
		}
		return buffer, nil
	}
	err := s.state.visitWithValues(segment.records, func(record *kv.Record) { buffer = appendRecord(buffer, s.field, record) })
	return buffer, err
}
