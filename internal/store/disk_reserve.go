package store

import (
	"fmt"
	"math"
	"syscall"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/signing"
)

// The store frees space only by writing, so a full disk would stay full. New data therefore waits for the maintenance
// while the free space is within a reserve. See journal/bugs/K1073-slow-voter-fills-its-disk.md.
const (
	// reservedSegmentCount is for the open segments, and the copies of one victim.
	reservedSegmentCount = 4
	// reservedCheckpointCount allows for a checkpoint that exceeds its estimate.
	reservedCheckpointCount = 2
	// A share of the file system is reserved for other files that grow meanwhile, such as a voter's log.
	reservedShareDivisor, maxReservedShareSize = 32, 1 << 30
	// minShareSegmentCount makes that share exceed one file of a voter's log, on a small file system too.
	minShareSegmentCount = 6
	// maxRefusalShareSize limits the part of that share in which new data is refused rather than delayed.
	maxRefusalShareSize = 128 << 20
)

// Apply makes the next saved batch visible, atomically, and retains its bytes.
// It checks the cluster ID, the hash chain and the state digest first (I8);
// after an error nothing has changed. It touches the disk only if Maintain has fallen
// Options.MaxBacklogLength segments behind, or to restore the reserve if b begins a segment.
func (s *Store) Apply(b batch.Batch) error {
	if err := s.restoreReserve(&s.buffers.log); err != nil {
		return err
	}
	return s.verifyAndApply(b, nil)
}

// ApplySigned is Apply for a batch whose signature the caller has verified. GetProof then returns it.
// GetDiskError also reports its refusal for lack of space, because a feed only retries (K1430).
func (s *Store) ApplySigned(b batch.Batch, signature *signing.Signature) error {
	if err := s.restoreReserve(&s.buffers.log); err != nil {
		s.reportRefusal(err)
		return err
	}
	return s.verifyAndApply(b, signature)
}

// FillValues is filler.FillValues, which first restores the reserve if records begins a segment.
func (s *Store) FillValues(records []kv.Record) error {
	if err := s.restoreReserve(&s.buffers.values); err != nil {
		return fmt.Errorf("%w: %w", ErrBacklogFull, err)
	}
	return s.filler.FillValues(records)
}

// restoreReserve runs the maintenance until the reserve is free. If that is idle first or fails, the caller may use the
// reserve, except for its last part while history beyond the retention will be trimmed later. It then returns ENOSPC.
func (s *Store) restoreReserve(target *openSegment) error {
	if s.options.GetDiskSpace == nil || s.buffers.isOpen(target) {
		return nil
	}
	for hasMore := true; s.planner.measureReserveDeficit(maxReservedShareSize) > 0; {
		if !hasMore {
			// The archive yields only to bytes that are written, so a refusal would keep it from doing so (K1374).
			if s.planner.measureReserveDeficit(maxRefusalShareSize) <= s.archivePin.archiveSize.Load() || s.checkExcessHistory() == nil {
				return nil
			}
			s.trimPinnedHistory()
			return s.checkExcessHistory()
		}
		var err error
		if hasMore, err = s.runMaintenance(true); err != nil {
			s.reportFailure(err)
			break
		}
	}
	return nil
}

// trimPinnedHistory enforces the retention's limits despite the pins of reads, subscribers and exports, so that none of them stops Apply.
func (m *maintainer) trimPinnedHistory() {
	m.maintenanceMutex.Lock()
	defer m.maintenanceMutex.Unlock()
	if _, isCheckpointing := m.task.(*checkpoint); !isCheckpointing && !m.closed.Load() {
		m.trimmer.ignoresPins = true
		m.trimHistory()
		m.trimmer.ignoresPins = false
	}
}

func (w *writeBuffers) isOpen(target *openSegment) bool {
	defer w.mutex.RLock().Unlock()
	return target.segment != nil
}

// checkExcessHistory returns ENOSPC if Retention.MinAge or a pin holds more than a segment beyond the retention's limits.
func (s *state) checkExcessHistory() error {
	defer s.mutex.RLock().Unlock()
	base, newest, retention := s.journal.getBase(), s.journal.getNewest(), &s.options.Retention
	size, changeCount := newest.totalBytes-base.totalBytes, newest.totalChanges-base.totalChanges
	allowedSize := min(float64(retention.MaxBytes), float64(size)*float64(retention.MaxChanges)/float64(max(changeCount, 1)))
	if excessSize := size - int64(allowedSize); excessSize > s.options.SegmentSize {
		return fmt.Errorf("the disk is nearly full until %d bytes beyond the retention are trimmed: %w", excessSize, syscall.ENOSPC)
	}
	return nil
}

// measureFreeSize returns the bytes that are free once the sealed segments and a checkpoint are written, and the size of the file system.
// Without Options.GetDiskSpace, or if that fails, the space is unlimited.
func (p *planner) measureFreeSize() (freeSize, totalSize int64) {
	if p.options.GetDiskSpace == nil {
		return math.MaxInt64, 0
	}
	space, err := p.options.GetDiskSpace()
	if err != nil {
		return math.MaxInt64, 0
	}
	estimatedSize := p.estimateCheckpointSize()
	defer p.mutex.RLock().Unlock()
	freeSize = space.AvailableSize - reservedCheckpointCount*max(estimatedSize, p.checkpointSize)
	for _, sealed := range p.buffers.sealed {
		freeSize -= sealed.GetSize()
	}
	return freeSize, space.TotalSize
}

// measureReserveDeficit returns the bytes by which the reserve exceeds the free space. It is not positive if the reserve is free.
func (p *planner) measureReserveDeficit(maxShareSize int64) int64 {
	freeSize, totalSize := p.measureFreeSize()
	shareSize := max(min(totalSize/reservedShareDivisor, maxShareSize), minShareSegmentCount*p.options.SegmentSize)
	return reservedSegmentCount*p.options.SegmentSize + shareSize - freeSize
}
