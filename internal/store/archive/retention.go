package archive

import (
	"cmp"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/store"
)

const (
	// The archive is nearly full within this share of its size, which exceeds the file that expiry removes.
	nearlyFullDivisor = minFilesRetained / 2
	// A change refers to the record that it replaced only if that is in the newest eighth of
	// the retention, and otherwise has a copy. So it can be undone for seven eighths of the retention.
	referenceDivisor = 8
	// recopyDelay exceeds the time between two checkpoints of a busy store, over which the free space swings.
	recopyDelay = 10 * time.Minute
	// minSwingSize and the store's size together exceed that swing. It covers the voter's log and the files that wait for a checkpoint.
	minSwingSize = 512 << 20
)

func (a *Archive) enforceRetention(head *store.Head) error {
	if err := a.enforcePurge(head); err != nil {
		return err
	}
	return a.enforceLimits(head)
}

// getCopyLimit bounds the replaced records of one transaction, so that one delete cannot displace the history of all other keys.
func (s *state) getCopyLimit() int64 { return s.maxSize / referenceDivisor }

// enforceLimitsInTransaction is fileBuilder.enforceLimits.
func (a *Archive) enforceLimitsInTransaction() error {
	err := a.enforceLimits(a.options.Store.GetHead())
	a.builder.copyLimit = a.getCopyLimit()
	a.publishContents()
	return err
}

// enforceLimits sets maxSize, and removes the oldest files while they exceed a limit.
func (a *Archive) enforceLimits(head *store.Head) error {
	space, err := a.options.GetSpace()
	if err != nil {
		return err
	}
	size := a.computeSize()
	usableSize := size + space.AvailableSize - cmp.Or(a.options.MinFreeBytes, space.GetReservedSize())
	a.maxSize, a.isLoaded = min(a.options.MaxBytes, usableSize), true
	if a.isShortOfSpace && (head.Uptime >= a.recopyUptime || usableSize > a.shortageSize+minSwingSize+a.options.Store.GetStats().DiskBytes) {
		a.isShortOfSpace, a.recopyUptime = false, 0
	}
	a.lacksSpace = a.options.MaxBytes > 0 && a.maxSize < a.options.MaxBytes && size >= a.maxSize-a.maxSize/nearlyFullDivisor
	for len(a.files) > 0 && (size > a.maxSize || a.isExpired(a.files[0], head)) {
		oldest := a.files[0]
		if err := a.removeFile(oldest); err != nil {
			return err
		}
		if a.isExpired(oldest, head) { // Sizes differ among voters, so another may keep what exceeds maxSize.
			a.expiredCursor = max(a.expiredCursor, oldest.LastCursor)
		} else {
			a.recordEviction(oldest.Span, head)
			if a.maxSize == a.options.MaxBytes {
				a.recordOversize(oldest)
			}
		}
		size, a.startCursor = size-oldest.getSize(), max(a.startCursor, oldest.LastCursor)
	}
	a.options.Store.SetArchiveSize(size)
	a.markUncopiable(a.expiredCursor)
	a.lacksSpace = a.lacksSpace || a.isShortOfSpace
	return a.removeFiles(a.unread, func(file *summary) bool {
		return a.isExpired(file, head) || file.LastCursor < a.startCursor || a.maxSize <= 0
	})
}

// recordEviction notes that span has left the archive because of maxSize.
func (a *Archive) recordEviction(span Span, head *store.Head) {
	if a.options.MaxBytes > 0 && a.maxSize < a.options.MaxBytes {
		a.isShortOfSpace, a.shortageSize = true, a.maxSize
		a.evictedCursorCount += spanSet{span}.subtractSpan(Span{LastCursor: a.evictedCursor}).countCursors()
	}
	a.evictedCursor, a.recopyUptime = max(a.evictedCursor, span.LastCursor), head.Uptime+recopyDelay
	a.markUncopiable(span.LastCursor)
}

// recordOversize notes that MaxBytes excludes file.
func (a *Archive) recordOversize(file *summary) {
	a.oversizeUptime = max(a.oversizeUptime, file.lastUptime+a.options.MaxAge)
}

// getRecentlyEvictedSpan returns the changes that must not be copied yet.
func (s *state) getRecentlyEvictedSpan(head *store.Head) Span {
	if head.Uptime >= s.recopyUptime {
		return Span{}
	}
	return Span{LastCursor: s.evictedCursor}
}

func (a *Archive) isExpired(file *summary, head *store.Head) bool {
	return head.Uptime-file.lastUptime > a.options.MaxAge
}

// wouldRetain reports whether enforceRetention would keep a copy of file, also when the free space next shrinks as it did recently.
func (a *Archive) wouldRetain(file *summary, current *contents, head *store.Head) bool {
	evicted := current.getRecentlyEvictedSpan(head)
	if file.AfterCursor < evicted.LastCursor && len(subtractWholeFiles(Span{evicted.LastCursor, file.LastCursor}, current.files)) == 0 {
		return false
	}
	return a.isWithinLimits(file, current, head, current.maxSize)
}

// isWithinLimits reports whether file is neither too old nor purged, and fits into maxSize beside all newer files.
func (a *Archive) isWithinLimits(file *summary, current *contents, head *store.Head, maxSize int64) bool {
	size := file.getSize() + getFullFileSize(maxSize) // That is for the unfinished file.
	for _, held := range current.files {
		if held.LastCursor >= file.LastCursor && !held.hasSameContent(file) {
			size += held.getSize()
		}
	}
	return size <= maxSize && !a.isExpired(file, head) && file.AfterCursor >= head.GetPurgeCursor()
}

func getFullFileSize(maxSize int64) int64 { return min(maxFileSize, maxSize/minFilesRetained) }

// enforcePurge removes the files that have purged changes. Later files that were written before the purge arrived can
// refer to records in those, so their changes are archived again, as far as the store still has them.
func (a *Archive) enforcePurge(head *store.Head) error {
	purgeCursor := head.GetPurgeCursor()
	isPurged := func(file *summary) bool { return file.AfterCursor < purgeCursor }
	isNewPurge := (a.maxSize > 0 || a.builder != nil) && a.purgeCursor < purgeCursor // After a start, maxSize is 0.
	if isNewPurge || slices.ContainsFunc(a.files, isPurged) {
		a.discardFile()
		if err := a.removeFiles(a.files, func(file *summary) bool { return isPurged(file) || file.AfterCursor >= head.TrimCursor }); err != nil {
			return err
		}
		a.cursor = purgeCursor
		if len(a.files) > 0 {
			a.cursor = a.files[len(a.files)-1].LastCursor
		}
	}
	a.cursor, a.expiredCursor, a.startCursor = max(a.cursor, purgeCursor), max(a.expiredCursor, purgeCursor), max(a.startCursor, purgeCursor)
	if a.purgeCursor < purgeCursor {
		a.oversizeUptime = 0
	}
	a.purgeCursor = purgeCursor
	return a.removeFiles(a.unread, isPurged)
}

func (a *Archive) computeSize() (size int64) {
	if a.builder != nil {
		size = a.builder.writer.GetSize()
	}
	for _, file := range a.files {
		size += file.getSize()
	}
	return size
}

// getReferenceCursor returns a cursor after which every change so far is in a recent file.
func (a *Archive) getReferenceCursor(head *store.Head) uint64 {
	cursor, remainingSize := a.cursor, a.maxSize/referenceDivisor
	for _, file := range slices.Backward(a.files) {
		remainingSize -= file.getSize()
		if file.LastCursor < cursor || file.isDamaged.Load() || remainingSize < 0 || head.Uptime-file.firstUptime > a.options.MaxAge/referenceDivisor {
			break
		}
		cursor = min(cursor, file.AfterCursor)
	}
	return cursor
}
