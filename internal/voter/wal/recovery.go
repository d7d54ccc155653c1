package wal

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/vfs"
)

// scanChunkSize is the size of the reads that search a segment for headers.
const scanChunkSize = 1 << 20

// ErrFormatted reports that Format found an existing log.
var ErrFormatted = errors.New("data directory is already formatted")

// Recovered is the confirmed content of a log.
type Recovered struct {
	Disk batch.DiskID
	// State is the last saved state. It is empty if none survived.
	State []byte
	// Batches follow Base.
	Base    batch.Position
	Batches []batch.Batch
	// Blank means that Open found no log, and Damaged that confirmed data was
	// unreadable. Either way the voter may have acknowledged batches that the log
	// lacks (I6). Both are reported by every Open until the next SaveState.
	Blank   bool
	Damaged bool
}

// frameLocation is a frame that the scan found, without its state.
type frameLocation struct {
	header
	segment *segment
	offset  int64
}

// Format creates an empty log that holds state.
func Format(options Options, state []byte) error {
	if err := validateState(state); err != nil {
		return err
	}
	l := newLog(options)
	switch err := l.readIdentity(options); {
	case err == nil || errors.Is(err, errCorruptIdentity):
		return fmt.Errorf("%w: %s", ErrFormatted, options.Directory)
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	l.state = state
	return errors.Join(l.createFiles(options), l.Close())
}

// Open recovers the log in options.Directory, or creates a blank one. What it
// returns is durable, even if it came from a header whose own sync had failed.
func Open(options Options) (*Log, Recovered, error) {
	l := newLog(options)
	var batches []batch.Batch
	err := l.readIdentity(options)
	switch {
	case err == nil:
		batches, err = l.recoverFrames(options.DiscardsUnreadable)
	case errors.Is(err, fs.ErrNotExist):
		l.loss = lossBlank
		err = l.createFiles(options)
	case errors.Is(err, errCorruptIdentity), vfs.IsUnreadable(err) && options.DiscardsUnreadable:
		l.loss = lossDamaged
		err = l.createFiles(options)
	}
	if err != nil {
		return nil, Recovered{}, errors.Join(err, l.Close())
	}
	l.segments.eraser.addSegments(&l.segments, l.GetSynced().Index)
	return l, l.describeRecovery(batches), nil
}

// Inspect returns what Open would with DiscardsUnreadable, without writing. The batches are not known to be durable.
func Inspect(options Options) (Recovered, error) {
	l := newLog(options)
	switch err := l.readIdentity(options); {
	case errors.Is(err, fs.ErrNotExist):
		l.loss = lossBlank
		return l.describeRecovery(nil), nil
	case errors.Is(err, errCorruptIdentity):
		l.loss = lossDamaged
		return l.describeRecovery(nil), nil
	case err != nil:
		return Recovered{}, err
	}
	confirmed, shipped, err := l.readFrames(0)
	return l.describeRecovery(append(confirmed, shipped...)), errors.Join(err, l.Close())
}

func (l *Log) describeRecovery(batches []batch.Batch) Recovered {
	return Recovered{
		Disk: l.getDiskID(), State: bytes.Clone(l.state), Base: l.GetBase(), Batches: batches,
		Blank: l.loss == lossBlank, Damaged: l.loss == lossDamaged,
	}
}

func newLog(options Options) *Log {
	return &Log{
		segments: segmentPool{
			fs:          options.FS,
			directory:   options.Directory,
			segmentSize: cmp.Or(options.SegmentSize, DefaultSegmentSize),
		},
		identity:      options.Identity,
		formatVersion: FormatVersion,
		salt:          options.Salt,
		positions:     []batch.Position{batch.Genesis},
	}
}

// createFiles starts a new log. The new salt invalidates every frame in leftover segments.
func (l *Log) createFiles(options Options) error {
	if err := options.FS.CreateDirectory(options.Directory); err != nil {
		return err
	}
	if err := l.segments.openSegments(vfs.ModeWrite); err != nil {
		return err
	}
	if len(l.segments.live) == 0 {
		if err := l.segments.startSegment(); err != nil {
			return err
		}
	}
	if err := l.writeFrame(nil, false); err != nil {
		return err
	}
	return l.writeIdentity()
}

// recoverFrames confirms the log's content again with a new frame. Once that has made any mark of
// damage durable, it erases the unreadable blocks: if one became readable, its header would contradict the new ones.
func (l *Log) recoverFrames(discardsUnreadable bool) ([]batch.Batch, error) {
	confirmed, shipped, err := l.readFrames(vfs.ModeWrite)
	if err != nil {
		return nil, err
	}
	damaged := l.segments.listDamaged()
	if len(damaged) > 0 && !discardsUnreadable {
		return nil, damaged[0].readErr
	}
	// The previous process may have stopped between creating a file and syncing its name.
	if err := l.segments.fs.SyncDirectory(l.segments.directory); err != nil {
		return nil, err
	}
	// The frame must not lie in a block that is erased, and no truncated file may grow before the mark is durable.
	if len(damaged) > 0 || l.isTruncated {
		if err := l.segments.startSegment(); err != nil {
			return nil, err
		}
	}
	// The sync of the shipped batches may have failed, so they count only once this frame is synced.
	if err := l.writeFrame(shipped, true); err != nil {
		return nil, err
	}
	for _, s := range damaged {
		if err := s.eraseUnreadableBlocks(); err != nil {
			return nil, err
		}
	}
	return append(confirmed, shipped...), nil
}

// readFrames adopts the newest header, and returns what it confirms and any shipped payload. It writes nothing.
func (l *Log) readFrames(mode vfs.Mode) (confirmed, shipped []batch.Batch, err error) {
	if err := l.segments.openSegments(mode); err != nil {
		return nil, nil, err
	}
	frames, err := l.scanSegments()
	if err != nil || len(frames) == 0 {
		l.loss, l.isTruncated = lossDamaged, true
		return nil, nil, err
	}
	newest := frames[0]
	l.loss, l.positions[0] = newest.loss, newest.base
	if l.isTruncated = !l.segments.hasAllocation(newest.next); l.isTruncated {
		l.loss, l.segments.nextNumber = lossDamaged, max(l.segments.nextNumber, newest.next.number+1)
	}
	// A torn frame may extend past the end of its file.
	l.segments.resumeAt(newest.segment, min(newest.offset+newest.getFrameSize(), vfs.AlignUp(newest.segment.size)))

	confirmed, isIntact, err := readConfirmedBatches(frames)
	if err != nil || !isIntact {
		l.loss = lossDamaged
		l.segments.discardAfter(0)
		return nil, nil, err
	}
	for _, b := range confirmed {
		l.positions = append(l.positions, b.GetPosition())
	}
	if shipped, err = readShippedBatches(frames); len(l.segments.listDamaged()) > 0 {
		l.loss = lossDamaged // An unreadable block may hide a newer header.
	}
	return confirmed, shipped, err
}

// scanSegments returns all frames, newest first, and sets the sequence number
// and state from the newest. It tests every block, so damage hides no later frame.
func (l *Log) scanSegments() ([]frameLocation, error) {
	var frames []frameLocation
	var buffer alignedBuffer
	for _, s := range l.segments.live {
		end := s.size - s.size%vfs.BlockSize
		for start := int64(0); start < end; start += scanChunkSize {
			chunk := buffer.getBytes(int(min(scanChunkSize, end-start)))
			if err := s.readBlocks(chunk, start); err != nil {
				return nil, err
			}
			for offset := 0; offset < len(chunk); offset += vfs.BlockSize {
				h, found := parseNewestHeader(chunk[offset:], l.salt)
				if !found {
					continue
				}
				if h.sequence > l.sequence {
					l.sequence, l.state = h.sequence, append(l.state[:0], h.state...)
				}
				h.state = nil
				frames = append(frames, frameLocation{h, s, start + int64(offset)})
			}
		}
	}
	slices.SortFunc(frames, func(a, b frameLocation) int { return cmp.Compare(b.sequence, a.sequence) })
	return frames, nil
}

// readConfirmedBatches reads what frames[0] confirms. Of several frames that
// hold one index, the newest is current: the others were truncated or never
// confirmed. The hash chain from base to confirmed proves the selection right.
func readConfirmedBatches(frames []frameLocation) (batches []batch.Batch, isIntact bool, err error) {
	base, confirmed := frames[0].base, frames[0].confirmed
	missingIndex := confirmed.Index
	for _, frame := range frames {
		if missingIndex <= base.Index || missingIndex <= frame.confirmed.Index || missingIndex > frame.lastIndex {
			continue
		}
		payload, err := frame.readPayload()
		if err != nil {
			return nil, false, err
		}
		for _, b := range slices.Backward(payload) {
			if base.Index < b.GetIndex() && b.GetIndex() <= missingIndex {
				batches = append(batches, b)
			}
		}
		frame.segment.lastIndex = max(frame.segment.lastIndex, missingIndex)
		missingIndex = frame.confirmed.Index
	}
	slices.Reverse(batches)

	return batches, isChain(base, batches, confirmed.Hash), nil
}

// readShippedBatches returns the payload of frames[0] if it was shipped and is
// whole. An interrupted recovery leaves a torn copy of it, so it tries every copy.
func readShippedBatches(frames []frameLocation) ([]batch.Batch, error) {
	newest := frames[0]
	for _, frame := range frames {
		if frame.shippedHash == (batch.Hash{}) || frame.shippedHash != newest.shippedHash || frame.confirmed != newest.confirmed {
			continue
		}
		payload, err := frame.readPayload()
		if err != nil || isChain(frame.confirmed, payload, frame.shippedHash) {
			return payload, err
		}
	}
	return nil, nil
}

// isChain reports whether batches lead from previous to the batch with lastHash.
func isChain(previous batch.Position, batches []batch.Batch, lastHash batch.Hash) bool {
	for _, b := range batches {
		if b.CheckFollows(previous) != nil {
			return false
		}
		previous = b.GetPosition()
	}
	return previous.Hash == lastHash
}

func (f *frameLocation) readPayload() ([]batch.Batch, error) {
	if f.offset+f.getFrameSize() > f.segment.size {
		return nil, nil
	}
	data := vfs.AllocateAligned(int(f.getFrameSize()))
	if err := f.segment.readBlocks(data, f.offset); err != nil {
		return nil, err
	}
	return parsePayload(data, &f.header)
}
