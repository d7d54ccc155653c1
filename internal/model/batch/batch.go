// Package batch defines the unit of append, checksum and shipping. The writer
// encodes a batch once; every node stores and forwards those same bytes.
//
// A batch holds effects, not commands: the writer has already evaluated
// conditions and expanded range deletes, so applying one needs no decision.
//
//	offset  size  field (integers are little-endian)
//	     0    16  checksum: XXH3-128 of all following bytes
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
//	   100     8  the writer's wall time, in Unix nanoseconds (from version 2 on)
//	   108     8  uptime of the cluster, in nanoseconds (from version 2 on)
//	   116     4  size of the cluster state changes, usually 0 (from version 2 on)
//	   120    16  hash, which is independent of the values' encodings (from version 4 on; see hash.go)
//
// The membership record and the changes follow, then entries (see entry.go) up to the end.
package batch

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/wire"
)

const (
	// HeaderSize is the size of the fields that a batch of any version has.
	HeaderSize = 100
	// MaxSize leaves room for ordinary entries before one of the largest size.
	MaxSize = kv.MaxEffectSize + 8<<20
	// MaxClusterStateSize exceeds the encoding of a cluster state whose grants, agents, audit trail and
	// schemas are at their limits, 80 MiB in all, and whose leases are at theirs, 140 MiB.
	MaxClusterStateSize = 256 << 20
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
	timeOffset           = 100
	uptimeOffset         = 108
	stateSizeOffset      = 116
	version2HeaderSize   = 120
	hashOffset           = 120
	version4HeaderSize   = 136
)

var (
	// ErrCorrupt reports bytes that are not a valid batch.
	ErrCorrupt = errors.New("corrupt batch")
	// ErrChainMismatch reports a valid batch that does not continue a given position.
	ErrChainMismatch = errors.New("batch does not continue the journal")
)

// Batch is an immutable, validated batch. It is cheap to copy.
type Batch struct {
	data    []byte
	packed  *packedForm
	decoded *decodedForm
}

func newBatch(data []byte) Batch {
	return Batch{data: data, packed: new(packedForm), decoded: new(decodedForm)}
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

// ReadIndex returns the index that the batch at the start of data declares. ReadSize must have accepted data.
func ReadIndex(data []byte) uint64 { return binary.LittleEndian.Uint64(data[indexOffset:]) }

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
	b := newBatch(data[:size:size])
	if actual := computeChecksum(b.data); actual != Hash(b.data) {
		return Batch{}, fmt.Errorf("%w: checksum is %v, expected %v", ErrCorrupt, actual, Hash(b.data))
	}
	if version := b.GetFormatVersion(); version < FormatVersion1 || version > LatestFormatVersion {
		return Batch{}, fmt.Errorf("batch has format version %d, which is %w", version, wire.ErrUnsupported)
	}
	if err := b.validateBody(); errors.Is(err, wire.ErrUnsupported) {
		return Batch{}, fmt.Errorf("batch %d of format version %d: %w", b.GetIndex(), b.GetFormatVersion(), err)
	} else if err != nil {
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

// validateBody establishes what the accessors rely on: every field is in
// bounds, and the entries that change data have consecutive cursors.
func (b Batch) validateBody() error {
	if b.getMembershipOffset() > len(b.data) || b.getEntriesOffset() > len(b.data) {
		return errors.New("header, membership record or cluster state changes extend past the batch")
	}
	if _, err := ParseMembership(b.data[b.getMembershipOffset():b.getStateOffset()]); err != nil {
		return err
	}
	if _, err := clusterstate.ParseChanges(b.GetEncodedStateChanges()); err != nil {
		return err
	}
	return b.validateEntries()
}

// GetBytes returns the encoding, which the caller must not modify.
func (b Batch) GetBytes() []byte { return b.data }

// Clone returns a batch that shares no memory with b.
func (b Batch) Clone() Batch { return newBatch(bytes.Clone(b.data)) }

// GetSize returns the size of the encoding.
func (b Batch) GetSize() int { return len(b.data) }

// GetFormatVersion returns the version of the batch's own encoding. See also Cluster.FormatVersion.
func (b Batch) GetFormatVersion() uint32 { return b.readUint32(versionOffset) }

// GetTime returns the writer's wall time, which is information only, or the zero time if the batch has none.
func (b Batch) GetTime() time.Time {
	if b.GetFormatVersion() < FormatVersion2 || b.readUint64(timeOffset) == 0 {
		return time.Time{}
	}
	return time.Unix(0, int64(b.readUint64(timeOffset)))
}

// GetUptime returns Cluster.Uptime at the time when the batch was sealed, or 0 if the batch has none.
func (b Batch) GetUptime() time.Duration {
	if b.GetFormatVersion() < FormatVersion2 {
		return 0
	}
	return time.Duration(b.readUint64(uptimeOffset))
}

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
		Hash:   b.getHash(),
	}
}

// GetMembership decodes the batch's membership record. It returns nil if there is none.
func (b Batch) GetMembership() *Membership {
	membership, _ := ParseMembership(b.data[b.getMembershipOffset():b.getStateOffset()]) // Parse has validated it.
	return membership
}

// GetStateChanges decodes the batch's changes of the cluster state.
func (b Batch) GetStateChanges() []clusterstate.Change {
	changes, _ := clusterstate.ParseChanges(b.GetEncodedStateChanges()) // Parse has validated them.
	return changes
}

// GetEncodedStateChanges returns the input of clusterstate.ParseChanges, which refers to the batch.
func (b Batch) GetEncodedStateChanges() []byte {
	return b.data[b.getStateOffset():b.getEntriesOffset()]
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

func (b Batch) getMembershipOffset() int { return getHeaderSize(b.GetFormatVersion()) }

func (b Batch) getStateOffset() int {
	return b.getMembershipOffset() + int(b.readUint32(membershipSizeOffset))
}

func (b Batch) getEntriesOffset() int {
	if b.GetFormatVersion() < FormatVersion2 {
		return b.getStateOffset()
	}
	return b.getStateOffset() + int(b.readUint32(stateSizeOffset))
}

func getHeaderSize(formatVersion uint32) int {
	switch {
	case formatVersion < FormatVersion2:
		return HeaderSize
	case formatVersion < FormatVersion4:
		return version2HeaderSize
	default:
		return version4HeaderSize
	}
}

func (b Batch) readUint32(offset int) uint32 { return binary.LittleEndian.Uint32(b.data[offset:]) }

func (b Batch) readUint64(offset int) uint64 { return binary.LittleEndian.Uint64(b.data[offset:]) }
