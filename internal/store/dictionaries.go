package store

import (
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/store/segment"
)

// The dictionaries of format version 1 hold text of deleted and refused values, so the upgrade
// to version 2 retires them. From then on they are in no snapshot, and every value that
// is sent, received or compacted is encoded without them. Each store deletes them once its
// history from before the upgrade is trimmed and it has rewritten its own values.

// convertValue returns the form in which value is sent or written from h on, or nil if it cannot be decoded any more.
func (h *Head) convertValue(value compression.StoredValue) []byte {
	if h.FormatVersion < batch.FormatVersion2 {
		return value.Data // Release 0.1.0 accepts no other form.
	}
	converted, _ := h.Dictionaries.NormalizeValue(value)
	return converted
}

// planRetirement returns the next segments to compact so that no value needs a
// dictionary. If none remains, it deletes the dictionaries and requests a checkpoint.
func (p *planner) planRetirement() (victims []uint32) {
	if !p.canRetireDictionaries() {
		return nil
	}
	p.filler.fillMutex.Lock() // A fill that began before the upgrade has not converted its values.
	defer p.filler.fillMutex.Unlock()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	base := p.journal.getBase()
	if p.unconvertedIDs == nil {
		p.buffers.sealSegment(&p.buffers.values)
		for id, held := range p.segments {
			if held.Kind == segment.KindValues || id <= base.location.Segment {
				p.unconvertedIDs = append(p.unconvertedIDs, id)
			}
		}
		slices.Sort(p.unconvertedIDs)
	}
	p.unconvertedIDs = slices.DeleteFunc(p.unconvertedIDs, func(id uint32) bool {
		usage := p.index.GetSegmentUsage(id)
		return usage.Bytes == usage.DecodedBytes
	})
	if len(p.unconvertedIDs) == 0 {
		*base.dictionaries = nil // Every later record shares this list.
		p.refreshHead()
		p.unconvertedIDs, p.checkpointRequested = nil, true
	}
	// A checkpoint can free the victims of one compaction before the next begins.
	remainingBytes := max(p.options.CheckpointInterval, base.live.Bytes/liveBytesPerObsoleteByte)
	for _, id := range p.unconvertedIDs {
		if usage := p.index.GetSegmentUsage(id); remainingBytes > 0 && usage.UnreadableCount == 0 {
			victims, remainingBytes = append(victims, id), remainingBytes-usage.Bytes
		}
	}
	return victims
}

func (p *planner) canRetireDictionaries() bool {
	defer p.mutex.RLock().Unlock()
	base := p.journal.getBase()
	return len(*base.dictionaries) > 0 && base.cluster.FormatVersion >= batch.FormatVersion2
}
