package archive

import (
	"errors"
	"fmt"

	"github.com/dosmark/tidemark/internal/model/coverage"
)

// Stats describes what an archive holds.
type Stats struct {
	// OldestCursor is the cursor before the oldest change. The archive may have gaps after it.
	OldestCursor uint64
	// DiskBytes is the size of the finished files.
	DiskBytes int64
	// LacksSpace is true if the free space, and not a limit of the options, decides what is kept, or did so within recopyDelay.
	LacksSpace bool
	// HasUnfitOffer is true if the free space keeps this archive from covering that of another voter.
	HasUnfitOffer bool
	// IsLimitedByMaxBytes is true if the archive lacks changes that are younger than MaxAge because of MaxBytes.
	IsLimitedByMaxBytes bool
	// Coverage is for the comparison with other archives.
	Coverage coverage.Summary
	// EvictedCursorCount counts the cursors that the archive has removed or skipped because of the free space.
	EvictedCursorCount uint64
	// HasPendingCopy is true while another voter has, or may have, changes that this archive lacks and would retain.
	HasPendingCopy bool
	// IsNewDiskTooSmall is true if the copy is pending because the history does not fit.
	IsNewDiskTooSmall bool
	// PendingCursorCount is the number of those changes' cursors, or 0 while the archive starts.
	PendingCursorCount uint64
	// SilentSourceCount is the number of other voters that have not answered the latest call of CopyFiles.
	SilentSourceCount int
	// Failure is the error of the latest call of Maintain, and FailureCount counts such errors.
	Failure      error
	FailureCount int
	// Backlog is the result of GetBacklog.
	Backlog float64
	// TruncatedCursor is 0, or that of the newest retained change that has replaced more values than the archive has kept.
	TruncatedCursor uint64
	// DamagedFileCount is the number of files that wait for a repair.
	DamagedFileCount int
	// Gaps is the changes within the retention that no voter had when the latest call of CopyFiles asked.
	Gaps []Span
}

// GetStats takes time in proportion to the number of files.
func (a *Archive) GetStats() Stats {
	head := a.options.Store.GetHead() // First, as in ListFiles.
	current := a.published.Load()
	stats := Stats{
		OldestCursor: current.durableCursor, Failure: current.failure, FailureCount: current.failureCount,
		LacksSpace: current.lacksSpace || current.hasUnfitOffer, HasUnfitOffer: current.isDiskTooSmall(), EvictedCursorCount: current.evictedCursorCount,
		PendingCursorCount: current.listPendingSpans(head).countCursors(), SilentSourceCount: current.silentSourceCount,
		DamagedFileCount: len(current.unread), Gaps: current.gaps,
	}
	stats.HasPendingCopy = stats.PendingCursorCount > 0 || a.options.MaxBytes > 0 && (current.isNew || current.isStarting(head))
	stats.Coverage = a.buildCoverageSummary(current, head)
	stats.IsNewDiskTooSmall, stats.IsLimitedByMaxBytes = current.isNew && stats.HasUnfitOffer, head.Uptime < current.oversizeUptime
	stats.Backlog, _ = a.GetBacklog()
	if current.unfinished != nil {
		stats.TruncatedCursor = current.unfinished.truncatedCursor
	}
	for _, file := range current.files {
		stats.TruncatedCursor = max(stats.TruncatedCursor, file.truncatedCursor)
		stats.OldestCursor, stats.DiskBytes = min(stats.OldestCursor, file.AfterCursor), stats.DiskBytes+file.getSize()
		if file.isDamaged.Load() {
			stats.DamagedFileCount++
		}
	}
	return stats
}

// GetBacklog returns store.Reader.GetBacklog for the changes that are not archived yet, unless the archive fails or keeps nothing.
func (a *Archive) GetBacklog() (backlog float64, isArchiving bool) {
	current := a.published.Load()
	if current.isRetrying || current.maxSize <= 0 {
		return 0, false
	}
	return a.options.Store.GetBacklog(current.cursor), true
}

// CountGapCursors returns the number of cursors in s.Gaps.
func (s Stats) CountGapCursors() uint64 { return spanSet(s.Gaps).countCursors() }

// CheckCopies returns an error that describes the progress while s.HasPendingCopy.
func (s Stats) CheckCopies() error {
	switch {
	case !s.HasPendingCopy:
		return nil
	case s.IsNewDiskTooSmall:
		return errors.New("the new disk lacks space for the history that the other voters have; enlarge the volume, or lower bytes under [history]")
	case s.PendingCursorCount == 0:
		return errors.New("still loading the history")
	case s.SilentSourceCount > 0:
		return fmt.Errorf("still copying the history: %d cursors remain, and %d of the other voters do not answer", s.PendingCursorCount, s.SilentSourceCount)
	default:
		return fmt.Errorf("still copying the history: %d cursors remain", s.PendingCursorCount)
	}
}

// ListWarnings returns what an operator must know about the archive.
func (s Stats) ListWarnings() (warnings []string) {
	if s.PendingCursorCount > 0 || s.IsNewDiskTooSmall {
		warnings = append(warnings, s.CheckCopies().Error()+"; erase no other voter's disk until that ends")
	}
	if s.LacksSpace {
		warnings = append(warnings, "the disk lacks space, so this voter keeps less history than is configured, or none; enlarge the volume, or lower bytes or min_free_bytes under [history]")
	}
	if s.IsLimitedByMaxBytes {
		warnings = append(warnings, "the archive has reached its size limit, so this voter drops history before its duration ends; raise bytes or lower duration under [history]")
	}
	if s.TruncatedCursor != 0 {
		warnings = append(warnings, fmt.Sprintf("revert may not undo all of the change at cursor %d, whose old values exceed an eighth of the archive's size", s.TruncatedCursor))
	}
	if s.Failure != nil {
		warnings = append(warnings, "this voter cannot archive the history: "+s.Failure.Error())
	}
	if s.DamagedFileCount > 0 {
		warnings = append(warnings, fmt.Sprintf("damaged history files that no other voter has repaired yet: %d", s.DamagedFileCount))
	}
	if len(s.Gaps) > 0 {
		warnings = append(warnings, fmt.Sprintf("the history has a gap: no reachable voter has archived %d of the cursors from %d through %d",
			s.CountGapCursors(), s.Gaps[0].AfterCursor+1, s.Gaps[len(s.Gaps)-1].LastCursor))
	}
	return warnings
}
