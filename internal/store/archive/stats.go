package archive

import "fmt"

// Stats describes what an archive holds.
type Stats struct {
	// OldestCursor is the cursor before the oldest change. The archive may have gaps after it.
	OldestCursor uint64
	// DiskBytes is the size of the finished files.
	DiskBytes int64
	// LacksSpace is true if the free space, and not a limit of the options, decides what is kept.
	LacksSpace bool
	// Failure is the error of the latest call of Maintain, and FailureCount counts such errors.
	Failure      error
	FailureCount int
	// Backlog is the result of GetBacklog.
	Backlog float64
	// DamagedFileCount is the number of files that wait for a repair.
	DamagedFileCount int
	// Gaps is the changes within the retention that no voter had when the latest call of CopyFiles asked.
	Gaps []Span
}

// GetStats takes time in proportion to the number of files.
func (a *Archive) GetStats() Stats {
	current := a.published.Load()
	stats := Stats{
		OldestCursor: current.durableCursor, LacksSpace: current.lacksSpace, Failure: current.failure, FailureCount: current.failureCount,
		DamagedFileCount: len(current.unread), Gaps: current.gaps,
	}
	stats.Backlog, _ = a.GetBacklog()
	for _, file := range current.files {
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
func (s Stats) CountGapCursors() (count uint64) {
	for _, gap := range s.Gaps {
		count += gap.LastCursor - gap.AfterCursor
	}
	return count
}

// ListWarnings returns what an operator must know about the archive.
func (s Stats) ListWarnings() (warnings []string) {
	if s.LacksSpace {
		warnings = append(warnings, "the disk lacks space, so this voter keeps less history than is configured, or none; free some, or lower bytes or min_free_bytes under [history]")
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
