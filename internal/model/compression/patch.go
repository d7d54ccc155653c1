package compression

import (
	"encoding/binary"
	"fmt"

	"github.com/dosmark/tidemark/internal/model/delta"
	"github.com/dosmark/tidemark/internal/model/wire"
)

// A patched value is the compressed form of an earlier version of its key, the origin, and one delta from
// that. It is self-contained, and an edit makes one without compressing anything. It exists only in batches, from
// format version 4 on, because it holds text that its edits have removed. v is a variable-length integer.
//
//	1  patchTag
//	v  version of the origin
//	v  size of the origin
//	v  stored size of the origin, then its stored form, which has no dictionary
//	   the delta
const (
	// patchTag exceeds MaxDictionaryCount.
	patchTag = 0xfe
	// The delta has at most 1/maxPatchDivisor of the value's size. journal/patched-values.md has the cost of other limits.
	maxPatchDivisor = 16
)

type patchedValue struct {
	originVersion uint64
	origin        StoredValue
	delta         []byte
}

// Base is a saved value that an edit starts from.
type Base struct {
	// StoredValue needs no dictionary. It is not verified, so the caller verifies what it makes of it.
	StoredValue
	Version uint64
	// MinOriginVersion is the lowest version that a new patched value may have as its origin.
	MinOriginVersion uint64
}

// IsPatched reports whether v holds an earlier version of its key.
func (v StoredValue) IsPatched() bool {
	return v.IsCompressed() && len(v.Data) > 0 && v.Data[0] == patchTag
}

// GetOriginVersion returns the version that a patched value holds.
func (v StoredValue) GetOriginVersion() uint64 {
	version, _ := binary.Uvarint(v.Data[1:])
	return version
}

func parsePatched(data []byte) (patched patchedValue, isValid bool) {
	decoder := wire.NewDecoder(data, 1)
	patched.originVersion, patched.origin.Size = decoder.ReadUvarint(), int(min(decoder.ReadUvarint(), MaxValueSize+1))
	patched.origin.Data = decoder.ReadSized()
	patched.delta = data[min(decoder.GetOffset(), len(data)):]
	return patched, decoder.GetError() == nil && patched.origin.Size <= MaxValueSize && patched.origin.isPlainBlock()
}

// isPlainBlock reports whether v is an LZ4 block without a dictionary or a patch.
func (v StoredValue) isPlainBlock() bool {
	return v.IsCompressed() && len(v.Data) > 0 && v.Data[0] == 0
}

// AppendPatched appends the Data of a patched value of size bytes, which edit is a delta of from b.
// It reports false if the value should be compressed instead. It decodes nothing, so the caller must verify the result.
func (b *Base) AppendPatched(output, edit []byte, size int) (_ []byte, isPatched bool) {
	previous, isValid := patchedValue{originVersion: b.Version, origin: b.StoredValue}, b.isPlainBlock()
	if b.IsPatched() {
		previous, isValid = parsePatched(b.Data)
	}
	if !isValid || previous.originVersion < b.MinOriginVersion || !isCompressibleSize(size) {
		return output, false
	}
	result := binary.AppendUvarint(append(output, patchTag), previous.originVersion)
	result = wire.AppendSized(binary.AppendUvarint(result, uint64(previous.origin.Size)), previous.origin.Data)
	maxDeltaSize := size / maxPatchDivisor
	if b.IsPatched() {
		result, isPatched = delta.AppendComposed(result, previous.delta, edit, maxDeltaSize)
	} else {
		result, isPatched = append(result, edit...), len(edit) <= maxDeltaSize
	}
	// A value that has lost much of its origin would carry that for nothing.
	if !isPatched || !IsWorthwhile(size, len(result)-len(output)) || previous.origin.Size > size+size/minSavingDivisor {
		return output, false
	}
	return result, true
}

func appendDecodedPatch(buffer []byte, value StoredValue) ([]byte, error) {
	patched, isValid := parsePatched(value.Data)
	if !isValid {
		return nil, fmt.Errorf("%w: the origin of a patched value is malformed", ErrCorrupt)
	}
	originBuffer := valueBuffers.Get().(*[MaxValueSize]byte)
	defer valueBuffers.Put(originBuffer)
	origin, err := Dictionaries(nil).AppendDecoded(originBuffer[:0], patched.origin)
	if err != nil {
		return nil, err
	}
	result, err := delta.AppendDecoded(buffer, origin, patched.delta, value.Size)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return result, nil
}
