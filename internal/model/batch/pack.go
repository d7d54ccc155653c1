package batch

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/wire"
)

// A packed batch is a batch in transit. It is either the batch or its delta batch itself, or its first HeaderSize bytes,
// with the packed size and with packedVersion, followed by all of it as a compressed message.
const packedVersion = 1<<31 | 1

// packedForm is shared by the copies of a Batch, so that one encoding serves all streams.
type packedForm struct {
	hasDeltas bool
	// deltas is the input of Pack on the writer.
	deltas            []replacement
	withDeltas, whole lazyBytes
}

type lazyBytes struct {
	once sync.Once
	data []byte
}

func (l *lazyBytes) getBytes(compute func() []byte) []byte {
	l.once.Do(func() { l.data = compute() })
	return l.data
}

// HasDeltas reports whether the result of Pack needs bases.
func (b Batch) HasDeltas() bool { return b.packed.hasDeltas }

// Pack returns the smallest form of b for Unpack. Only the first call encodes. The caller must not modify the result.
func (b Batch) Pack() []byte {
	if !b.HasDeltas() {
		return b.PackWhole()
	}
	return b.packed.withDeltas.getBytes(func() []byte {
		deltas := b.packed.deltas
		b.packed.deltas = nil
		return Batch{data: b.replaceValues(b.GetFormatVersion()|deltaBatchFlag, deltas, 0)}.compress()
	})
}

// PackWhole is Pack for a receiver that lacks bases.
func (b Batch) PackWhole() []byte { return b.packed.whole.getBytes(b.compress) }

func (b Batch) compress() []byte {
	// Version 1 names no authors, and different clients' values must not be compressed together.
	if b.GetFormatVersion() < FormatVersion2 {
		return b.data
	}
	decoder := wire.NewDecoder(b.data, b.getEntriesOffset())
	spans := []compression.Span{{Size: decoder.GetOffset()}}
	for decoder.HasRemaining() {
		start := decoder.GetOffset()
		author := b.readEntry(&decoder).Author
		spans = compression.AppendSpan(spans, string(author), decoder.GetOffset()-start)
	}
	packed := compression.AppendCompressedMessage(bytes.Clone(b.data[:HeaderSize]), b.data, spans)
	if !compression.IsWorthwhile(len(b.data), len(packed)) {
		return b.data
	}
	binary.LittleEndian.PutUint32(packed[sizeOffset:], uint32(len(packed)))
	binary.LittleEndian.PutUint32(packed[versionOffset:], packedVersion)
	return packed
}

func isCompressed(data []byte) bool {
	return len(data) >= HeaderSize && binary.LittleEndian.Uint32(data[versionOffset:]) == packedVersion
}

func (b Batch) retainPacked(data []byte) {
	form := &b.packed.whole
	if b.HasDeltas() {
		form = &b.packed.withDeltas
	}
	form.getBytes(func() []byte { return data })
}

func decompressPacked(data []byte) ([]byte, error) {
	if !isCompressed(data) {
		return data, nil
	}
	data, err := compression.DecompressMessage(nil, data[HeaderSize:], MaxSize)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return data, nil
}
