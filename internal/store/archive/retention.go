package archive

import (
	"cmp"
	"slices"

	"github.com/dosmark/tidemark/internal/store"
)

const (
	// By default the archive leaves a tenth of its file system free, or maxReservedSize if that is less.
	reservedDivisor = 10
	maxReservedSize = 10 << 30
	// The archive is nearly full within this share of its size, which exceeds the file that expiry removes.
	nearlyFullDivisor = minFilesRetained / 2
	// A change refers to the record that it replaced only if that is in the newest eighth of
	// the retention, and otherwise has a copy. So it can be undone for seven eighths of the retention.
	referenceDivisor = 8
)

// enforceRetention removes the oldest files while they exceed a limit, and returns the size that the archive may have.
func (a *Archive) enforceRetention(head *store.Head) (maxSize int64, err error) {
	purgeCursor := head.GetPurgeCursor()
	if len(a.files) > 0 && a.files[0].afterCursor < purgeCursor {
		if err := a.rewindToPurge(head); err != nil {
			return 0, err
		}
	}
	if a.builder != nil && a.builder.afterCursor < purgeCursor {
		a.discardFile()
	}
	a.cursor, a.expiredCursor = max(a.cursor, purgeCursor), max(a.expiredCursor, purgeCursor)

	space, err := a.options.GetSpace()
	if err != nil {
		return 0, err
	}
	size := a.computeSize()
	a.reservedSize = cmp.Or(a.options.MinFreeBytes, min(space.TotalSize/reservedDivisor, maxReservedSize))
	maxSize = min(a.options.MaxBytes, size+space.AvailableSize-a.reservedSize)
	a.lacksSpace = a.options.MaxBytes > 0 && maxSize < a.options.MaxBytes && size >= maxSize-maxSize/nearlyFullDivisor
	for ; len(a.unread) > 0; a.unread = a.unread[1:] {
		unread := &a.unread[0]
		isOldest := len(a.files) == 0 || unread.id < a.files[0].id
		if head.Uptime-unread.lastUptime <= a.options.MaxAge && (size <= maxSize || !isOldest) && unread.afterCursor >= purgeCursor {
			break
		}
		if err := a.directory.Remove(unread.getName()); err != nil {
			return 0, err
		}
		if unread.afterCursor < purgeCursor { // That is only a lower bound, so the file may have had later changes.
			a.startCursor = min(a.startCursor, purgeCursor)
		}
	}
	for len(a.files) > 0 {
		oldest := a.files[0]
		isExpired := head.Uptime-oldest.lastUptime > a.options.MaxAge // Sizes differ among voters, so another may keep what exceeds maxSize.
		if !isExpired && size <= maxSize && oldest.afterCursor >= purgeCursor {
			break
		}
		if err := a.directory.Remove(oldest.getName()); err != nil {
			return 0, err
		}
		if isExpired {
			a.expiredCursor = max(a.expiredCursor, oldest.lastCursor)
		}
		a.files, size, a.startCursor = a.files[1:], size-oldest.getSize(), oldest.lastCursor
	}
	return maxSize, nil
}

// rewindToPurge has the changes after a new purge's cursor archived again, as far as the store still has
// them. They were archived before the purge arrived, and are in files that it removes, or refer to those.
func (a *Archive) rewindToPurge(head *store.Head) error {
	purgeCursor := head.GetPurgeCursor()
	a.discardFile()
	for _, newest := range slices.Backward(a.files) {
		if newest.afterCursor < purgeCursor {
			a.cursor = purgeCursor
		}
		if newest.afterCursor < max(purgeCursor, head.TrimCursor) {
			break
		}
		if err := a.directory.Remove(newest.getName()); err != nil {
			return err
		}
		a.files, a.cursor = slices.Clip(a.files[:len(a.files)-1]), newest.afterCursor
	}
	return nil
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
func (a *Archive) getReferenceCursor(head *store.Head, maxSize int64) uint64 {
	cursor, remainingSize := a.cursor, maxSize/referenceDivisor
	for _, file := range slices.Backward(a.files) {
		remainingSize -= file.getSize()
		if file.lastCursor != cursor || remainingSize < 0 || head.Uptime-file.firstUptime > a.options.MaxAge/referenceDivisor {
			break
		}
		cursor = file.afterCursor
	}
	return cursor
}
