package compression

import (
	"bytes"

	"github.com/pierrec/lz4/v4"

	"github.com/dosmark/tidemark/internal/platform/syncutil"
)

const (
	// minValueSize spares values that are smaller than their metadata.
	minValueSize = 64
	// A value is compressed only if that saves 1/minSavingDivisor of it, since every read pays to decode it.
	minSavingDivisor = 8
	// From minLargeValueSize on, a value would touch most cache lines of the table of lz4.Compressor. A node compresses
	// too rarely to keep those in a processor's cache, so a table of 16 KiB is twice as fast. See journal/edits-at-peak.md.
	minLargeValueSize = 4 << 10
	// largeAcceleration saves a fifth of the time for 1% more bytes.
	largeAcceleration = 2
)

// encoder is the memory of one call of CompressValue. Its compressor keeps the index of its last dictionary.
type encoder struct {
	compressor          lz4.Compressor
	largeCompressor     lz4.CompressorCCompat
	compressed, decoded [MaxValueSize]byte
}

// encoders returns the most recently used one, whose table of 128 KiB is the likeliest to be in a CPU cache.
var encoders = syncutil.NewFreeList(func() *encoder {
	return &encoder{largeCompressor: lz4.CompressorCCompat{Acceleration: largeAcceleration}}
})

func (e *encoder) compressBlock(value, block, dictionary []byte) (size int, _ error) {
	if len(value) >= minLargeValueSize && dictionary == nil {
		return e.largeCompressor.CompressBlock(value, block)
	}
	return e.compressor.CompressBlockWithDict(value, block, dictionary)
}

func isCompressibleSize(size int) bool { return minValueSize <= size && size <= MaxValueSize }

// CompressValue returns the Data of value as a compressed StoredValue, or nil if it is better
// stored as it is.
func CompressValue(value []byte) []byte { return Dictionaries(nil).CompressValue(value) }

// CompressValue is the function of that name with the newest dictionary, as release 0.1.0 wrote values.
func (d Dictionaries) CompressValue(value []byte) []byte {
	if !isCompressibleSize(len(value)) {
		return nil
	}
	e := encoders.Get()
	defer encoders.Put(e)
	e.compressed[0] = byte(len(d))
	size, err := e.compressBlock(value, e.compressed[1:len(value)-len(value)/minSavingDivisor], d.getDictionary(len(d)))
	if err != nil || size == 0 { // It does not fit.
		return nil
	}
	// The result becomes the only copy of the value, so a fault of the codec must show now.
	data := e.compressed[:1+size]
	if decoded, err := d.AppendDecoded(e.decoded[:0], StoredValue{Data: data, Size: len(value)}); err != nil || !bytes.Equal(decoded, value) {
		return nil
	}
	return bytes.Clone(data)
}

// AppendStored appends the Data of a StoredValue of value, which is compressed if that pays.
func AppendStored(output, value []byte) []byte {
	if compressed := CompressValue(value); compressed != nil {
		return append(output, compressed...)
	}
	return append(output, value...)
}
