package segment

import (
	"encoding/binary"
	"fmt"

	"github.com/dosmark/tidemark/internal/model/wire"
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

// ValueGroup is consecutive values of a values segment. It is encoded without the store's lock.
type ValueGroup struct {
	body, footer []byte
	count        int64
}

// NewValueGroup returns an empty group with room for count values, of valuesSize bytes and with keys of keysSize bytes in all.
func NewValueGroup(count, keysSize, valuesSize int) *ValueGroup {
	return &ValueGroup{body: make([]byte, 0, valuesSize), footer: make([]byte, 0, keysSize+count*ValueEntryOverhead)}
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
