package archive

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/wire"
)

// An entry is encoded as follows; v is a variable-length integer. A delete ends after the kind.
//
//	v  key size, then the key
//	v  cursor
//	v  index of the change in its transaction
//	v  previous version of the key; 0 if it was absent
//	8  the writer's wall time, in Unix nanoseconds
//	v  author size, then the author
//	1  kind
//	8  value hash
//	v  value size
//	v  size of the stored value (see compression.StoredValue)
//	v  offset of the stored value in the file
const (
	kindDelete = iota
	kindPut
	kindLeasedPut
)

// entry describes a change. An entry whose cursor precedes its file is instead a copy of
// a record that a change in the file replaced, and has no index, previous version, time or author.
type entry struct {
	key []byte
	Position
	previousVersion uint64
	unixNanoseconds int64
	author          []byte
	kind            uint8
	valueLocation
}

// setChange completes e, which has only the position and the time.
func (e *entry) setChange(change *batch.SavedChange, previousVersion uint64) {
	e.key, e.author, e.previousVersion = change.Key, change.Author, previousVersion
	if change.Exists() {
		e.kind, e.valueHash, e.valueSize = getPutKind(change.Lease), change.ValueHash, uint64(change.Value.Size)
	}
}

// valueLocation describes the value of a put.
type valueLocation struct {
	valueHash                          uint64
	valueSize, storedSize, valueOffset uint64
}

// appendDecoded appends the value whose stored form is data to buffer, and verifies it.
func (l *valueLocation) appendDecoded(buffer, data []byte) (result []byte, isIntact bool) {
	stored := compression.StoredValue{Data: data, Size: int(l.valueSize)}
	if !stored.IsCompressed() {
		return append(buffer, data...), kv.HashValue(data) == l.valueHash
	}
	result, err := compression.Dictionaries(nil).AppendDecoded(buffer, stored)
	return result, err == nil && kv.HashValue(result[len(buffer):]) == l.valueHash
}

// getPutKind returns the kind of a put whose key has leaseID afterwards.
func getPutKind(leaseID int64) uint8 {
	if leaseID != 0 {
		return kindLeasedPut
	}
	return kindPut
}

func appendEntry(buffer []byte, e *entry) []byte {
	buffer = wire.AppendSized(buffer, e.key)
	buffer = appendUvarints(buffer, e.Cursor, e.Index, e.previousVersion)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(e.unixNanoseconds))
	buffer = append(wire.AppendSized(buffer, e.author), e.kind)
	if e.kind == kindDelete {
		return buffer
	}
	buffer = binary.LittleEndian.AppendUint64(buffer, e.valueHash)
	return appendUvarints(buffer, e.valueSize, e.storedSize, e.valueOffset)
}

func appendUvarints(buffer []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		buffer = binary.AppendUvarint(buffer, number)
	}
	return buffer
}

// readEntry returns an entry that refers to the decoder's data.
func readEntry(decoder *wire.Decoder) entry {
	e := entry{
		key:             decoder.ReadSized(),
		Position:        Position{Cursor: decoder.ReadUvarint(), Index: decoder.ReadUvarint()},
		previousVersion: decoder.ReadUvarint(),
		unixNanoseconds: int64(decoder.ReadUint64()),
		author:          decoder.ReadSized(),
		kind:            decoder.ReadUint8(),
	}
	if e.kind != kindDelete {
		e.valueHash = decoder.ReadUint64()
		e.valueSize, e.storedSize, e.valueOffset = decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadUvarint()
	}
	return e
}

// visitEntries calls visit for each of the consecutive entries in data.
func visitEntries(data []byte, visit func(*entry)) error {
	var e entry
	decoder := wire.NewDecoder(data, 0)
	for decoder.HasRemaining() {
		e = readEntry(&decoder)
		visit(&e)
	}
	return decoder.GetError()
}

// revision names one state of a key. A file's index is in the order of compareRevisions.
type revision struct {
	key    []byte
	cursor uint64
}

func compareRevisions(a, b revision) int {
	return cmp.Or(bytes.Compare(a.key, b.key), cmp.Compare(a.cursor, b.cursor))
}

// readRevision decodes the start of an entry.
func readRevision(decoder *wire.Decoder) revision {
	return revision{key: decoder.ReadSized(), cursor: decoder.ReadUvarint()}
}
