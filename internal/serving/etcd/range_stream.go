package etcd

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/serving/server"
	"github.com/dosmark/tidemark/internal/serving/service"
)

// firstPageRecordCount is etcd's. It lets a client begin before a whole page is read.
const firstPageRecordCount = 10

// RangeStream sends the response of Range in messages of about server.SegmentSize. Only the last has a header and a count.
func (a *adapter) RangeStream(request *pb.RangeRequest, stream pb.KV_RangeStreamServer) error {
	if err := checkStreamedRange(request); err != nil {
		return err
	}
	a.service.WaitUntilStarted(stream.Context()) // After an error, clientv3 would not try its next endpoint.
	if request.SortTarget != pb.RangeRequest_KEY {
		return a.sendSortedRange(request, stream)
	}
	pages := &rangePages{selection: selection{request: request, field: rangeRecordsField}, remaining: getRange(request), pageLimit: firstPageRecordCount}
	header, err := a.readState(stream.Context(), request.Serializable, pages.selectState)
	for isLast := false; err == nil && !isLast; {
		var page, message server.Response
		_, err = a.readState(stream.Context(), true, func(view service.View) (err error) {
			page.Tail, err = pages.encodePage(view)
			return err
		})
		if err != nil {
			return err
		}
		isLast = pages.remainingCount == 0
		if isLast {
			hasMore := !request.CountOnly && pages.count > pages.getLimit()
			page.Tail = wire.AppendVarintField(a.appendHeader(page.Tail, header), rangeMoreField, protowire.EncodeBool(hasMore))
			page.Tail = wire.AppendVarintField(page.Tail, rangeCountField, uint64(pages.count))
		}
		message.AppendField(streamedRangeField, &page)
		err = stream.SendMsg(&message)
	}
	return err
}

// sendSortedRange sends one message, since the order is known only after a scan of the whole range.
func (a *adapter) sendSortedRange(request *pb.RangeRequest, stream pb.KV_RangeStreamServer) error {
	response, err := a.handleRange(stream.Context(), request)
	if err != nil {
		return err
	}
	var message server.Response
	message.AppendField(streamedRangeField, response)
	return stream.SendMsg(&message)
}

// checkStreamedRange refuses what etcd refuses, in its words.
func checkStreamedRange(request *pb.RangeRequest) error {
	isKeyOrder := request.SortOrder == pb.RangeRequest_NONE || request.SortOrder == pb.RangeRequest_ASCEND && request.SortTarget == pb.RangeRequest_KEY
	switch err := checkRangeRequest(request); {
	case err != nil:
		return err
	case !isKeyOrder:
		return status.Error(codes.Unimplemented, "RangeStream does not support custom sort orders")
	case request.MinModRevision|request.MaxModRevision|request.MinCreateRevision|request.MaxCreateRevision != 0:
		return status.Error(codes.Unimplemented, "RangeStream does not support revision filters")
	}
	return nil
}

// rangePages reads a selection in key order, at one revision.
type rangePages struct {
	selection
	revision uint64
	ttlClock lease.TTLTimestamp
	count    int
	// remaining holds the remainingCount records that are still to be sent.
	remaining      kv.Range
	remainingCount int
	// pageLimit bounds the records of the next page.
	pageLimit int
}

func (p *rangePages) selectState(view service.View) (err error) {
	if p.request.Revision > 0 {
		if view, err = view.Rewind(uint64(p.request.Revision)); err != nil {
			return err
		}
	}
	p.revision, p.ttlClock = view.GetCursor(), view.GetTTLClock()
	p.count, err = view.Count(p.remaining)
	if !p.request.CountOnly {
		p.remainingCount = min(p.count, p.getLimit())
	}
	return err
}

// encodePage advances only if it succeeds, since the service may call it again.
func (p *rangePages) encodePage(view service.View) (page []byte, err error) {
	if view, err = view.Rewind(p.revision); err != nil {
		return nil, err
	}
	view.SetTTLClock(p.ttlClock)
	var list service.RecordList
	size := 0
	err = view.ScanMetadata(p.remaining, service.Ascending, func(record kv.Record, valueSize int) bool {
		if len(list.Records) == min(p.remainingCount, p.pageLimit) || size >= server.SegmentSize {
			return false
		}
		list.AddRecord(record)
		size += p.measureField(&record, valueSize)
		return true
	})
	if err != nil || size == 0 {
		return nil, err
	}
	if page, err = p.appendRecords(view, make([]byte, 0, size), list.Records); err != nil {
		return nil, err
	}
	p.remaining.Key = getSuccessor(list.Records[len(list.Records)-1].Key)
	p.remainingCount -= len(list.Records)
	p.pageLimit = p.remainingCount
	if p.remainingCount > 0 {
		view.RetainState()
	}
	return page, nil
}
