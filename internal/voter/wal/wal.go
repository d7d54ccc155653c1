// Package wal is a voter's write-ahead log. It holds the batches that the store
// does not yet hold durably, and the voter's persistent state.
//
// A failed sync can leave valid bytes on the device, so a valid checksum is no
// evidence that a batch was synced (I3). The log is therefore a series of
// frames, each written only after the sync of the previous one succeeded. A
// frame's header is the confirm record of everything before it, and recovery
// returns exactly what the newest header confirms. Bad bytes after that are a
// torn tail; bad bytes within it are corruption.
//
// Batches that a writer has shipped are an exception. No client is ever told
// that they were refused, so recovery keeps them without a confirm record if they are whole.
//
// The log uses direct I/O, so recovery reads the device and not the page cache.
package wal

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/vfs"
)

// DefaultSegmentSize is the size in bytes at which a segment stops growing.
const DefaultSegmentSize = 32 << 20

var errClosed = errors.New("write-ahead log is closed")

// Options locates a log.
type Options struct {
	FS        vfs.FS
	Directory string
	Identity  Identity
	// Salt must be random. It is used only if a new log is created.
	Salt uint64
	// SegmentSize defaults to DefaultSegmentSize.
	SegmentSize int64
	// DiscardsUnreadable lets Open overwrite what it cannot read, and report that as damage. Otherwise
	// it returns the error, which may pass. It must be false while the log may hold the last copy of a batch.
	DiscardsUnreadable bool
}

// Log is an open log. It has one caller at a time.
//
// Append, Truncate, Reset and SaveState each cost one write and one sync, and
// each confirms all that was synced before. The first storage error is
// permanent: every later call returns it, and no sync is retried.
type Log struct {
	segments segmentPool
	identity Identity
	salt     uint64
	buffer   alignedBuffer
	failure  error
	// formatVersion is the one in the identity file.
	formatVersion uint32

	// positions[0] is the base. The rest are the synced batches, by consecutive index.
	positions []batch.Position
	// confirmed is what recovery returns unless it reports damage. Its index is at most that of the last position.
	confirmed batch.Position
	sequence  uint64
	loss      dataLoss
	state     []byte
	// isTruncated is true if recovery found no header, or less than the allocation that the newest one names.
	isTruncated bool
}

// GetBase returns the position before the log's first batch.
func (l *Log) GetBase() batch.Position { return l.positions[0] }

// GetSynced returns the last position whose sync succeeded. A writer may ship batches through it.
func (l *Log) GetSynced() batch.Position { return l.positions[len(l.positions)-1] }

// GetConfirmed returns the last position that survives a restart. A voter may acknowledge batches through it.
func (l *Log) GetConfirmed() batch.Position { return l.confirmed }

// Append syncs batches, which must follow GetSynced(). Without batches it only
// confirms. After an error, no recovery ever returns any of the batches.
func (l *Log) Append(batches []batch.Batch) error { return l.appendBatches(batches, false) }

// AppendShipped is Append for batches that their writer has synced and shipped.
// A recovery may return them before they are confirmed, even after an error.
func (l *Log) AppendShipped(batches []batch.Batch) error { return l.appendBatches(batches, true) }

func (l *Log) appendBatches(batches []batch.Batch, isShipped bool) error {
	last := l.GetSynced()
	for _, b := range batches {
		if err := b.CheckFollows(last); err != nil {
			return err
		}
		last = b.GetPosition()
	}
	return l.writeFrame(batches, isShipped)
}

// Truncate durably discards the batches after afterIndex.
func (l *Log) Truncate(afterIndex uint64) error {
	baseIndex, syncedIndex := l.GetBase().Index, l.GetSynced().Index
	if afterIndex < baseIndex || afterIndex > syncedIndex {
		return fmt.Errorf("truncation index %d is outside the log's range [%d, %d]", afterIndex, baseIndex, syncedIndex)
	}
	l.positions = l.positions[:afterIndex-baseIndex+1]
	l.segments.discardAfter(afterIndex)
	return l.writeFrame(nil, false)
}

// Reset durably discards all batches and continues after base. The state is kept.
func (l *Log) Reset(base batch.Position) error {
	l.positions = []batch.Position{base}
	l.segments.discardAfter(0)
	return l.writeFrame(nil, false)
}

// SaveState durably replaces the caller's state. It also clears Recovered.Blank
// and Recovered.Damaged, so state must record them if they still matter.
func (l *Log) SaveState(state []byte) error {
	if err := l.StageState(state); err != nil {
		return err
	}
	return l.writeFrame(nil, false)
}

// StageState is SaveState without I/O: the next write persists state.
func (l *Log) StageState(state []byte) error {
	if err := validateState(state); err != nil {
		return err
	}
	l.state, l.loss = bytes.Clone(state), lossNone
	return nil
}

// Trim discards the synced batches through throughIndex. It does no I/O: the
// next write persists the new base, and then releases the space.
func (l *Log) Trim(throughIndex uint64) {
	if baseIndex := l.GetBase().Index; throughIndex > baseIndex {
		l.positions = l.positions[min(throughIndex, l.GetSynced().Index)-baseIndex:]
		l.segments.eraser.trimCount++
	}
}

// Close closes the files. It confirms nothing.
func (l *Log) Close() error {
	l.failure = errClosed
	return l.segments.closeSegments()
}

func validateState(state []byte) error {
	if len(state) > MaxStateSize {
		return fmt.Errorf("state has %d bytes; the limit is %d", len(state), MaxStateSize)
	}
	return nil
}

func (l *Log) writeFrame(batches []batch.Batch, isShipped bool) error {
	if l.failure != nil {
		return l.failure
	}
	last, payloadSize := l.GetSynced(), int64(0)
	for _, b := range batches {
		last, payloadSize = b.GetPosition(), payloadSize+int64(b.GetSize())
	}
	if payloadSize > maxPayloadSize {
		return fmt.Errorf("batches have %d bytes; the limit for one append is %d", payloadSize, maxPayloadSize)
	}
	h := header{
		base: l.GetBase(), confirmed: l.GetSynced(),
		lastIndex: last.Index, lastCursor: last.Cursor, payloadSize: uint32(payloadSize),
		loss: l.loss, state: l.state,
	}
	if isShipped && len(batches) > 0 {
		h.shippedHash = last.Hash
	}

	// Nothing may fail after the sync: an error promises that the batches were not synced.
	err := l.segments.removeExcessSpare()
	if err == nil {
		err = l.segments.eraser.eraseOldest()
	}
	if err == nil && !l.segments.hasRoom(h.getFrameSize()) {
		err = l.switchSegment(h)
	}
	if err == nil {
		h.next, err = l.segments.allocateFrame(l.segments.getActive(), l.segments.offset+h.getFrameSize())
	}
	if err == nil {
		err = l.syncFrame(h, batches)
	}
	if err != nil {
		l.failure = fmt.Errorf("write-ahead log: %w", err)
		return l.failure
	}
	l.confirmed = h.confirmed
	for _, b := range batches {
		l.positions = append(l.positions, b.GetPosition())
	}
	l.segments.releaseThrough(h.base.Index)
	l.checkInvariants()
	return nil
}

// switchSegment allocates another segment for the frame with header h. It ends
// the active one with a copy of h that has no payload and names that segment.
func (l *Log) switchSegment(h header) error {
	pool := &l.segments
	previous := pool.getActive()
	next, err := pool.takeSegment()
	if err != nil {
		return err
	}
	if h.next, err = pool.allocateFrame(next, h.getFrameSize()); err != nil {
		return err
	}
	h.lastIndex, h.lastCursor, h.payloadSize = h.confirmed.Index, h.confirmed.Cursor, 0
	pool.resumeAt(previous, pool.offset)
	err = l.syncFrame(h, nil)
	pool.resumeAt(next, 0)
	return err
}

func (l *Log) syncFrame(h header, batches []batch.Batch) error {
	l.sequence++
	h.sequence = l.sequence
	if err := l.segments.writeFrame(encodeFrame(&l.buffer, &h, batches, l.salt), h.lastIndex); err != nil {
		return err
	}
	l.segments.eraser.recordFrame(l.segments.getActive(), l.segments.offset, &h)
	return nil
}

// checkInvariants runs after each successful sync.
func (l *Log) checkInvariants() {
	base, synced := l.GetBase(), l.GetSynced()
	switch {
	case base.Index > l.confirmed.Index || l.confirmed.Index > synced.Index:
		panic(fmt.Sprintf("expected base %d <= confirmed %d <= synced %d", base.Index, l.confirmed.Index, synced.Index))
	case synced.Index-base.Index != uint64(len(l.positions)-1):
		panic(fmt.Sprintf("the log has %d positions for the indexes [%d, %d]", len(l.positions), base.Index, synced.Index))
	case l.positions[l.confirmed.Index-base.Index] != l.confirmed:
		panic(fmt.Sprintf("the confirmed batch %v is not in the log", l.confirmed))
	case l.segments.getActive().lastIndex < synced.Index:
		panic(fmt.Sprintf("the newest header's segment may be released at index %d, before %d", l.segments.getActive().lastIndex, synced.Index))
	}
}
