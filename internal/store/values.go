package store

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/store/index"
	"github.com/dosmark/tidemark/internal/store/segment"
)

// valueReader reads values from their segments, and verifies them.
type valueReader struct{ *state }

// ValueRef names a value. The value of a key at a version never changes, so any
// peer that holds it can supply it.
type ValueRef struct {
	Key     []byte
	Version uint64
	// Size is that of the stored form, which may differ on a peer.
	Size uint32
}

// valueSource is what a reader copies out of the index, so that it can read the
// value after releasing the mutex.
type valueSource struct {
	index.Revision
	segment *segment.Segment // nil if the value is empty or missing
}

func (s *state) newSource(revision index.Revision) valueSource {
	return valueSource{Revision: revision, segment: s.segments[revision.Location.Segment]}
}

// valueForm is the form in which a read returns a value.
type valueForm int

const (
	formDecoded valueForm = iota
	// formStored is for copies, which keep a value compressed.
	formStored
)

// scratchBuffers hold the form of a compressed value that the caller did not ask for.
var scratchBuffers = sync.Pool{New: func() any { return new([compression.MaxValueSize]byte) }}

// appendValue appends the verified value of key to buffer. If it cannot read
// source, it asks the index whether the value has another location by now.
func (r *valueReader) appendValue(buffer, key []byte, source valueSource, form valueForm) ([]byte, error) {
	if source.ValueSize == 0 {
		return buffer, nil
	}
	for {
		if source.segment != nil {
			result, err := r.appendFromSource(buffer, &source, form)
			if source.IsUnreadable && err == nil && source.isInFile() {
				r.verifyOnDevice(key, &source, new(segment.Buffer)) // The page cache can hold a value that the device has lost.
			} else if source.IsUnreadable != (err != nil) {
				r.recordReadResult(key, source.Revision, err)
			}
			if err == nil {
				return result, nil
			}
		}
		if value, found := r.valueCache.findValue(key, &source.Revision); found && form == formDecoded {
			return append(buffer, value...), nil
		}
		var err error
		if source, err = r.findOtherSource(key, source.Revision); err != nil {
			return nil, err
		}
	}
}

func (r *valueReader) appendFromSource(buffer []byte, source *valueSource, form valueForm) ([]byte, error) {
	if form == formStored || source.CompressedSize == 0 {
		result, err := source.segment.AppendRange(buffer, source.Location.Offset, source.GetStoredSize())
		if err != nil {
			return nil, err
		}
		return result, r.verifyStored(result[len(buffer):], &source.Revision)
	}
	scratch := scratchBuffers.Get().(*[compression.MaxValueSize]byte)
	defer scratchBuffers.Put(scratch)
	compressed, err := source.segment.AppendRange(scratch[:0], source.Location.Offset, source.GetStoredSize())
	if err != nil {
		return nil, err
	}
	return r.appendDecoded(buffer, compressed, &source.Revision)
}

// verifyStored returns ErrValueMismatch unless stored is a stored form of revision's value.
func (r *valueReader) verifyStored(stored []byte, revision *index.Revision) error {
	return r.visitVerifiedValue(stored, revision, func([]byte) {})
}

// verifyFetched is verifyStored for a value from a peer, which may be forged. It returns the value's secure hash, or zero if the cluster has none.
func (r *valueReader) verifyFetched(stored []byte, revision *index.Revision) (hash kv.SecureHash, err error) {
	if revision.IsValueUnhashed() && !r.GetHead().HasSecureHashes() {
		return hash, r.verifyStored(stored, revision)
	}
	err = r.visitVerifiedValue(stored, revision, func(value []byte) { hash = kv.ComputeSecureHash(value) })
	if err == nil && !revision.IsValueUnhashed() && hash != revision.SecureHash {
		err = fmt.Errorf("%w: version %d has secure hash %x, expected %x", ErrValueMismatch, revision.Version, hash, revision.SecureHash)
	}
	return hash, err
}

// visitVerifiedValue is verifyStored, and then passes the plain value to visit, which must not retain it.
func (r *valueReader) visitVerifiedValue(stored []byte, revision *index.Revision, visit func(value []byte)) error {
	if err := compression.ValidateSizes(int(revision.ValueSize), len(stored)); err != nil {
		return fmt.Errorf("%w: version %d: %w", ErrValueMismatch, revision.Version, err)
	}
	if len(stored) == int(revision.ValueSize) {
		err := verifyValue(stored, revision)
		if err == nil {
			visit(stored)
		}
		return err
	}
	scratch := scratchBuffers.Get().(*[compression.MaxValueSize]byte)
	defer scratchBuffers.Put(scratch)
	value, err := r.appendDecoded(scratch[:0], stored, revision)
	if err == nil {
		visit(value)
	}
	return err
}

// appendDecoded verifies the decoded bytes, so the hash covers the dictionary and the codec too.
func (r *valueReader) appendDecoded(buffer, compressed []byte, revision *index.Revision) ([]byte, error) {
	result, err := r.GetHead().Dictionaries.AppendDecoded(buffer, compression.StoredValue{Data: compressed, Size: int(revision.ValueSize)})
	if err != nil {
		return nil, fmt.Errorf("%w: version %d: %w", ErrValueMismatch, revision.Version, err)
	}
	return result, verifyValue(result[len(buffer):], revision)
}

func verifyValue(value []byte, revision *index.Revision) error {
	if hash := kv.HashValue(value); hash != revision.ValueHash {
		return fmt.Errorf("%w: version %d has hash %016x, expected %016x", ErrValueMismatch, revision.Version, hash, revision.ValueHash)
	}
	return nil
}

// findOtherSource returns the current location of a value, unless that is still the one in tried.
func (r *valueReader) findOtherSource(key []byte, tried index.Revision) (valueSource, error) {
	defer r.mutex.RLock().Unlock()
	value, found := r.index.FindValue(key, tried.Version)
	switch {
	case !found:
		return valueSource{}, r.GetHead().newTrimmedError()
	case value.Location == tried.Location:
		return valueSource{}, &MissingValueError{Key: bytes.Clone(key), Version: tried.Version, Superseded: value.Superseded}
	}
	return r.newSource(value.Revision), nil
}

// recordReadResult marks a value unreadable, so that it is fetched from a peer, or
// readable again if readError is nil. It does nothing if the value has moved since.
func (r *valueReader) recordReadResult(key []byte, read index.Revision, readError error) (isChanged bool) {
	r.mutex.Lock()
	current, found := r.index.FindValue(key, read.Version)
	read.SecureHash = current.SecureHash // The backfill may have set it since.
	isChanged = found && current.Revision == read
	if isChanged {
		r.index.SetUnreadable(current.ID, readError != nil)
		r.refreshHead()
		if isDamage(readError) {
			r.recordReadFailure(r.segments[read.Location.Segment].Name, readError)
		}
	}
	r.mutex.Unlock()
	if !isChanged {
		return false
	}
	r.changed.Broadcast()
	if readError != nil {
		r.updateCounters(func(counters *Counters) { counters.CorruptValueCount++ })
		r.options.Logger.Warn("value is corrupt and will be fetched from a peer",
			"key", string(key), "version", read.Version, "segment", read.Location.Segment, "error", readError)
	}
	return true
}
