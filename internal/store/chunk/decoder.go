package chunk

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/store/index"
	"github.com/dosmark/tidemark/internal/store/requests"
)

// Snapshot is the decoded state at a cut.
type Snapshot struct {
	Header
	// HeaderHash is the SHA-256 hash of the header as it was received. Equal rows can build cluster states that differ in their versions.
	HeaderHash       [sha256.Size]byte
	Index            *index.Index
	Requests         *requests.Table
	RetainedRequests *requests.Retained
}

// Decoder builds a Snapshot from untrusted chunks. Its first error is permanent.
type Decoder struct {
	// DiscardsRequests leaves the request tables empty.
	DiscardsRequests bool

	snapshot        Snapshot
	loader          *index.Loader
	workerCount     int
	hasSegment      func(id uint32) bool
	hasSecureHashes bool
	chunkNumber     uint32
	lastTag         uint8
	lastKey         []byte
	digest          uint64
	pendingRequests []requests.Entry
	err             error
}

// openedChunk is the part of a chunk's decoding that needs no chunk but the header's.
type openedChunk struct {
	number uint32
	keys   decodedKeys
	// remaining is the items after keys.
	remaining wire.Decoder
	err       error
}

// NewDecoder returns a decoder that keeps the newest requestCapacity requests, and runs up to workerCount
// goroutines during a call. It marks a value missing unless hasSegment accepts the segment that holds it.
func NewDecoder(requestCapacity, workerCount int, hasSegment func(id uint32) bool) *Decoder {
	snapshot := Snapshot{Requests: requests.NewTable(requestCapacity), RetainedRequests: requests.NewRetained()}
	return &Decoder{snapshot: snapshot, loader: index.NewLoader(workerCount), workerCount: workerCount, hasSegment: hasSegment}
}

// AddChunk decodes the next chunk. It does not retain chunk.
func (d *Decoder) AddChunk(chunk []byte) error { return d.AddChunks([][]byte{chunk}) }

// AddChunks is AddChunk for each of chunks. Those that start with a whole key are decoded in parallel.
func (d *Decoder) AddChunks(chunks [][]byte) error {
	for len(chunks) > 0 && d.err == nil {
		if d.lastTag == tagEnd {
			d.err = fmt.Errorf("%w: chunk %d follows the end", ErrCorrupt, d.chunkNumber)
			break
		}
		opened := make([]openedChunk, len(chunks))
		if d.lastTag == 0 {
			opened = opened[:1] // The keys are validated against the header.
		}
		syncutil.RunTasks(d.workerCount, len(opened), func(workerIndex, i int) {
			opened[i] = d.openChunk(chunks[i], d.loader.GetBuilder(workerIndex))
		})
		for i := 0; i < len(opened) && d.err == nil; i++ {
			d.err = d.finishChunk(&opened[i])
			if d.err != nil && !errors.Is(d.err, wire.ErrUnsupported) {
				d.err = fmt.Errorf("%w: chunk %d: %w", ErrCorrupt, d.chunkNumber, d.err)
			}
			d.chunkNumber++
		}
		chunks = chunks[len(opened):]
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
	if d.snapshot.Index == nil {
		d.snapshot.Index = d.loader.BuildIndex()
	}
	return d.snapshot, nil
}

// GetHeader returns the header, if it has been decoded and no chunk has failed.
func (d *Decoder) GetHeader() (header Header, isKnown bool) {
	return d.snapshot.Header, d.lastTag != 0 && d.err == nil
}

// openChunk does not modify d.
func (d *Decoder) openChunk(chunk []byte, builder *index.RunBuilder) openedChunk {
	input := wire.NewDecoder(chunk, 0)
	checksum, size, number := input.ReadUint64(), input.ReadUint32(), input.ReadUint32()
	if input.GetError() != nil || int(size) != len(chunk) || checksum != xxh3.Hash(chunk[sizeOffset:]) {
		return openedChunk{err: errors.New("checksum mismatch")}
	}
	opened := openedChunk{number: number, remaining: input}
	if startsWithWholeKey(input) {
		opened.keys, opened.err = d.decodeKeys(&opened.remaining, nil, builder)
	}
	return opened
}

func (d *Decoder) finishChunk(opened *openedChunk) (err error) {
	switch {
	case opened.err != nil:
		return opened.err
	case opened.number != d.chunkNumber:
		return fmt.Errorf("received chunk %d instead", opened.number)
	case opened.keys.firstKey != nil:
		err = d.appendKeys(opened.keys)
	}
	for err == nil && opened.remaining.HasRemaining() {
		err = d.decodeItems(&opened.remaining)
	}
	return cmp.Or(err, opened.remaining.GetError())
}

// advanceTag returns an error unless an item with tag may come next.
func (d *Decoder) advanceTag(tag uint8) error {
	if (tag == tagHeader) != (d.lastTag == 0) || tag < d.lastTag || d.lastTag == tagEnd {
		return fmt.Errorf("item with tag %d follows tag %d", tag, d.lastTag)
	}
	d.lastTag = tag
	return nil
}

// decodeItems decodes the next item, or all consecutive keys.
func (d *Decoder) decodeItems(input *wire.Decoder) error {
	if startsWithKey(*input) {
		keys, err := d.decodeKeys(input, d.lastKey, d.loader.GetBuilder(0))
		if err != nil {
			return err
		}
		return d.appendKeys(keys)
	}
	if err := d.advanceTag(input.ReadUint8()); err != nil {
		return err
	}
	switch d.lastTag {
	case tagHeader:
		encoded := *input
		if err := d.decodeHeader(input); err != nil {
			return err
		}
		d.snapshot.HeaderHash = sha256.Sum256(encoded.ReadBytes(uint64(input.GetOffset() - encoded.GetOffset())))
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
	d.hasSecureHashes = header.Cluster.HasSecureHashes()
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

func (d *Decoder) decodeRequest(input *wire.Decoder) {
	var entry requests.Entry
	copy(entry.ID[:], input.ReadBytes(uint64(len(entry.ID))))
	entry.Cursor = input.ReadUvarint()
	entry.Fingerprint = input.ReadUint32()
	entry.Outcome = batch.Outcome(input.ReadUint8())
	var numbers batch.Numbers
	var retention requests.Retention
	if d.snapshot.Cluster.FormatVersion >= batch.FormatVersion2 {
		numbers = input.ReadSized()
		if retention.Expiry = time.Duration(input.ReadUvarint()); retention.Expiry != 0 {
			retention.AuthorHash = input.ReadUint32()
		}
	}
	switch {
	case d.DiscardsRequests:
	case retention.Expiry != 0:
		d.snapshot.RetainedRequests.Add(entry, retention)
		d.snapshot.RetainedRequests.SetNumbers(entry.ID, numbers)
	default:
		d.snapshot.Requests.SetNumbers(entry.ID, numbers)
		if d.pendingRequests = append(d.pendingRequests, entry); len(d.pendingRequests) == index.GroupLength {
			d.addPendingRequests()
		}
	}
}

func (d *Decoder) addPendingRequests() {
	d.snapshot.Requests.AddGroup(d.pendingRequests)
	d.pendingRequests = d.pendingRequests[:0]
}
