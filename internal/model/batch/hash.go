package batch

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"
)

// computeChecksum covers the bytes of a batch as one node stores or ships them. Before FormatVersion4 it is also the batch's hash.
func computeChecksum(data []byte) Hash { return xxh3.Hash128(data[sizeOffset:]).Bytes() }

// getHash returns the batch's identity in the hash chain.
func (b Batch) getHash() Hash {
	if b.GetFormatVersion() < FormatVersion4 {
		return Hash(b.data)
	}
	return Hash(b.data[hashOffset:])
}

// appendHashInput appends what the hash of FormatVersion4 covers. It omits the fields that depend on the values'
// encodings: the checksum, the sizes of the batch and of each entry's mutations, and each stored value with its size.
// It includes the hash and the size of each plain value.
func (b Batch) appendHashInput(input []byte) []byte {
	input = append(input, b.data[versionOffset:hashOffset]...)
	offset := version4HeaderSize
	for entry := range b.GetEntries() {
		// The number of mutations replaces their size, and so delimits the entry.
		input = append(input, b.data[offset:entry.mutations.GetOffset()]...)
		offset = entry.mutations.GetOffset()
		countOffset, mutationCount := len(input)-4, uint32(0)
		for mutation := range entry.GetMutations() {
			mutationCount++
			if mutation.Exists() {
				storedSize := len(mutation.Value.Data)
				input = append(input, b.data[offset:mutation.ValueOffset-protowire.SizeVarint(uint64(storedSize))]...)
				offset = mutation.ValueOffset + storedSize
			}
		}
		binary.LittleEndian.PutUint32(input[countOffset:], mutationCount)
	}
	return append(input, b.data[offset:]...)
}
