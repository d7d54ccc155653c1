// Package chunk encodes the index at one cut as a sequence of checksummed
// chunks. Snapshots send the chunks to a peer, and checkpoints write them to a
// file. Values are not included.
//
// A chunk is a frame header followed by items. v is a variable-length integer.
//
//	8  XXH3 of all following bytes
//	4  size of the whole chunk
//	4  number of the chunk, from 0
//
// Each item starts with a tag byte. There is one header, then the keys in
// order, then the requests from oldest to newest, and one end. The first key
// of a chunk shares no prefix, except in chunks of earlier releases.
//
//	header   4 format version, 16 cluster ID, 48 position, v compact cursor,
//	         v size and membership record, v number of dictionaries, and v size and bytes of each;
//	         from version 2 on, v uptime, and v size and rows of the cluster state
//	key      v size of the prefix shared with the previous key, v size and rest
//	         of the key, v version, v version minus create version, v put count and lease
//	         (see batch.AppendPutCount), 8 value hash, v value size, v bytes saved by compression, v segment,
//	         and v offset unless segment is 0; from version 5 on, 16 secure hash unless the value is empty
//	request  16 ID, v cursor, 4 fingerprint, 1 outcome; from version 2 on, v size and numbers,
//	         v expiry, which is 0 unless the ID is retained, and then 4 author hash
//	end      v cursor of the newest request that is left out; from version 2 on,
//	         v uptime until which retained IDs may be left out
package chunk

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/store/index"
	"github.com/dosmark/tidemark/internal/store/requests"
)

const (
	sizeOffset      = 8
	numberOffset    = 12
	frameHeaderSize = 16
)

const (
	tagHeader = iota + 1
	tagKey
	tagRequest
	tagEnd
)

// ErrCorrupt reports chunks that are damaged, out of order or incomplete.
var ErrCorrupt = errors.New("corrupt snapshot")

// Header is the replicated state at the cut, other than keys and requests.
type Header struct {
	ClusterID batch.ClusterID
	Position  batch.Position
	// Cluster.FormatVersion is also that of the chunks, so every node that can follow the journal can read them.
	Cluster       batch.Cluster
	Membership    *batch.Membership
	CompactCursor uint64
	Dictionaries  compression.Dictionaries
}

// Split returns the first chunk of data and the bytes after it.
func Split(data []byte) (chunk, rest []byte, err error) {
	if len(data) >= frameHeaderSize {
		if size := int(binary.LittleEndian.Uint32(data[sizeOffset:])); size >= frameHeaderSize && size <= len(data) {
			return data[:size], data[size:], nil
		}
	}
	return nil, nil, fmt.Errorf("%w: the remaining %d bytes hold no whole chunk", ErrCorrupt, len(data))
}

// VisitChunks passes each chunk in data to visit, until the first error.
func VisitChunks(data []byte, visit func(chunk []byte) error) (err error) {
	for len(data) > 0 && err == nil {
		var chunk []byte
		if chunk, data, err = Split(data); err == nil {
			err = visit(chunk)
		}
	}
	return err
}

// VerifyChecksum returns ErrCorrupt unless chunk, a result of Split, matches its checksum.
func VerifyChecksum(chunk []byte) error {
	if binary.LittleEndian.Uint64(chunk) != xxh3.Hash(chunk[sizeOffset:]) {
		return fmt.Errorf("%w: checksum mismatch", ErrCorrupt)
	}
	return nil
}

// Encoder builds the chunks of one snapshot.
type Encoder struct {
	// Items is the open chunk.
	Items
	formatVersion uint32
	chunkNumber   uint32
}

// Items is a chunk that is not sealed. Chunks of keys can be built apart from the Encoder, and concurrently.
type Items struct {
	buffer          []byte
	previousKey     []byte
	hasSecureHashes bool
}

// NewItems returns an empty chunk with the capacity for size bytes.
func (e *Encoder) NewItems(size int) Items {
	return Items{buffer: make([]byte, frameHeaderSize, frameHeaderSize+size), hasSecureHashes: e.hasSecureHashes}
}

// NewEncoder returns an encoder whose first chunk starts with header.
func NewEncoder(header Header) *Encoder {
	items := Items{buffer: appendHeader(append(make([]byte, frameHeaderSize), tagHeader), header), hasSecureHashes: header.Cluster.HasSecureHashes()}
	return &Encoder{Items: items, formatVersion: header.Cluster.FormatVersion}
}

// HashHeader returns the Snapshot.HeaderHash of the chunks that NewEncoder makes of header.
func HashHeader(header Header) [sha256.Size]byte { return sha256.Sum256(appendHeader(nil, header)) }

func appendHeader(buffer []byte, header Header) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, header.Cluster.FormatVersion)
	buffer = append(buffer, header.ClusterID[:]...)
	buffer = batch.AppendPosition(buffer, header.Position)
	buffer = binary.AppendUvarint(buffer, header.CompactCursor)
	buffer = wire.AppendSized(buffer, header.Membership.Encode())
	buffer = binary.AppendUvarint(buffer, uint64(len(header.Dictionaries)))
	for _, dictionary := range header.Dictionaries {
		buffer = wire.AppendSized(buffer, dictionary)
	}
	if header.Cluster.FormatVersion >= batch.FormatVersion2 {
		var rows []byte
		for change := range header.Cluster.State.ListChanges() {
			rows = clusterstate.AppendChange(rows, change)
		}
		buffer = wire.AppendSized(binary.AppendUvarint(buffer, uint64(header.Cluster.Uptime)), rows)
	}
	if header.Cluster.GetFeatures().HasChangeTimeBound {
		buffer = binary.AppendUvarint(buffer, uint64(header.Cluster.MaxChangeTime))
	}
	return buffer
}

// GetSize returns the size of the chunk.
func (e *Items) GetSize() int { return len(e.buffer) }

// AppendKey adds a live key, which must be greater than the previous one.
func (e *Items) AppendKey(key []byte, revision index.Revision, leaseID int64) {
	shared := 0
	for shared < min(len(key), len(e.previousKey)) && key[shared] == e.previousKey[shared] {
		shared++
	}
	e.previousKey = append(e.previousKey[:shared], key[shared:]...)

	buffer := binary.AppendUvarint(append(e.buffer, tagKey), uint64(shared))
	buffer = wire.AppendSized(buffer, key[shared:])
	buffer = binary.AppendUvarint(buffer, revision.Version)
	buffer = binary.AppendUvarint(buffer, revision.Version-revision.CreateVersion)
	buffer = batch.AppendPutCount(buffer, revision.PutCount, leaseID)
	buffer = binary.LittleEndian.AppendUint64(buffer, revision.ValueHash)
	buffer = binary.AppendUvarint(buffer, uint64(revision.ValueSize))
	buffer = binary.AppendUvarint(buffer, uint64(revision.ValueSize-revision.GetStoredSize()))
	buffer = binary.AppendUvarint(buffer, uint64(revision.Location.Segment))
	if revision.Location.Segment != 0 {
		buffer = binary.AppendUvarint(buffer, uint64(revision.Location.Offset))
	}
	if e.hasSecureHashes && revision.ValueSize != 0 {
		buffer = append(buffer, revision.SecureHash[:]...)
	}
	e.buffer = buffer
}

// AppendRequest adds an entry of a request table. retention is zero unless the ID is retained.
func (e *Encoder) AppendRequest(entry *requests.Entry, numbers batch.Numbers, retention requests.Retention) {
	e.buffer = append(append(e.buffer, tagRequest), entry.ID[:]...)
	e.buffer = binary.AppendUvarint(e.buffer, entry.Cursor)
	e.buffer = binary.LittleEndian.AppendUint32(e.buffer, entry.Fingerprint)
	e.buffer = append(e.buffer, byte(entry.Outcome))
	if e.formatVersion < batch.FormatVersion2 {
		return
	}
	e.buffer = wire.AppendSized(e.buffer, []byte(numbers))
	if e.buffer = binary.AppendUvarint(e.buffer, uint64(retention.Expiry)); retention.Expiry != 0 {
		e.buffer = binary.LittleEndian.AppendUint32(e.buffer, retention.AuthorHash)
	}
}

// AppendEnd adds the last item.
func (e *Encoder) AppendEnd(evictedRequestCursor uint64, incompleteUntil time.Duration) {
	e.buffer = binary.AppendUvarint(append(e.buffer, tagEnd), evictedRequestCursor)
	if e.formatVersion >= batch.FormatVersion2 {
		e.buffer = binary.AppendUvarint(e.buffer, uint64(incompleteUntil))
	}
}

// SealChunk returns the open chunk, which the caller then owns, and opens the next.
func (e *Encoder) SealChunk() []byte {
	chunk := e.SealItems(e.Items)
	e.Items = e.NewItems(len(chunk) + len(chunk)/8)
	return chunk
}

// SealItems returns items as the next chunk.
func (e *Encoder) SealItems(items Items) []byte {
	chunk := items.buffer
	binary.LittleEndian.PutUint32(chunk[sizeOffset:], uint32(len(chunk)))
	binary.LittleEndian.PutUint32(chunk[numberOffset:], e.chunkNumber)
	binary.LittleEndian.PutUint64(chunk, xxh3.Hash(chunk[sizeOffset:]))
	e.chunkNumber++
	return chunk
}
