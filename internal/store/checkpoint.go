package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/dosmark/tidemark/internal/store/segment"
)

const (
	// estimatedItemSize is about what a checkpoint needs for a key or a request.
	estimatedItemSize = 32
	// journalBytesPerCheckpointByte bounds what checkpoints add to the write load.
	journalBytesPerCheckpointByte = 4
	// liveBytesPerObsoleteByte, with minGarbagePercent, keeps a small disk within 1.5 times the live data.
	liveBytesPerObsoleteByte = 8
	// spareBytesPerObsoleteByte leaves a quarter of the spare space free, since other garbage takes up to half.
	spareBytesPerObsoleteByte = 4
	// maxReplayIntervals, times Options.CheckpointInterval, keeps restarts quick at any data size.
	maxReplayIntervals = 8
	// Small changes cost more to replay than their size suggests: each as much as
	// loading several keys from a checkpoint. So their number is bounded too, by the
	// greater of CheckpointInterval / minChangeSize and the keys / keysPerReplayedChange.
	minChangeSize         = 128
	keysPerReplayedChange = 4
)

// checkpoint writes the index at the trim point. Recovery replays the retained
// batches on top of it, which restores the history too.
//
// The file's body is the chunks of a snapshot, with value locations. Its footer
// is the ID of the first log segment to replay, in 4 bytes.
type checkpoint struct {
	planner *planner
	name    segment.Name
	encoder *cutEncoder
	writer  *segment.Writer // nil once finished
	// obsolete is the segments that nothing referred to at the start. Nothing can
	// come to refer to them, so only older checkpoints need them.
	obsolete []*segment.Segment
	// obsoletePrefix is such a part of a segment, or empty.
	obsoletePrefix segment.Range
}

// isCheckpointDue weighs the cost of a checkpoint against the replay that it
// saves and the space that it frees.
func (p *planner) isCheckpointDue(trimmed []trimmedSegment) bool {
	minBytes, obsoleteLimit := p.getMinCheckpointGain(), p.getObsoleteLimit(trimmed)
	defer p.mutex.RLock().Unlock()
	base := p.journal.getBase()
	previous := &p.checkpointCut
	isReached := func(amount, threshold int64) bool {
		return amount >= threshold-p.drawJitter(threshold/4, uint64(previous.totalBytes))
	}
	return isReached(sumObsoleteBytes(trimmed), obsoleteLimit) ||
		isReached(base.totalBytes-previous.totalBytes, max(minBytes, maxReplayIntervals*p.options.CheckpointInterval)) ||
		isReached(base.totalChanges-previous.totalChanges, max(1, p.options.CheckpointInterval/minChangeSize, base.live.Count/keysPerReplayedChange))
}

func sumObsoleteBytes(trimmed []trimmedSegment) (obsoleteBytes int64) {
	for _, candidate := range trimmed {
		if candidate.liveBytes == 0 {
			obsoleteBytes += candidate.cost
		}
	}
	return obsoleteBytes
}

func (p *planner) getMinCheckpointGain() int64 {
	return max(p.options.CheckpointInterval, journalBytesPerCheckpointByte*p.estimateCheckpointSize())
}

// getObsoleteLimit returns the size of the obsolete segments at which a checkpoint is due at the latest.
// On a small disk it follows the spare space, so that space remains for the writes during a slow checkpoint.
func (p *planner) getObsoleteLimit(trimmed []trimmedSegment) int64 {
	limit := max(p.getMinCheckpointGain(), p.GetHead().LiveBytes/liveBytesPerObsoleteByte)
	if p.options.GetSpareDiskSize == nil {
		return limit
	}
	minLimit := max(p.options.CheckpointInterval/spareBytesPerObsoleteByte, journalBytesPerCheckpointByte*p.estimateCheckpointSize())
	freeSize, _ := p.measureFreeSize() // The copies of a compaction must fit, since its victims stay until the checkpoint.
	return min(limit, max(minLimit, p.measureSpareBytes(trimmed)/spareBytesPerObsoleteByte), max(freeSize/2, p.options.SegmentSize, p.estimateCheckpointSize()))
}

func (p *planner) estimateCheckpointSize() int64 {
	defer p.mutex.RLock().Unlock()
	return estimatedItemSize * (p.journal.getBase().live.Count + int64(p.requests.GetLength()+p.retainedRequests.GetUsage(nil).TotalCount))
}

func (p *planner) startCheckpoint() (task, error) {
	c := &checkpoint{planner: p}
	// A segment that the index does not refer to yet must be neither obsolete nor older than the checkpoint.
	p.filler.appendMutex.Lock()
	for _, candidate := range p.listTrimmedSegments() {
		if candidate.liveBytes == 0 && p.staged == nil {
			c.obsolete = append(c.obsolete, candidate.Segment)
		}
	}
	prefix := p.findTrimmedPrefix()
	p.mutex.Lock()
	if prefix.Segment != nil && p.staged == nil && p.index.GetSegmentUsage(prefix.Segment.ID).Count == 0 {
		c.obsoletePrefix = prefix
	}
	// Values that are filled from now on go to segments with higher IDs than the
	// checkpoint's, which recovery replays.
	p.buffers.sealSegment(&p.buffers.values)
	c.name = p.buffers.allocateName(segment.KindCheckpoint)
	c.encoder = p.newCutEncoder(p.journal.getBase())
	p.mutex.Unlock()
	p.filler.appendMutex.Unlock()
	c.encoder.withLocations, c.encoder.withRequests = true, p.options.TrackRequests

	var err error
	if c.writer, err = p.directory.Create(c.name); err != nil {
		return nil, err
	}
	return c, nil
}

func (c *checkpoint) runStep() (done bool, err error) {
	data, err := c.encoder.encodeChunk()
	if errors.Is(err, io.EOF) {
		return true, c.commitFile()
	}
	c.writer.Append(data)
	return false, err
}

func (c *checkpoint) discardWork() {
	if c.writer != nil {
		c.writer.Abort()
	}
}

// commitFile orders the disk changes so that a crash between any two leaves a
// checkpoint with all of its segments: first the segments that the new one refers
// to, then the new one, and last the removal of what only older ones need.
func (c *checkpoint) commitFile() error {
	p, writer := c.planner, c.writer
	if err := p.buffers.syncSegments(); err != nil {
		return err
	}
	c.writer = nil
	if err := writer.Finish(binary.LittleEndian.AppendUint32(nil, c.encoder.cut.location.Segment)); err != nil {
		return err
	}
	if err := p.directory.Sync(); err != nil {
		return errors.Join(err, p.directory.Remove(c.name))
	}
	p.checkpoints = append(p.checkpoints, c.name)
	p.checkpointRequired, p.checkpointRequested, p.checkpointCut = false, false, c.encoder.cut
	p.mutex.Lock()
	p.checkpointID, p.replayLogID, p.checkpointSize = c.name.ID, c.encoder.cut.location.Segment, writer.GetSize()
	p.counters.CheckpointCount++
	for _, obsolete := range c.obsolete {
		if usage := p.index.GetSegmentUsage(obsolete.ID); usage.Count != 0 {
			panic(fmt.Sprintf("%d values are still in %v, which is about to be removed", usage.Count, obsolete.Name))
		}
		delete(p.segments, obsolete.ID)
	}
	p.mutex.Unlock()

	// A file that cannot be removed is found again by the next Open.
	var err error
	for ; len(p.checkpoints) > 1; p.checkpoints = p.checkpoints[1:] {
		err = errors.Join(err, p.directory.Remove(p.checkpoints[0]))
	}
	for _, obsolete := range c.obsolete {
		err = errors.Join(err, obsolete.Remove())
	}
	if prefix := c.obsoletePrefix; prefix.Segment != nil {
		err = errors.Join(err, p.ignoreCorruption(prefix.Segment.Name, prefix.Segment.ErasePrefix(prefix.Size)))
	}
	return err
}
