// Package compression shrinks each value by itself, so that a read decodes nothing else.
//
// A value is compressed once. Every node stores and ships those bytes, and only a read
// or a watch decodes them. The stored form of a value, and so its size, depends on no
// other key's value. Dictionaries exist only in the data of release 0.1.0.
// journal/value-compression.md has the codecs that were tried.
package compression

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/pierrec/lz4/v4"

	"github.com/dosmark/tidemark/internal/model/kv"
)

// MaxValueSize is the size of the largest value that is compressed, and LZ4's window.
const MaxValueSize = 64 << 10

// The limits of format version 1.
const (
	MaxDictionarySize  = 8 << 10
	MaxDictionaryCount = 64
)

// ErrCorrupt reports a compressed value that cannot be decoded.
var ErrCorrupt = errors.New("corrupt compressed value")

// StoredValue is a value as it is stored and shipped. If Data is shorter than Size, it is
// the number of a dictionary in one byte, or 0 for none, and then an LZ4 block,
// or it is a patched value (see patch.go). Otherwise it is the value itself.
type StoredValue struct {
	Data []byte
	Size int
}

// IsCompressed reports whether Data must be decoded.
func (v StoredValue) IsCompressed() bool { return len(v.Data) < v.Size }

// ValidateSizes returns an error unless a value of size bytes can be stored in storedSize.
func ValidateSizes(size, storedSize int) error {
	isPlain, isCompressed := storedSize == size && size <= kv.MaxValueSize, 0 < storedSize && storedSize < size && size <= MaxValueSize
	if !isPlain && !isCompressed {
		return fmt.Errorf("value has %d bytes, and is stored in %d", size, storedSize)
	}
	return nil
}

// Dictionaries is the dictionaries of a journal in order, numbered from 1. It is immutable.
// A list decodes every value that an earlier list of the same journal did.
type Dictionaries [][]byte

// AddDictionary returns d followed by a copy of dictionary, or d itself if it is full.
func (d Dictionaries) AddDictionary(dictionary []byte) Dictionaries {
	if len(d) == MaxDictionaryCount {
		return d
	}
	return append(slices.Clip(d), bytes.Clone(dictionary))
}

func (d Dictionaries) getDictionary(number int) []byte {
	if number == 0 {
		return nil
	}
	return d[number-1]
}

// AppendDecoded appends the value that compressed stands for to buffer.
func (d Dictionaries) AppendDecoded(buffer []byte, compressed StoredValue) ([]byte, error) {
	if compressed.IsPatched() {
		return appendDecodedPatch(buffer, compressed)
	}
	if len(compressed.Data) == 0 || int(compressed.Data[0]) > len(d) {
		return nil, fmt.Errorf("%w: it names none of the %d dictionaries", ErrCorrupt, len(d))
	}
	result := slices.Grow(buffer, compressed.Size)[:len(buffer)+compressed.Size]
	size, err := lz4.UncompressBlockWithDict(compressed.Data[1:], slices.Clip(result[len(buffer):]), d.getDictionary(int(compressed.Data[0])))
	if err != nil || size != compressed.Size {
		return nil, fmt.Errorf("%w: it does not decode to %d bytes", ErrCorrupt, compressed.Size)
	}
	return result, nil
}

// DecodeValue returns the value that stored stands for, which may be stored.Data itself.
func (d Dictionaries) DecodeValue(stored StoredValue) ([]byte, error) {
	if !stored.IsCompressed() {
		return stored.Data, nil
	}
	return d.AppendDecoded(nil, stored)
}

// NormalizeValue returns the Data of a stored form of the same value that needs no dictionary, and holds no other text.
func (d Dictionaries) NormalizeValue(stored StoredValue) ([]byte, error) {
	if !stored.IsCompressed() || stored.isPlainBlock() {
		return stored.Data, nil
	}
	buffer := valueBuffers.Get().(*[MaxValueSize]byte)
	defer valueBuffers.Put(buffer)
	value, err := d.AppendDecoded(buffer[:0], stored)
	if compressed := CompressValue(value); compressed != nil {
		return compressed, nil
	}
	return bytes.Clone(value), err
}

// valueBuffers hold a decoded value during one call.
var valueBuffers = sync.Pool{New: func() any { return new([MaxValueSize]byte) }}
