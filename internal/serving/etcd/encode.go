package etcd

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/serving/service"
)

// Responses that hold records are encoded here, and not from etcd's generated
// types, so that they can stream and share their parts. These are their field numbers.
const (
	headerField = 1

	clusterIDField, memberIDField, revisionField, raftTermField = 1, 2, 3, 4

	keyField, createRevisionField, modRevisionField, versionField, valueField, leaseField = 1, 2, 3, 4, 5, 6

	rangeRecordsField, rangeMoreField, rangeCountField = 2, 3, 4
	streamedRangeField                                 = 1
	putPreviousField                                   = 2
	deleteCountField, deletePreviousField              = 2, 3
	txnSucceededField, txnResponsesField               = 2, 3

	rangeOperationField, putOperationField, deleteOperationField, txnOperationField = 1, 2, 3, 4

	watchIDField, watchFragmentField, watchEventsField   = 2, 7, 11
	eventTypeField, eventRecordField, eventPreviousField = 1, 2, 3
)

func (a *adapter) appendHeader(buffer []byte, header service.Header) []byte {
	fields := wire.AppendVarintField(make([]byte, 0, 48), clusterIDField, computeID(header.ClusterID))
	fields = wire.AppendVarintField(fields, memberIDField, a.memberID)
	fields = wire.AppendVarintField(fields, revisionField, header.Cursor)
	return wire.AppendBytesField(buffer, headerField, wire.AppendVarintField(fields, raftTermField, header.Epoch))
}

// appendOperationHeader appends the header of an operation in a transaction, which has only a revision.
func appendOperationHeader(buffer []byte, revision uint64) []byte {
	buffer = wire.AppendFieldPrefix(buffer, headerField, wire.MeasureVarintField(revisionField, revision))
	return wire.AppendVarintField(buffer, revisionField, revision)
}

// measureRecord returns the size of a KeyValue message.
func measureRecord(record *kv.Record, valueSize int) int {
	return wire.MeasureBytesField(keyField, len(record.Key)) +
		wire.MeasureVarintField(createRevisionField, record.CreateVersion) +
		wire.MeasureVarintField(modRevisionField, record.Version) +
		wire.MeasureVarintField(versionField, record.PutCount) +
		wire.MeasureVarintField(leaseField, uint64(record.Lease)) +
		wire.MeasureBytesField(valueField, valueSize)
}

func appendRecord(buffer []byte, field protowire.Number, record *kv.Record) []byte {
	buffer = wire.AppendFieldPrefix(buffer, field, measureRecord(record, len(record.Value)))
	buffer = wire.AppendBytesField(buffer, keyField, record.Key)
	buffer = wire.AppendVarintField(buffer, createRevisionField, record.CreateVersion)
	buffer = wire.AppendVarintField(buffer, modRevisionField, record.Version)
	buffer = wire.AppendVarintField(buffer, versionField, record.PutCount)
	buffer = wire.AppendVarintField(buffer, leaseField, uint64(record.Lease))
	return wire.AppendBytesField(buffer, valueField, record.Value)
}

// eventOptions is the part of a watch request that the encoding of its events depends on.
type eventOptions struct{ withPrevious, omitsPuts, omitsDeletes bool }

var eventFormats = func() map[eventOptions]*service.EventFormat {
	formats := map[eventOptions]*service.EventFormat{}
	for bits := range 8 {
		options := eventOptions{bits&1 != 0, bits&2 != 0, bits&4 != 0}
		formats[options] = &service.EventFormat{WithPrevious: options.withPrevious, AppendEvent: options.appendEvent}
	}
	return formats
}()

func (o eventOptions) appendEvent(buffer []byte, event *service.Event) []byte {
	record, isDelete := event.Record, !event.Exists()
	if isDelete && o.omitsDeletes || !isDelete && o.omitsPuts {
		return buffer
	}
	record.Version = event.Cursor
	eventType := protowire.EncodeBool(isDelete)
	size := wire.MeasureVarintField(eventTypeField, eventType) +
		wire.MeasureBytesField(eventRecordField, measureRecord(&record, len(record.Value)))
	if event.Previous.Exists() {
		size += wire.MeasureBytesField(eventPreviousField, measureRecord(&event.Previous, len(event.Previous.Value)))
	}
	buffer = wire.AppendVarintField(wire.AppendFieldPrefix(buffer, watchEventsField, size), eventTypeField, eventType)
	if buffer = appendRecord(buffer, eventRecordField, &record); event.Previous.Exists() {
		buffer = appendRecord(buffer, eventPreviousField, &event.Previous)
	}
	return buffer
}
