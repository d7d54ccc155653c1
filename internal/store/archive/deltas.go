package archive

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/delta"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/wire"
)

// A value that arrived as a delta is stored as that delta if its base is earlier in the same file,
// so each file stays self-contained. Deltas exist only in format version 4. v is a variable-length integer.
//
//	1  deltaTag, with which no compressed value starts
//	8  XXH3-64 of the rest, so that damage is found without the base, and not blamed on the base's dependents
//	8  the base's value hash
//	v  its value size, stored size and offset
//	   the delta
const (
	deltaTag        = 0xff
	deltaHeaderSize = 9
	// maxChainLength bounds the deltas that one read decodes.
	maxChainLength = 16
)

// revisionKey is a revision as the key of a map.
type revisionKey struct {
	key    string
	cursor uint64
}

// chainedValue is a value of the unfinished file, with the number of deltas that a read of it decodes.
type chainedValue struct {
	valueLocation
	chainLength int
}

// encodeValue returns the smallest form of value, which is that of e, and the length of its chain.
func (f *fileBuilder) encodeValue(e *entry, value compression.StoredValue) (stored []byte, chainLength int, err error) {
	if stored, chainLength = f.encodeDelta(e); stored != nil && len(stored) < len(value.Data) {
		return stored, chainLength, nil
	}
	if prepared, isPrepared := f.current.values[revisionKey{string(e.key), e.Cursor}]; isPrepared {
		return prepared.Data, 0, nil
	}
	stored, err = f.normalizeValue(value)
	return stored, 0, err
}

// normalizeValue returns a form of value without a dictionary or an origin.
func (f *fileBuilder) normalizeValue(value compression.StoredValue) (stored []byte, err error) {
	stored, err = f.saved.GetHead().Dictionaries.NormalizeValue(value)
	return stored, err
}

// encodeDelta returns nil unless the value of e arrived as a delta whose base is in the file.
func (f *fileBuilder) encodeDelta(e *entry) (stored []byte, chainLength int) {
	encoded, hasDelta := f.current.deltas[revisionKey{string(e.key), e.Cursor}]
	if !hasDelta {
		return nil, 0
	}
	base, hasBase := f.bases[revisionKey{string(e.key), encoded.BaseVersion}]
	if !hasBase || base.chainLength == maxChainLength {
		return nil, 0
	}
	stored = binary.LittleEndian.AppendUint64(make([]byte, deltaHeaderSize), base.valueHash)
	stored = append(appendUvarints(stored, base.valueSize, base.storedSize, base.valueOffset), encoded.Data...)
	stored[0] = deltaTag
	binary.LittleEndian.PutUint64(stored[1:], xxh3.Hash(stored[deltaHeaderSize:]))
	return stored, base.chainLength + 1
}

// isDelta reports whether data, the stored form of the value at l, is a delta.
func (l *valueLocation) isDelta(data []byte) bool {
	return len(data) > deltaHeaderSize && uint64(len(data)) < l.valueSize && data[0] == deltaTag
}

func isIntactDelta(data []byte) bool {
	return binary.LittleEndian.Uint64(data[1:]) == xxh3.Hash(data[deltaHeaderSize:])
}

// decodeDelta returns the verified value at location, whose stored form data is a delta.
func (r *fileReader) decodeDelta(location *valueLocation, data []byte) ([]byte, error) {
	data = bytes.Clone(data) // The read of the base overwrites it.
	decoder := wire.NewDecoder(data, deltaHeaderSize)
	base := valueLocation{valueHash: decoder.ReadUint64(), valueSize: decoder.ReadUvarint(), storedSize: decoder.ReadUvarint(), valueOffset: decoder.ReadUvarint()}
	if !isIntactDelta(data) || base.valueOffset >= location.valueOffset {
		return nil, r.newCorruptionError(location.valueOffset)
	}
	baseValue, err := r.readValue(&base)
	if err != nil {
		return nil, err
	}
	value, err := delta.AppendDecoded(nil, baseValue, data[decoder.GetOffset():], int(location.valueSize))
	if err != nil || kv.HashValue(value) != location.valueHash {
		return nil, r.newCorruptionError(location.valueOffset)
	}
	return value, nil
}
