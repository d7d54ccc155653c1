package segment

import (
	"encoding/binary"
	"fmt"

	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
)

// The body of a values file is the values, back to back. Its footer has one
// entry for each, in the same order:
//
//	8  version
//	4  value size
//	4  key size, then the key

// ValueEntryOverhead is the size of a footer entry without its key.
const ValueEntryOverhead = 16

// ValueEntry names one value in a values file.
type ValueEntry struct {
	Key          []byte
	Version      uint64
	Offset, Size uint32
}

// GroupBufferSize is the largest size of a ValueGroup whose memory is reused.
const GroupBufferSize = 256 << 10

// groupBuffers keeps a copy or a compaction from making garbage as fast as it moves values.
var groupBuffers = syncutil.NewFreeList(func() *[GroupBufferSize]byte { return new([GroupBufferSize]byte) })

// ValueGroup is consecutive values of a values segment. It is encoded without the store's lock.
type ValueGroup struct {
	// IsFromWarmSegment keeps values in the page cache: those that move from there, and bases that come from a peer.
	IsFromWarmSegment bool

	body, footer []byte
	count        int64
	// buffer, if not nil, holds body and footer, and is from groupBuffers.
	buffer *[GroupBufferSize]byte
}

// NewValueGroup returns an empty group with room for bodySize bytes of values, and footerSize bytes of their entries.
func NewValueGroup(bodySize, footerSize int) *ValueGroup {
	size := bodySize + footerSize
	if size < GroupBufferSize/4 || size > GroupBufferSize {
		return &ValueGroup{body: make([]byte, 0, bodySize), footer: make([]byte, 0, footerSize)}
	}
	buffer := groupBuffers.Get()
	return &ValueGroup{body: buffer[:0:bodySize], footer: buffer[bodySize:bodySize:size], buffer: buffer}
}

// AddValue copies value to the end of the group.
func (g *ValueGroup) AddValue(key []byte, version uint64, value []byte) {
	g.footer = binary.LittleEndian.AppendUint64(g.footer, version)
	g.footer = binary.LittleEndian.AppendUint32(g.footer, uint32(len(value)))
	g.footer = binary.LittleEndian.AppendUint32(g.footer, uint32(len(key)))
	g.body, g.footer, g.count = append(g.body, value...), append(g.footer, key...), g.count+1
}

// ReadValueEntries returns the entries of a values file, without reading its body.
func (d *Directory) ReadValueEntries(name Name) ([]ValueEntry, error) {
	layout, err := d.readTrailer(name)
	if err != nil {
		return nil, err
	}
	var entries []ValueEntry
	var offset int64
	decoder := wire.NewDecoder(layout.footer, 0)
	for decoder.HasRemaining() {
		entry := ValueEntry{Version: decoder.ReadUint64(), Offset: uint32(offset), Size: decoder.ReadUint32()}
		entry.Key = decoder.ReadBytes(uint64(decoder.ReadUint32()))
		entries = append(entries, entry)
		offset += int64(entry.Size)
	}
	if decoder.GetError() != nil || offset != layout.bodySize {
		return nil, fmt.Errorf("%w: footer of %v does not describe its body of %d bytes", ErrCorrupt, name, layout.bodySize)
	}
	return entries, nil
}
