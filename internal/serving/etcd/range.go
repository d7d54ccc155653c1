package etcd

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/serving/service"
)

// readRange returns the response to request, without its header.
func readRange(state snapshot, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	if request.Revision > 0 {
		view, err := state.view.Rewind(uint64(request.Revision))
		if err != nil {
			return nil, err
		}
		state = snapshot{view: view}
	}
	if request.CountOnly {
		count, err := state.countRecords(getRange(request))
		return &pb.RangeResponse{Count: int64(count)}, err
	}
	records, count, err := selectRecords(state, request)
	if err != nil {
		return nil, err
	}
	response := &pb.RangeResponse{Count: int64(count)}
	if request.Limit > 0 && int64(len(records)) > request.Limit {
		records, response.More = records[:request.Limit], true
	}
	if !request.KeysOnly {
		if err := state.view.LoadValues(records); err != nil {
			return nil, err
		}
	}
	response.Kvs = convertRecords(records)
	if request.KeysOnly {
		for _, record := range response.Kvs {
			record.Value = nil
		}
	}
	return response, nil
}

// selectRecords returns the filtered and sorted records, at least one past the
// limit if there are that many, and the number of keys in the range.
func selectRecords(state snapshot, request *pb.RangeRequest) (records []kv.Record, count int, err error) {
	keys, isDescending := getRange(request), request.SortOrder == pb.RangeRequest_DESCEND
	if request.SortTarget == pb.RangeRequest_KEY && !hasRevisionFilter(request) && !state.hasWrites() {
		// The index has the requested order, so a page costs no more than its size.
		order, limit := service.Ascending, 0
		if isDescending {
			order = service.Descending
		}
		if request.Limit > 0 {
			limit = int(min(request.Limit, math.MaxInt32)) + 1
		}
		if records, err = state.view.ListMetadata(keys, order, limit); err != nil || limit == 0 || len(records) < limit {
			return records, len(records), err
		}
		count, err = state.view.Count(keys)
		return records, count, err
	}

	if records, err = state.listRecords(keys); err != nil {
		return nil, 0, err
	}
	count = len(records)
	records = slices.DeleteFunc(records, func(record kv.Record) bool {
		return isOutside(record.Version, request.MinModRevision, request.MaxModRevision) ||
			isOutside(record.CreateVersion, request.MinCreateRevision, request.MaxCreateRevision)
	})
	if request.SortTarget == pb.RangeRequest_VALUE {
		err = state.view.LoadValues(records)
	}
	slices.SortStableFunc(records, func(a, b kv.Record) int {
		if isDescending {
			a, b = b, a
		}
		return compareRecords(request.SortTarget, a, b)
	})
	return records, count, err
}

func hasRevisionFilter(request *pb.RangeRequest) bool {
	return request.MinModRevision|request.MaxModRevision|request.MinCreateRevision|request.MaxCreateRevision != 0
}

// isOutside reports whether version violates a bound. A bound of 0 is unset.
func isOutside(version uint64, lowerBound, upperBound int64) bool {
	return int64(version) < lowerBound || upperBound != 0 && int64(version) > upperBound
}

func compareRecords(target pb.RangeRequest_SortTarget, a, b kv.Record) int {
	switch target {
	case pb.RangeRequest_VERSION:
		return cmp.Compare(a.PutCount, b.PutCount)
	case pb.RangeRequest_CREATE:
		return cmp.Compare(a.CreateVersion, b.CreateVersion)
	case pb.RangeRequest_MOD:
		return cmp.Compare(a.Version, b.Version)
	case pb.RangeRequest_VALUE:
		return bytes.Compare(a.Value, b.Value)
	default:
		return bytes.Compare(a.Key, b.Key)
	}
}

func convertRecord(record kv.Record) *mvccpb.KeyValue {
	return &mvccpb.KeyValue{
		Key:            record.Key,
		Value:          record.Value,
		ModRevision:    int64(record.Version),
		CreateRevision: int64(record.CreateVersion),
		Version:        int64(record.PutCount),
	}
}

func convertRecords(records []kv.Record) []*mvccpb.KeyValue {
	converted := make([]*mvccpb.KeyValue, len(records))
	for i, record := range records {
		converted[i] = convertRecord(record)
	}
	return converted
}
