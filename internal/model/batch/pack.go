package batch

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/wire"
)

// A packed batch is a batch in transit. It is either the batch itself, or its first HeaderSize bytes,
// with the packed size and with packedVersion, followed by all of it as a compressed message.
const packedVersion = 1<<31 | 1

const (
	// packerCacheLength covers the batches by which the live streams of one node differ.
	packerCacheLength = 32
	// maxCachedSize bounds the memory of that cache (I10).
	maxCachedSize = 2 << 20
)

// Packer compresses each batch once, for any number of streams. The zero value is
// ready to use, and it is safe for concurrent use.
type Packer struct {
	mutex sync.Mutex
	cache [packerCacheLength]struct {
		hash      Hash
		getPacked func() []byte
	}
}

// Pack returns b for Unpack. The caller must not modify the result.
func (p *Packer) Pack(b Batch) []byte { return p.PackLazily(b)() }

// PackLazily is Pack for a caller that must not wait. The first call of the result does the work.
func (p *Packer) PackLazily(b Batch) (getPacked func() []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	cached := &p.cache[b.GetIndex()%packerCacheLength]
	if cached.hash == Hash(b.data) {
		return cached.getPacked
	}
	getPacked = sync.OnceValue(b.pack)
	if b.GetSize() <= maxCachedSize {
		cached.hash, cached.getPacked = Hash(b.data), getPacked
	}
	return getPacked
}

func (b Batch) pack() []byte {
	// Version 1 names no authors, and its receiver may be of release 0.1.0.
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

// Unpack is Parse for the result of Packer.Pack or of GetBytes.
func Unpack(data []byte) (Batch, error) {
	if len(data) < HeaderSize || binary.LittleEndian.Uint32(data[versionOffset:]) != packedVersion {
		return Parse(data)
	}
	data, err := compression.DecompressMessage(data[HeaderSize:], MaxSize)
	if err != nil {
		return Batch{}, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return Parse(data)
}
