package archive

import (
	"cmp"
	"slices"

	"github.com/dosmark/tidemark/internal/store"
)

const (
	// The archive is nearly full within this share of its size, which exceeds the file that expiry removes.
	nearlyFullDivisor = minFilesRetained / 2
	// A change refers to the record that it replaced only if that is in the newest eighth of
	// the retention, and otherwise has a copy. So it can be undone for seven eighths of the retention.
	referenceDivisor = 8
)

// enforceRetention sets maxSize, and removes the oldest files while they exceed a limit.
func (a *Archive) enforceRetention(head *store.Head) error {
	if err := a.enforcePurge(head); err != nil {
		return err
	}
	space, err := a.options.GetSpace()
	if err != nil {
		return err
	}
	size := a.computeSize()
	a.reservedSize = cmp.Or(a.options.MinFreeBytes, space.GetReservedSize())
	a.maxSize = min(a.options.MaxBytes, size+space.AvailableSize-a.reservedSize)
	a.lacksSpace = a.options.MaxBytes > 0 && a.maxSize < a.options.MaxBytes && size >= a.maxSize-a.maxSize/nearlyFullDivisor
	for len(a.files) > 0 && (size > a.maxSize || a.isExpired(a.files[0], head)) {
		oldest := a.files[0]
		if err := a.removeFile(oldest); err != nil {
			return err
		}
		if a.isExpired(oldest, head) { // Sizes differ among voters, so another may keep what exceeds maxSize.
			a.expiredCursor = max(a.expiredCursor, oldest.LastCursor)
		}
		size, a.startCursor = size-oldest.getSize(), max(a.startCursor, oldest.LastCursor)
	}
	return a.removeFiles(a.unread, func(file *summary) bool {
		return a.isExpired(file, head) || file.LastCursor < a.startCursor || a.maxSize <= 0
	})
}

func (a *Archive) isExpired(file *summary, head *store.Head) bool {
	return head.Uptime-file.lastUptime > a.options.MaxAge
}

// wouldRetain reports whether enforceRetention would keep a copy of file. So a file that it has removed is not copied again.
func (a *Archive) wouldRetain(file *summary, current *contents, head *store.Head) bool {
	size := file.getSize() + current.getFullFileSize() // That is for the unfinished file.
	for _, held := range current.files {
		if held.LastCursor >= file.LastCursor && !held.hasSameContent(file) {
			size += held.getSize()
		}
	}
	return size <= current.maxSize && !a.isExpired(file, head) && file.AfterCursor >= head.GetPurgeCursor()
}

func (s *state) getFullFileSize() int64 { return min(maxFileSize, s.maxSize/minFilesRetained) }

// enforcePurge removes the files that have purged changes. Later files that were written before the purge arrived can
// refer to records in those, so their changes are archived again, as far as the store still has them.
func (a *Archive) enforcePurge(head *store.Head) error {
	purgeCursor := head.GetPurgeCursor()
	isPurged := func(file *summary) bool { return file.AfterCursor < purgeCursor }
	isNewPurge := a.maxSize > 0 && a.purgeCursor < purgeCursor // After a start, maxSize is 0.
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
