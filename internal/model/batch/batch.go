// Package batch defines the unit of append, checksum and shipping. The writer
// encodes a batch once; every node stores and forwards those same bytes.
//
// A batch holds effects, not commands: the writer has already evaluated
// conditions and expanded range deletes, so applying one needs no decision.
//
//	offset  size  field (integers are little-endian)
//	     0    16  hash: XXH3-128 of all following bytes
//	    16     4  size of the whole batch
//	    20     4  format version
//	    24    16  cluster ID
//	    40    16  hash of the previous batch
//	    56     8  epoch
//	    64     8  index
//	    72     8  cursor before the batch
//	    80     8  cursor after the batch
//	    88     8  state digest after the batch
//	    96     4  size of the membership record, usually 0
//	   100        membership record, then entries (see entry.go) up to the end
package batch

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/kv"
)

const (
	// FormatVersion versions the batch encoding, on disk and on the wire.
	FormatVersion = 1
	// HeaderSize is the size of an empty batch.
	HeaderSize = 100
	// MaxSize leaves room for ordinary entries before one of the largest size.
	MaxSize = kv.MaxEffectSize + 8<<20
)

const (
	sizeOffset           = 16
	versionOffset        = 20
	clusterIDOffset      = 24
	previousHashOffset   = 40
	epochOffset          = 56
	indexOffset          = 64
	previousCursorOffset = 72
	cursorOffset         = 80
	digestOffset         = 88
	membershipSizeOffset = 96
)

var (
	// ErrCorrupt reports bytes that are not a valid batch.
	ErrCorrupt = errors.New("corrupt batch")
	// ErrChainMismatch reports a valid batch that does not continue a given position.
	ErrChainMismatch = errors.New("batch does not continue the journal")
)

// Batch is an immutable, validated batch. It is cheap to copy.
type Batch struct {
	data []byte
}

// ReadSize returns the size that the batch at the start of data declares. It
// needs HeaderSize bytes, and lets a caller split consecutive batches.
func ReadSize(data []byte) (int, error) {
	if len(data) < HeaderSize {
		return 0, fmt.Errorf("%w: %d bytes are less than a header", ErrCorrupt, len(data))
	}
	size := binary.LittleEndian.Uint32(data[sizeOffset:])
	if size < HeaderSize || size > MaxSize {
		return 0, fmt.Errorf("%w: size %d is outside [%d, %d]", ErrCorrupt, size, HeaderSize, MaxSize)
	}
	return int(size), nil
}

// Parse validates the batch at the start of data, and ignores any bytes after
// it. The result refers to data, which must not change afterwards.
func Parse(data []byte) (Batch, error) {
	size, err := ReadSize(data)
	if err != nil {
		return Batch{}, err
	}
	if size > len(data) {
		return Batch{}, fmt.Errorf("%w: size is %d, but only %d bytes are present", ErrCorrupt, size, len(data))
	}
	b := Batch{data: data[:size:size]}
	if actual := computeHash(b.data); actual != Hash(b.data) {
		return Batch{}, fmt.Errorf("%w: hash is %v, expected %v", ErrCorrupt, actual, Hash(b.data))
	}
	if version := b.readUint32(versionOffset); version != FormatVersion {
		return Batch{}, fmt.Errorf("batch has format version %d; this release reads version %d", version, FormatVersion)
	}
	if err := b.validateBody(); err != nil {
		return Batch{}, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return b, nil
}

// ParseAll splits data into batches. With an error, it returns those before the first invalid one.
func ParseAll(data []byte) (batches []Batch, err error) {
	for len(data) > 0 {
		b, err := Parse(data)
		if err != nil {
			return batches, err
		}
		batches, data = append(batches, b), data[b.GetSize():]
	}
	return batches, nil
}

func computeHash(data []byte) Hash { return xxh3.Hash128(data[sizeOffset:]).Bytes() }

// validateBody establishes what the accessors rely on: every field is in
// bounds, and the entries that change data have consecutive cursors.
func (b Batch) validateBody() error {
	if uint64(b.readUint32(membershipSizeOffset)) > uint64(len(b.data)-HeaderSize) {
		return errors.New("membership record extends past the batch")
	}
	if _, err := ParseMembership(b.data[HeaderSize:b.getEntriesOffset()]); err != nil {
		return err
	}
	return b.validateEntries()
}

// GetBytes returns the encoding, which the caller must not modify.
func (b Batch) GetBytes() []byte { return b.data }

// GetSize returns the size of the encoding.
func (b Batch) GetSize() int { return len(b.data) }

// GetClusterID returns the ID of the history that the batch belongs to.
func (b Batch) GetClusterID() ClusterID { return ClusterID(b.data[clusterIDOffset:]) }

// GetEpoch returns the epoch of the writer that built the batch.
func (b Batch) GetEpoch() uint64 { return b.readUint64(epochOffset) }

// GetIndex returns the batch's index in the journal.
func (b Batch) GetIndex() uint64 { return b.readUint64(indexOffset) }

// GetPreviousHash returns the hash of the batch before this one.
func (b Batch) GetPreviousHash() Hash { return Hash(b.data[previousHashOffset:]) }

// GetPreviousCursor returns the cursor before the batch.
func (b Batch) GetPreviousCursor() uint64 { return b.readUint64(previousCursorOffset) }

// GetPosition returns the position after the batch.
func (b Batch) GetPosition() Position {
	return Position{
		Epoch:  b.GetEpoch(),
		Index:  b.GetIndex(),
		Cursor: b.readUint64(cursorOffset),
		Digest: b.readUint64(digestOffset),
		Hash:   Hash(b.data),
	}
}

// GetMembership decodes the batch's membership record. It returns nil if there is none.
func (b Batch) GetMembership() *Membership {
	membership, _ := ParseMembership(b.data[HeaderSize:b.getEntriesOffset()]) // Parse has validated it.
	return membership
}

// CheckFollows returns ErrChainMismatch unless b is the batch right after previous.
func (b Batch) CheckFollows(previous Position) error {
	if b.GetIndex() != previous.Index+1 || b.GetEpoch() < previous.Epoch ||
		b.GetPreviousHash() != previous.Hash || b.GetPreviousCursor() != previous.Cursor {
		return fmt.Errorf("%w: batch %v with previous hash %v does not follow %v",
			ErrChainMismatch, b.GetPosition(), b.GetPreviousHash(), previous)
	}
	return nil
}

func (b Batch) getEntriesOffset() int { return HeaderSize + int(b.readUint32(membershipSizeOffset)) }

func (b Batch) readUint32(offset int) uint32 { return binary.LittleEndian.Uint32(b.data[offset:]) }

func (b Batch) readUint64(offset int) uint64 { return binary.LittleEndian.Uint64(b.data[offset:]) }
