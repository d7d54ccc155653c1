package checker

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/dosmark/tidemark/api"
)

// valueHeaderSize covers the write ID and the count. The rest of a value is
// pseudorandom, and determined by the write ID and the key.
const valueHeaderSize = 8

// compressibleWords make up the values of every third write, so that nodes store both compressed and plain ones.
var compressibleWords = []string{"allow GET /", "deny POST /", "checkout-v2"}

// encoding converts between the history's types and the API's.
type encoding struct {
	// prefix is unique to the run, so its keys start absent.
	prefix    string
	valueSize int
	hasEdits  bool
}

func (e encoding) encodeGroup(group Group) []byte {
	if group == AllGroups {
		return []byte(e.prefix)
	}
	return fmt.Appendf(nil, "%s%06d/", e.prefix, group)
}

func (e encoding) encodeKey(key Key) []byte {
	return fmt.Appendf(e.encodeGroup(key.getGroup()), "%08d", key)
}

// decodeKey returns -1 for a key of another form, which then matches no expected record.
func (e encoding) decodeKey(encoded []byte) Key {
	name, hasPrefix := strings.CutPrefix(string(encoded), e.prefix)
	_, digits, _ := strings.Cut(name, "/")
	index, err := strconv.ParseInt(digits, 10, 32)
	if !hasPrefix || err != nil {
		return -1
	}
	return Key(index)
}

func (e encoding) encodeValue(key Key, id WriteID, count int32) []byte {
	value := make([]byte, 0, e.valueSize+16)
	value = binary.LittleEndian.AppendUint32(value, uint32(id))
	value = binary.LittleEndian.AppendUint32(value, uint32(count))
	generator := rand.NewPCG(uint64(id), uint64(key))
	if e.hasEdits {
		return e.appendEditedDocument(value, key, generator)
	}
	for len(value) < e.valueSize {
		if draw := generator.Uint64(); id%3 == 0 {
			value = append(value, compressibleWords[draw%uint64(len(compressibleWords))]...)
		} else {
			value = binary.LittleEndian.AppendUint64(value, draw)
		}
	}
	return value[:e.valueSize]
}

// appendEditedDocument completes value with the compressible document of key, and replaces 1 to 10 fields of that.
// So two versions differ in up to 20 fields. One write in 20 has a document of its own instead.
func (e encoding) appendEditedDocument(value []byte, key Key, write *rand.PCG) []byte {
	const fieldSize = 8
	document := rand.NewPCG(0, uint64(key))
	if write.Uint64()%20 == 0 {
		document = write
	}
	for len(value) < e.valueSize+fieldSize {
		draw := document.Uint64()
		value = append(strconv.AppendUint(value, draw>>40, 16), compressibleWords[draw%uint64(len(compressibleWords))]...)
	}
	for range 1 + write.Uint64()%10 {
		offset := valueHeaderSize + write.Uint64()%uint64(e.valueSize-valueHeaderSize+1)
		binary.LittleEndian.PutUint64(value[offset:], write.Uint64())
	}
	return value[:e.valueSize]
}

// decodeRecord verifies every byte of a present key's value.
func (e encoding) decodeRecord(key, value []byte, version uint64, isPresent bool) Record {
	record := Record{Key: e.decodeKey(key), Version: version}
	if !isPresent && len(value) == 0 {
		return record
	}
	record.WriteID = corruptValue
	if len(value) >= valueHeaderSize {
		id, count := WriteID(binary.LittleEndian.Uint32(value)), int32(binary.LittleEndian.Uint32(value[4:]))
		if id > 0 && bytes.Equal(value, e.encodeValue(record.Key, id, count)) {
			record.WriteID, record.Count = id, count
		}
	}
	return record
}

func (e encoding) decodeRecords(records []*api.Record) []Record {
	decoded := make([]Record, len(records))
	for index, record := range records {
		decoded[index] = e.decodeRecord(record.GetKey(), record.GetValue(), record.GetVersion(), record.GetVersion() != 0)
	}
	return decoded
}

func (e encoding) decodeEvents(events []*api.Event) []Record {
	decoded := make([]Record, len(events))
	for index, event := range events {
		decoded[index] = e.decodeRecord(event.Key, event.Value, event.Cursor, !event.Deleted)
	}
	return decoded
}

func (e encoding) encodeWrite(write *Write, options *api.WriteOptions) *api.TransactRequest {
	request := &api.TransactRequest{Options: options, Push: write.IsPush}
	for _, condition := range write.Conditions {
		request.Conditions = append(request.Conditions, &api.Condition{Key: e.encodeKey(condition.Key), Version: condition.Version})
	}
	addOperation := func(operationType api.OperationType, key, value []byte) {
		request.Operations = append(request.Operations, &api.Operation{Type: operationType, Key: key, Value: value})
	}
	for _, key := range write.Puts {
		addOperation(api.OperationType_OPERATION_TYPE_PUT, e.encodeKey(key), e.encodeValue(key, write.ID, write.Count))
	}
	for _, key := range write.Deletes {
		addOperation(api.OperationType_OPERATION_TYPE_DELETE, e.encodeKey(key), nil)
	}
	for _, group := range write.DeletedGroups {
		addOperation(api.OperationType_OPERATION_TYPE_DELETE_PREFIX, e.encodeGroup(group), nil)
	}
	return request
}
