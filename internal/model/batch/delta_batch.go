package batch

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dosmark/tidemark/internal/model/wire"
)

// A delta batch exists only in transit. It is a batch with deltaBatchFlag in its version, which Parse
// refuses, so no file can hold one. Some of its stored values are deltaTag, the base's version as a
// variable-length integer, and a delta. Its hash is that of the batch that it stands for.
const (
	deltaBatchFlag = 1 << 30
	// deltaTag exceeds compression.MaxDictionaryCount, so no compressed value starts with it.
	deltaTag = 0xff
)

// replacement is another stored form for the value at Mutation.ValueOffset.
type replacement struct {
	valueOffset int
	data        []byte
}

func (d Delta) encodeStored() []byte {
	stored := append(make([]byte, 0, maxDeltaOverhead+len(d.Data)), deltaTag)
	return append(binary.AppendUvarint(stored, d.BaseVersion), d.Data...)
}

// decodeStoredDelta returns the BaseVersion 0, which no value has, if stored is truncated.
func decodeStoredDelta(stored []byte) Delta {
	decoder := wire.NewDecoder(stored, 1)
	baseVersion := decoder.ReadUvarint()
	return Delta{BaseVersion: baseVersion, Data: stored[decoder.GetOffset():]}
}

// VisitDeltas calls visit for each delta in packed, the result of Pack for a batch that has deltas.
func VisitDeltas(packed []byte, visit func(*Mutation, Delta)) error {
	data, err := decompressPacked(packed)
	if err != nil {
		return err
	}
	mutations, _, err := Batch{data: data}.listDeltaMutations()
	for i := range mutations {
		visit(&mutations[i], decodeStoredDelta(mutations[i].Value.Data))
	}
	return err
}

// replaceValues returns the encoding of b with version and with replacements, which are in the order of their offsets.
func (b Batch) replaceValues(version uint32, replacements []replacement, capacity int) []byte {
	output, copiedEnd := make([]byte, 0, capacity), 0
	for entry := range b.GetEntries() {
		start := entry.mutations.GetOffset()
		output, copiedEnd = append(output, b.data[copiedEnd:start]...), start
		outputStart, growth := len(output), 0
		for mutation := range entry.GetMutations() {
			if len(replacements) == 0 || replacements[0].valueOffset != mutation.ValueOffset {
				continue
			}
			storedSize := len(mutation.Value.Data)
			output = append(output, b.data[copiedEnd:mutation.ValueOffset-protowire.SizeVarint(uint64(storedSize))]...)
			output, copiedEnd = wire.AppendSized(output, replacements[0].data), mutation.ValueOffset+storedSize
			replacements, growth = replacements[1:], (len(output)-outputStart)-(copiedEnd-start)
		}
		binary.LittleEndian.PutUint32(output[outputStart-4:], b.readUint32(start-4)+uint32(growth))
	}
	output = append(output, b.data[copiedEnd:]...)
	binary.LittleEndian.PutUint32(output[sizeOffset:], uint32(len(output)))
	binary.LittleEndian.PutUint32(output[versionOffset:], version)
	checksum := computeChecksum(output)
	copy(output, checksum[:])
	return output
}

func isDeltaBatch(data []byte) bool {
	if len(data) < version4HeaderSize {
		return false
	}
	version := binary.LittleEndian.Uint32(data[versionOffset:]) ^ deltaBatchFlag
	return FormatVersion4 <= version && version <= LatestFormatVersion
}

// listDeltaMutations also returns the index of each among all mutations, and establishes what replaceValues relies on.
func (b Batch) listDeltaMutations() (mutations []Mutation, mutationIndexes []int, _ error) {
	if actual := computeChecksum(b.data); actual != Hash(b.data) {
		return nil, nil, fmt.Errorf("checksum is %v, expected %v", actual, Hash(b.data))
	}
	if b.getEntriesOffset() > len(b.data) {
		return nil, nil, wire.ErrMalformed
	}
	entries, mutationIndex := wire.NewDecoder(b.data, b.getEntriesOffset()), 0
	for entries.HasRemaining() {
		entry := b.readEntry(&entries)
		for ; entry.mutations.HasRemaining(); mutationIndex++ {
			mutation := readMutation(&entry.mutations, entry.Cursor)
			if stored := mutation.Value; stored.IsCompressed() && len(stored.Data) > 0 && stored.Data[0] == deltaTag {
				// replaceValues would keep a part of a padded size, and so make a batch of other values than those that were hashed.
				if b.data[mutation.ValueOffset-1] == 0 {
					return nil, nil, fmt.Errorf("the size of the delta of mutation %d is padded", mutationIndex)
				}
				mutations, mutationIndexes = append(mutations, mutation), append(mutationIndexes, mutationIndex)
			}
		}
		if err := entry.mutations.GetError(); err != nil {
			return nil, nil, err
		}
	}
	return mutations, mutationIndexes, entries.GetError()
}
