package batch

import (
	"crypto/sha256"
	"sync"

	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
)

const (
	// secureHashDomain keeps the input of a batch's hash distinct from that of any other hash that voters vouch for.
	secureHashDomain = "tidemark batch\x00"
	// hashGroupSize is the size of the values in one task of parallel hashing, which takes about 50 µs.
	hashGroupSize = 64 << 10
	// hashBufferSize is the size from which buffered input is passed to SHA-256.
	hashBufferSize = 4 << 10
)

// secureHashes is shared by the copies of a Batch.
type secureHashes struct {
	once  sync.Once
	batch [sha256.Size]byte
	// values has an element for each mutation. An Unpacker sets those of the deltas before it returns the batch.
	values []kv.SecureHash
}

// GetSecureHash returns a SHA-256 hash of everything in b that a node interprets. It is the same on every node,
// whatever the encodings of the values. Only the first call on any copy of b computes it. It is safe for concurrent use.
func (b Batch) GetSecureHash() [sha256.Size]byte {
	hashes := &b.decoded.hashes
	hashes.once.Do(func() {
		hasher := sha256.New()
		hasher.Write([]byte(secureHashDomain))
		if b.GetFormatVersion() < FormatVersion4 {
			hasher.Write(b.data[versionOffset:]) // All nodes have the same bytes, and a value may need a dictionary.
		} else {
			hashes.values = b.completeValueHashes(hashes.values)
			b.visitSecureHashInput(hashes.values, func(input []byte) { hasher.Write(input) })
		}
		hasher.Sum(hashes.batch[:0])
	})
	return hashes.batch
}

// HasValueHashes reports whether a store records the hashes of b's values.
func (b Batch) HasValueHashes() bool { return b.GetFormatVersion() >= FormatVersion5 }

// GetValueHashes returns the hash of the value of each element of GetChangeSet, or nil without HasValueHashes. That of
// a delete or an undecodable value is zero. It computes GetSecureHash too. The caller must not modify the result.
func (b Batch) GetValueHashes() []kv.SecureHash {
	if !b.HasValueHashes() {
		return nil
	}
	b.GetSecureHash()
	return b.decoded.hashes.values
}

// completeValueHashes computes the elements of hashes that are zero. hashes is nil if none is known.
func (b Batch) completeValueHashes(hashes []kv.SecureHash) []kv.SecureHash {
	changes := b.GetChangeSet().Changes
	if hashes == nil {
		hashes = make([]kv.SecureHash, len(changes))
	}
	groupStarts, groupSize := []int{0}, 0
	for i := range changes {
		if hashes[i].IsZero() {
			groupSize += changes[i].Value.Size + sha256.BlockSize
		}
		if groupSize >= hashGroupSize || i == len(changes)-1 {
			groupStarts, groupSize = append(groupStarts, i+1), 0
		}
	}
	_ = syncutil.RunInParallel(len(groupStarts)-1, func(groupIndex int) error {
		for i := groupStarts[groupIndex]; i < groupStarts[groupIndex+1]; i++ {
			if hashes[i].IsZero() {
				hashes[i] = compression.Dictionaries(nil).ComputeSecureHash(changes[i].Value)
			}
		}
		return nil
	})
	return hashes
}

// visitSecureHashInput passes the input of GetSecureHash to visit, in parts. It encodes the decoded fields of each
// mutation again. The input of appendHashInput would be ambiguous, because Parse accepts integers with padding.
func (b Batch) visitSecureHashInput(valueHashes []kv.SecureHash, visit func([]byte)) {
	const mutationTag, entryEndTag = 1, 0
	visit(b.data[versionOffset:b.getEntriesOffset()])
	input := make([]byte, 0, min(2*len(b.data), 2*hashBufferSize))
	for decoder := wire.NewDecoder(b.data, b.getEntriesOffset()); decoder.HasRemaining(); {
		start := decoder.GetOffset()
		entry := b.readEntry(&decoder)
		input = wire.AppendSized(input, b.data[start:entry.mutations.GetOffset()-4]) // The size of the mutations follows.
		for mutation := range entry.GetMutations() {
			input = kv.AppendSecureHashInput(append(input, mutationTag), mutation.Key, mutation.Metadata, mutation.Value.Size, valueHashes[0])
			if valueHashes = valueHashes[1:]; len(input) >= hashBufferSize {
				visit(input)
				input = input[:0]
			}
		}
		input = append(input, entryEndTag)
	}
	visit(input)
}

// attachDeltaHashes gives b, which is not shared yet, the hash of the value of each of its mutations at mutationIndexes.
func (b Batch) attachDeltaHashes(mutationIndexes []int, hashes []kv.SecureHash) {
	values := make([]kv.SecureHash, b.countMutations())
	for i, mutationIndex := range mutationIndexes {
		values[mutationIndex] = hashes[i]
	}
	b.decoded.hashes.values = values
}
