package chunk

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/store/index"
	"github.com/dosmark/tidemark/internal/store/requests"
)

// Snapshot is the decoded state at a cut.
type Snapshot struct {
	Header
	Index            *index.Index
	Requests         *requests.Table
	RetainedRequests *requests.Retained
}

// Decoder builds a Snapshot from untrusted chunks. Its first error is permanent.
type Decoder struct {
	snapshot        Snapshot
	keys            *index.Loader
	hasSegment      func(id uint32) bool
	chunkNumber     uint32
	lastTag         uint8
	key             []byte
	digest          uint64
	pendingRequests []requests.Entry
	err             error
}

// NewDecoder returns a decoder that keeps the newest requestCapacity requests.
// It marks a value missing unless hasSegment accepts the segment that holds it.
func NewDecoder(requestCapacity int, hasSegment func(id uint32) bool) *Decoder {
	snapshot := Snapshot{Requests: requests.NewTable(requestCapacity), RetainedRequests: requests.NewRetained()}
	return &Decoder{snapshot: snapshot, keys: index.NewLoader(), hasSegment: hasSegment}
}

// AddChunk decodes the next chunk. It does not retain chunk.
func (d *Decoder) AddChunk(chunk []byte) error {
	if d.err == nil {
		if d.err = d.decodeChunk(chunk); d.err != nil && !errors.Is(d.err, wire.ErrUnsupported) {
			d.err = fmt.Errorf("%w: chunk %d: %w", ErrCorrupt, d.chunkNumber, d.err)
		}
		d.chunkNumber++
	}
	return d.err
}

// GetSnapshot returns the result, if all chunks were added and the keys add up
// to the digest in the header (I8).
func (d *Decoder) GetSnapshot() (Snapshot, error) {
	switch expected := d.snapshot.Position.Digest; {
	case d.err != nil:
		return Snapshot{}, d.err
	case d.lastTag != tagEnd:
		return Snapshot{}, fmt.Errorf("%w: it is incomplete after %d chunks", ErrCorrupt, d.chunkNumber)
	case d.digest != expected:
		return Snapshot{}, fmt.Errorf("%w: its keys have digest %016x, expected %016x", ErrCorrupt, d.digest, expected)
	}
	d.snapshot.Index = d.keys.GetIndex()
	return d.snapshot, nil
}

func (d *Decoder) decodeChunk(chunk []byte) error {
	input := wire.NewDecoder(chunk, 0)
	checksum, size, number := input.ReadUint64(), input.ReadUint32(), input.ReadUint32()
	if input.GetError() != nil || int(size) != len(chunk) || checksum != xxh3.Hash(chunk[sizeOffset:]) {
		return errors.New("checksum mismatch")
	}
	if number != d.chunkNumber {
		return fmt.Errorf("received chunk %d instead", number)
	}
	for input.HasRemaining() {
		if err := d.decodeItem(&input); err != nil {
			return err
		}
	}
	return input.GetError()
}

func (d *Decoder) decodeItem(input *wire.Decoder) error {
	previousTag := d.lastTag
	d.lastTag = input.ReadUint8()
	if (d.lastTag == tagHeader) != (previousTag == 0) || d.lastTag < previousTag || previousTag == tagEnd {
		return fmt.Errorf("item with tag %d follows tag %d", d.lastTag, previousTag)
	}
	switch d.lastTag {
	case tagHeader:
		return d.decodeHeader(input)
	case tagKey:
		return d.decodeKey(input)
	case tagRequest:
		d.decodeRequest(input)
	case tagEnd:
		d.addPendingRequests()
		d.snapshot.Requests.MarkEvicted(input.ReadUvarint())
		if d.snapshot.Cluster.FormatVersion >= batch.FormatVersion2 {
			d.snapshot.RetainedRequests.IncompleteUntil = time.Duration(input.ReadUvarint())
		}
	default:
		return fmt.Errorf("item has unknown tag %d", d.lastTag)
	}
	return nil
}

func (d *Decoder) decodeHeader(input *wire.Decoder) (err error) {
	version := input.ReadUint32()
	if version < batch.FormatVersion1 || version > batch.LatestFormatVersion {
		return fmt.Errorf("snapshot has format version %d, which is %w", version, wire.ErrUnsupported)
	}
	header := &d.snapshot.Header
	header.Cluster.FormatVersion = version
	copy(header.ClusterID[:], input.ReadBytes(uint64(len(header.ClusterID))))
	header.Position = batch.ReadPosition(input)
	header.CompactCursor = input.ReadUvarint()
	header.Membership, err = batch.ParseMembership(input.ReadSized())
	for range min(input.ReadUvarint(), compression.MaxDictionaryCount) {
		header.Dictionaries = header.Dictionaries.AddDictionary(input.ReadSized())
	}
	if err != nil || version < batch.FormatVersion2 {
		return err
	}
	header.Cluster.Uptime = time.Duration(input.ReadUvarint())
	rows, err := clusterstate.ParseChanges(input.ReadSized())
	header.Cluster.State = header.Cluster.State.ApplyChanges(rows...)
	if header.Cluster.GetFeatures().HasChangeTimeBound {
		header.Cluster.MaxChangeTime = int64(input.ReadUvarint())
	}
	d.digest = header.Cluster.State.GetDigest()
	return err
}

func (d *Decoder) decodeKey(input *wire.Decoder) error {
	shared, suffix := input.ReadUvarint(), input.ReadSized()
	if shared > uint64(len(d.key)) || bytes.Compare(suffix, d.key[shared:]) <= 0 {
		return fmt.Errorf("the key after %q is not greater", d.key)
	}
	d.key = append(d.key[:shared], suffix...)

	var revision index.Revision
	revision.Version = input.ReadUvarint()
	revision.CreateVersion = revision.Version - input.ReadUvarint()
	var leaseID int64
	revision.PutCount, leaseID = batch.ReadPutCount(input)
	revision.ValueHash = input.ReadUint64()
	size, savedSize := int(min(input.ReadUvarint(), math.MaxInt32)), int(min(input.ReadUvarint(), math.MaxInt32))
	revision.SetSizes(size, size-savedSize)
	if err := cmp.Or(compression.ValidateSizes(size, size-savedSize), ValidateKey(d.key, &revision, d.snapshot.Position.Cursor)); err != nil {
		return err
	}
	if segment := uint32(input.ReadUvarint()); segment != 0 {
		if offset := uint32(input.ReadUvarint()); d.hasSegment(segment) {
			revision.Location = index.Location{Segment: segment, Offset: offset}
		}
	}
	d.digest += kv.HashRecord(d.key, revision.GetMetadata(leaseID))
	d.keys.AppendKey(d.key, revision, leaseID)
	return nil
}

// ValidateKey returns an error unless key and revision can be part of the state at cursor.
func ValidateKey(key []byte, revision *index.Revision, cursor uint64) error {
	isOrdered := 0 < revision.CreateVersion && revision.CreateVersion <= revision.Version && revision.Version <= cursor
	if !isOrdered || !revision.IsLive() || revision.ValueSize > kv.MaxValueSize {
		return fmt.Errorf("key %q has metadata %+v and value size %d at cursor %d", key, revision.GetMetadata(0), revision.ValueSize, cursor)
	}
	return kv.ValidateKey(key)
}

func (d *Decoder) decodeRequest(input *wire.Decoder) {
	var entry requests.Entry
	copy(entry.ID[:], input.ReadBytes(uint64(len(entry.ID))))
	entry.Cursor = input.ReadUvarint()
	entry.Fingerprint = input.ReadUint32()
	entry.Outcome = batch.Outcome(input.ReadUint8())
	if d.snapshot.Cluster.FormatVersion >= batch.FormatVersion2 {
		numbers := input.ReadSized()
		if expiry := time.Duration(input.ReadUvarint()); expiry != 0 {
			d.snapshot.RetainedRequests.Add(entry, requests.Retention{Expiry: expiry, AuthorHash: input.ReadUint32()})
			d.snapshot.RetainedRequests.SetNumbers(entry.ID, numbers)
			return
		}
		d.snapshot.Requests.SetNumbers(entry.ID, numbers)
	}
	if d.pendingRequests = append(d.pendingRequests, entry); len(d.pendingRequests) == index.GroupLength {
		d.addPendingRequests()
	}
}

func (d *Decoder) addPendingRequests() {
	d.snapshot.Requests.AddGroup(d.pendingRequests)
	d.pendingRequests = d.pendingRequests[:0]
}
