package workload

import "sync/atomic"

const (
	// newDocumentPercent of the writes of the Edits workload are not based on an earlier version.
	newDocumentPercent = 5
	// maxRegionCount bounds the regions whose clients have a view of their own. Further regions share them.
	maxRegionCount = 8
)

// lastReads holds, by region index, the ID plus 1 of the write of one key that the region's client last read, or 0.
type lastReads [maxRegionCount]atomic.Uint32

// generateValue returns the value of write. In the Edits workload, it also selects the write's base, and overwrites buffer.
func (l *Ledger) generateValue(buffer []byte, write *Write) []byte {
	if l.dataset.Edits == "" {
		return l.dataset.GenerateValue(write.ID)
	}
	if mixBits(l.dataset.Seed+uint64(write.ID))%100 >= newDocumentPercent {
		write.baseNumber = l.lastReads[write.KeyIndex][write.RegionIndex%maxRegionCount].Load()
	}
	// A history has 20 writes on average, so replaying it is cheaper than storing each version.
	history := append(make([]uint32, 0, 128), write.ID)
	for write.baseNumber != 0 {
		write = l.GetWrite(write.baseNumber - 1)
		history = append(history, write.ID)
	}
	return l.dataset.generateDocument(buffer, history)
}

// RecordRead makes write the base of the region's next edits of its key, unless the region has read a later version.
func (l *Ledger) RecordRead(regionIndex int, write *Write) {
	if l.dataset.Edits == "" {
		return
	}
	lastRead := &l.lastReads[write.KeyIndex][regionIndex%maxRegionCount]
	for number := lastRead.Load(); number == 0 || l.GetWrite(number-1).GetVersion() < write.GetVersion(); number = lastRead.Load() {
		lastRead.CompareAndSwap(number, write.ID+1)
	}
}

// recordSavedRead is RecordRead for the region that sent a saved write. If no watch delivers the write, all regions read it at once.
func (l *Ledger) recordSavedRead(write *Write) {
	if write.ScheduledAt != 0 && l.dataset.IsWatched(write.KeyIndex) {
		l.RecordRead(int(write.RegionIndex), write)
		return
	}
	for regionIndex := range maxRegionCount {
		l.RecordRead(regionIndex, write)
	}
}
