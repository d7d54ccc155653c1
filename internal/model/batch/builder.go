package batch

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/wire"
)

// Builder encodes a chain of batches in one epoch.
type Builder struct {
	clusterID ClusterID
	epoch     uint64
	previous  Position
	// cursor, digest and cluster describe the state after everything appended so far.
	cursor          uint64
	digest          uint64
	cluster         Cluster
	unixNanoseconds int64
	// entries and stateChanges are reused for every batch; Seal copies them.
	entries, stateChanges []byte
	// deltas has the open batch's, with offsets in entries.
	deltas []replacement
	// hashInput is a buffer that Seal reuses.
	hashInput []byte
}

// Change is a mutation to encode, with the metadata that it replaces.
type Change struct {
	// Record is the key's new state. Its Metadata is zero for a delete.
	kv.Record
	// CompressedValue, if not nil, is stored in place of Value.
	CompressedValue []byte
	// Delta, if not zero, is sent in place of the value. It needs FormatVersion4.
	Delta    Delta
	Previous kv.Metadata
}

// NewBuilder returns a builder whose first batch follows previous, in the latest format and without cluster state.
func NewBuilder(clusterID ClusterID, previous Position, epoch uint64) *Builder {
	return Cluster{FormatVersion: LatestFormatVersion}.NewBuilder(clusterID, previous, epoch)
}

// NewBuilder returns a builder that continues a journal whose cluster is c at previous.
func (c Cluster) NewBuilder(clusterID ClusterID, previous Position, epoch uint64) *Builder {
	return &Builder{clusterID: clusterID, epoch: epoch, previous: previous, cursor: previous.Cursor, digest: previous.Digest, cluster: c}
}

// BuildControl returns a batch without entries: an epoch start or an
// admission, or a heartbeat if membership is nil.
//
// The first batch gives a new cluster the latest format version. Any other has
// version 1, since a new writer builds it before it knows the cluster's version.
func BuildControl(clusterID ClusterID, previous Position, epoch uint64, membership *Membership) Batch {
	cluster := Cluster{FormatVersion: FormatVersion1}
	if previous.Index == 0 {
		cluster.FormatVersion = LatestFormatVersion
	}
	return cluster.NewBuilder(clusterID, previous, epoch).Seal(membership)
}

// GetPrevious returns the position that the open batch follows.
func (b *Builder) GetPrevious() Position { return b.previous }

// GetCursor returns the cursor after the entries appended so far.
func (b *Builder) GetCursor() uint64 { return b.cursor }

// GetEntriesSize returns the encoded size of the open batch's entries and cluster state changes.
func (b *Builder) GetEntriesSize() int { return len(b.entries) + len(b.stateChanges) }

// GetCluster returns the cluster after everything appended so far.
func (b *Builder) GetCluster() Cluster { return b.cluster }

// Upgrade raises the format version, from the open batch on.
func (b *Builder) Upgrade(formatVersion uint32) {
	b.cluster.FormatVersion = max(b.cluster.FormatVersion, formatVersion)
}

// GetWallTime returns the wall time of the open batch.
func (b *Builder) GetWallTime() time.Time { return time.Unix(0, b.unixNanoseconds) }

// AdvanceTime adds elapsed to the uptime, and sets the wall time of the batches from the open one on.
func (b *Builder) AdvanceTime(elapsed time.Duration, wallTime time.Time) {
	b.cluster.Uptime += elapsed
	b.unixNanoseconds = wallTime.UnixNano()
}

// ChangeState adds changes to the open batch, which must have FormatVersion2 or later.
func (b *Builder) ChangeState(changes ...clusterstate.Change) {
	if b.cluster.FormatVersion < FormatVersion2 {
		panic(fmt.Sprintf("format version %d has no cluster state", b.cluster.FormatVersion))
	}
	if b.cluster.GetFeatures().HasVersionedRows {
		changes = b.cluster.State.AssignVersion(changes...)
	}
	for _, change := range changes {
		b.stateChanges = clusterstate.AppendChange(b.stateChanges, change)
	}
	next := b.cluster.State.ApplyChanges(changes...)
	b.digest += next.GetDigest() - b.cluster.State.GetDigest()
	b.cluster.State = next
}

// AppendEntry adds an entry to the open batch. With changes, entry.Cursor and
// the Version of each put must be GetCursor() + 1.
func (b *Builder) AppendEntry(entry Entry, changes []Change) {
	if len(changes) > 0 {
		if b.cursor++; entry.Cursor != b.cursor {
			panic(fmt.Sprintf("entry has cursor %d, expected %d", entry.Cursor, b.cursor))
		}
	}
	if b.cluster.FormatVersion < FormatVersion2 {
		entry.Author, entry.Reason = nil, nil
	}
	buffer := appendEntryHeader(b.entries, &entry)
	sizeFieldOffset := len(buffer)
	minSize := 4
	for i := range changes {
		minSize += len(changes[i].Key) + 3
	}
	buffer = binary.LittleEndian.AppendUint32(slices.Grow(buffer, minSize), 0)
	for i := range changes {
		change := &changes[i]
		buffer = appendMutation(buffer, change)
		if change.Exists() && change.Delta.BaseVersion != 0 && b.cluster.FormatVersion >= FormatVersion4 {
			b.deltas = append(b.deltas, replacement{len(buffer) - len(change.getStoredValue()), change.Delta.encodeStored()})
		}
		b.digest += kv.HashRecord(change.Key, change.Metadata) - kv.HashRecord(change.Key, change.Previous)
	}
	binary.LittleEndian.PutUint32(buffer[sizeFieldOffset:], uint32(len(buffer)-sizeFieldOffset-4))
	b.entries = buffer
}

func appendEntryHeader(buffer []byte, entry *Entry) []byte {
	flagsOffset := len(buffer) + 1
	buffer = append(buffer, byte(entry.Outcome), 0)
	buffer = binary.LittleEndian.AppendUint64(buffer, entry.Session)
	buffer = binary.AppendUvarint(buffer, entry.Sequence)
	buffer = binary.AppendUvarint(buffer, entry.Cursor)
	if !entry.RequestID.IsZero() {
		buffer[flagsOffset] |= flagRequestID
		buffer = append(buffer, entry.RequestID[:]...)
		buffer = binary.LittleEndian.AppendUint32(buffer, entry.Fingerprint)
	}
	if entry.IsRetained {
		buffer[flagsOffset] |= flagRetained
	}
	if entry.CompactCursor != 0 {
		buffer[flagsOffset] |= flagCompact
		buffer = binary.AppendUvarint(buffer, entry.CompactCursor)
	}
	if len(entry.Dictionary) > 0 {
		buffer[flagsOffset] |= flagDictionary
		buffer = wire.AppendSized(buffer, entry.Dictionary)
	}
	if len(entry.Author) > 0 {
		buffer[flagsOffset] |= flagAuthor
		buffer = wire.AppendSized(buffer, entry.Author)
	}
	if len(entry.Reason) > 0 {
		buffer[flagsOffset] |= flagReason
		buffer = wire.AppendSized(buffer, entry.Reason)
	}
	if len(entry.Numbers) > 0 {
		buffer[flagsOffset] |= flagNumbers
		buffer = wire.AppendSized(buffer, []byte(entry.Numbers))
	}
	return buffer
}

func appendMutation(buffer []byte, change *Change) []byte {
	buffer = wire.AppendSized(buffer, change.Key)
	buffer = binary.AppendUvarint(buffer, change.CreateVersion)
	if !change.Exists() {
		return buffer
	}
	buffer = AppendPutCount(buffer, change.PutCount, change.Lease)
	buffer = binary.LittleEndian.AppendUint64(buffer, change.ValueHash)
	buffer = binary.AppendUvarint(buffer, uint64(len(change.Value)))
	return wire.AppendSized(buffer, change.getStoredValue())
}

func (c *Change) getStoredValue() []byte {
	if c.CompressedValue != nil {
		return c.CompressedValue
	}
	return c.Value
}

// Seal returns the open batch, with membership if that is not nil, and opens the next one.
func (b *Builder) Seal(membership *Membership) Batch {
	encodedMembership := membership.Encode()
	var header [version4HeaderSize]byte
	binary.LittleEndian.PutUint64(header[timeOffset:], uint64(b.unixNanoseconds))
	binary.LittleEndian.PutUint64(header[uptimeOffset:], uint64(b.cluster.Uptime))
	binary.LittleEndian.PutUint32(header[stateSizeOffset:], uint32(len(b.stateChanges)))
	data := slices.Concat(header[:getHeaderSize(b.cluster.FormatVersion)], encodedMembership, b.stateChanges, b.entries)
	if len(data) > MaxSize {
		panic(fmt.Sprintf("batch has %d bytes; the limit is %d", len(data), MaxSize))
	}
	binary.LittleEndian.PutUint32(data[sizeOffset:], uint32(len(data)))
	binary.LittleEndian.PutUint32(data[versionOffset:], b.cluster.FormatVersion)
	copy(data[clusterIDOffset:], b.clusterID[:])
	copy(data[previousHashOffset:], b.previous.Hash[:])
	binary.LittleEndian.PutUint64(data[epochOffset:], b.epoch)
	binary.LittleEndian.PutUint64(data[indexOffset:], b.previous.Index+1)
	binary.LittleEndian.PutUint64(data[previousCursorOffset:], b.previous.Cursor)
	binary.LittleEndian.PutUint64(data[cursorOffset:], b.cursor)
	binary.LittleEndian.PutUint64(data[digestOffset:], b.digest)
	binary.LittleEndian.PutUint32(data[membershipSizeOffset:], uint32(len(encodedMembership)))
	sealed := newBatch(data)
	if b.cluster.FormatVersion >= FormatVersion4 {
		b.hashInput = sealed.appendHashInput(b.hashInput[:0])
		hash := xxh3.Hash128(b.hashInput).Bytes()
		copy(data[hashOffset:], hash[:])
	}
	checksum := computeChecksum(data)
	copy(data, checksum[:])

	for i := range b.deltas {
		b.deltas[i].valueOffset += len(data) - len(b.entries)
	}
	sealed.packed.hasDeltas, sealed.packed.deltas, b.deltas = len(b.deltas) > 0, b.deltas, nil

	b.cluster.recordChangeTime(sealed)
	b.previous, b.entries, b.stateChanges = sealed.GetPosition(), b.entries[:0], b.stateChanges[:0]
	return sealed
}
