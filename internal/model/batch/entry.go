package batch

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"

	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/wire"
)

// An entry is encoded as follows; v is a variable-length integer.
//
//	1   outcome
//	1   flags
//	8   session
//	v   sequence
//	v   cursor
//	20  request ID and fingerprint, with flagRequestID
//	v   compact cursor, with flagCompact
//	v   size of the dictionary, then the dictionary, with flagDictionary
//	v   size of the author, then the author, with flagAuthor
//	v   size of the reason, then the reason, with flagReason
//	v   size of the numbers, then the numbers, with flagNumbers
//	4   size of the mutations that follow
//
// A mutation is encoded as follows. A delete ends after the create version.
//
//	v   key size, then the key
//	v   create version; 0 for a delete
//	v   put count and lease (see AppendPutCount)
//	8   value hash
//	v   value size
//	v   size of the stored value, then the stored value (see compression.StoredValue)
const (
	flagRequestID = 1 << iota
	flagCompact
	flagDictionary
	flagAuthor
	flagReason
	flagRetained
	flagNumbers
)

// entryFormats says which flags and outcomes each format version has.
var entryFormats = [LatestFormatVersion + 1]struct {
	flags        uint8
	outcomeCount Outcome
}{
	FormatVersion1: {flagRequestID | flagCompact | flagDictionary, OutcomeInvalid},
	FormatVersion2: {flagRequestID | flagCompact | flagDictionary | flagAuthor | flagReason | flagRetained | flagNumbers, OutcomeOverflow + 1},
	FormatVersion3: {flagRequestID | flagCompact | flagDictionary | flagAuthor | flagReason | flagRetained | flagNumbers, outcomeCount},
	FormatVersion4: {flagRequestID | flagCompact | flagDictionary | flagAuthor | flagReason | flagRetained | flagNumbers, outcomeCount},
	FormatVersion5: {flagRequestID | flagCompact | flagDictionary | flagAuthor | flagReason | flagRetained | flagNumbers, outcomeCount},
}

// Origin identifies a forwarded request, so that its forwarder finds it in the journal.
// It is zero in the entry with which the writer deletes the keys of a lease that has ended.
type Origin struct {
	Session  uint64
	Sequence uint64
}

// Entry records the outcome of one request.
type Entry struct {
	Origin
	// RequestResult.Cursor is the entry's own cursor if it has mutations, the
	// first attempt's cursor for a retry, and otherwise the cursor at which the
	// writer evaluated the request.
	RequestResult
	// RequestID is set only on the one entry that adds the ID to the request table.
	RequestID RequestID
	// IsRetained is true if the ID came without a cursor, and so must be kept for a fixed time.
	IsRetained bool
	// CompactCursor, if not 0, is the new trim point of the whole cluster.
	CompactCursor uint64
	// Dictionary, if not empty, is the next of the journal's compression.Dictionaries.
	Dictionary []byte
	// Author names the client of an entry with mutations or a retained ID. Reason, if not empty, explains a
	// refusal; it must not quote the refused keys or values (P2). FormatVersion1 omits both.
	Author, Reason []byte
	// Numbers is empty in FormatVersion1.
	Numbers Numbers

	flags uint8
	// mutations spans the batch up to the end of this entry, so that offsets are batch offsets.
	mutations wire.Decoder
}

// Mutation is the change of one key. An entry has at most one for each key.
type Mutation struct {
	Key []byte
	// Metadata is zero for a delete.
	kv.Metadata
	Value compression.StoredValue
	// ValueOffset is the offset of Value.Data in the batch.
	ValueOffset int
}

// HasMutations reports whether the entry changes data, and so advances the cursor by 1.
func (e *Entry) HasMutations() bool { return e.mutations.HasRemaining() }

// GetMutations iterates over the entry's mutations, whose keys and values refer to the batch.
func (e *Entry) GetMutations() iter.Seq[Mutation] {
	return func(yield func(Mutation) bool) {
		for decoder := e.mutations; decoder.HasRemaining(); {
			if !yield(readMutation(&decoder, e.Cursor)) {
				return
			}
		}
	}
}

// GetEntries iterates over the batch's entries in order.
func (b Batch) GetEntries() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for decoder := wire.NewDecoder(b.data, b.getEntriesOffset()); decoder.HasRemaining(); {
			if !yield(b.readEntry(&decoder)) {
				return
			}
		}
	}
}

func (b Batch) readEntry(decoder *wire.Decoder) (entry Entry) {
	entry.Outcome = Outcome(decoder.ReadUint8())
	flags := decoder.ReadUint8()
	entry.flags, entry.IsRetained = flags, flags&flagRetained != 0
	entry.Session = decoder.ReadUint64()
	entry.Sequence = decoder.ReadUvarint()
	entry.Cursor = decoder.ReadUvarint()
	if flags&flagRequestID != 0 {
		copy(entry.RequestID[:], decoder.ReadBytes(uint64(len(entry.RequestID))))
		entry.Fingerprint = decoder.ReadUint32()
	}
	if flags&flagCompact != 0 {
		entry.CompactCursor = decoder.ReadUvarint()
	}
	if flags&flagDictionary != 0 {
		entry.Dictionary = decoder.ReadSized()
	}
	if flags&flagAuthor != 0 {
		entry.Author = decoder.ReadSized()
	}
	if flags&flagReason != 0 {
		entry.Reason = decoder.ReadSized()
	}
	if flags&flagNumbers != 0 {
		entry.Numbers = decoder.ReadSized()
	}
	size := len(decoder.ReadBytes(uint64(decoder.ReadUint32())))
	end := decoder.GetOffset()
	entry.mutations = wire.NewDecoder(b.data[:end], end-size)
	return entry
}

func readMutation(decoder *wire.Decoder, version uint64) (mutation Mutation) {
	mutation.Key = decoder.ReadSized()
	if mutation.CreateVersion = decoder.ReadUvarint(); mutation.CreateVersion == 0 {
		return mutation
	}
	mutation.Version = version
	mutation.PutCount, mutation.Lease = ReadPutCount(decoder)
	mutation.ValueHash = decoder.ReadUint64()
	mutation.Value.Size = int(min(decoder.ReadUvarint(), math.MaxInt32))
	mutation.Value.Data = decoder.ReadSized()
	mutation.ValueOffset = decoder.GetOffset() - len(mutation.Value.Data)
	return mutation
}

// AppendPutCount appends the put count of a live key. A lease precedes it, in 8 bytes after
// a zero, which is no put count. So a key without a lease is encoded as in FormatVersion1.
func AppendPutCount(buffer []byte, putCount uint64, leaseID int64) []byte {
	if leaseID != 0 {
		buffer = binary.LittleEndian.AppendUint64(append(buffer, 0), uint64(leaseID))
	}
	return binary.AppendUvarint(buffer, putCount)
}

// ReadPutCount decodes what AppendPutCount appended.
func ReadPutCount(decoder *wire.Decoder) (putCount uint64, leaseID int64) {
	if putCount = decoder.ReadUvarint(); putCount == 0 {
		leaseID, putCount = int64(decoder.ReadUint64()), decoder.ReadUvarint()
	}
	return putCount, leaseID
}

func (b Batch) validateEntries() error {
	cursor, format := b.GetPreviousCursor(), entryFormats[b.GetFormatVersion()]
	decoder := wire.NewDecoder(b.data, b.getEntriesOffset())
	for decoder.HasRemaining() {
		entry := b.readEntry(&decoder)
		if unknown := entry.flags &^ format.flags; unknown != 0 {
			return fmt.Errorf("entry flag %#x is %w", unknown, wire.ErrUnsupported)
		}
		if entry.Outcome >= format.outcomeCount {
			return fmt.Errorf("outcome %d is %w", entry.Outcome, wire.ErrUnsupported)
		}
		if entry.HasMutations() {
			if cursor++; entry.Cursor != cursor {
				return fmt.Errorf("entry has cursor %d, expected %d", entry.Cursor, cursor)
			}
		}
		if max(entry.Cursor, entry.CompactCursor) > cursor {
			return fmt.Errorf("entry after cursor %d has cursor %d and compact cursor %d", cursor, entry.Cursor, entry.CompactCursor)
		}
		if size := len(entry.Dictionary); size > compression.MaxDictionarySize {
			return fmt.Errorf("dictionary has %d bytes; the limit is %d", size, compression.MaxDictionarySize)
		}
		if err := entry.validateMutations(); err != nil {
			return err
		}
	}
	if expected := b.readUint64(cursorOffset); cursor != expected {
		return fmt.Errorf("entries end at cursor %d, expected %d", cursor, expected)
	}
	return decoder.GetError()
}

func (e *Entry) validateMutations() error {
	decoder := e.mutations
	for decoder.HasRemaining() {
		mutation := readMutation(&decoder, e.Cursor)
		if err := errors.Join(kv.ValidateKey(mutation.Key), compression.ValidateSizes(mutation.Value.Size, len(mutation.Value.Data))); err != nil {
			return err
		}
	}
	return decoder.GetError()
}
