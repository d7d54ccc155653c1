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
	converted, _ := h.Dictionaries.RemoveDictionary(value)
	return converted
}

// planRetirement returns the next segments to compact so that no value needs a
// dictionary. If none remains, it deletes the dictionaries and requests a checkpoint.
func (s *Store) planRetirement() (victims []uint32) {
	if !s.canRetireDictionaries() {
		return nil
	}
	s.fillMutex.Lock() // A fill that began before the upgrade has not converted its values.
	defer s.fillMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	m, base := &s.maintenance, s.journal.getBase()
	if m.unconvertedIDs == nil {
		s.sealSegment(&s.buffers.values)
		for id, held := range s.segments {
			if held.Kind == segment.KindValues || id <= base.location.Segment {
				m.unconvertedIDs = append(m.unconvertedIDs, id)
			}
		}
		slices.Sort(m.unconvertedIDs)
	}
	m.unconvertedIDs = slices.DeleteFunc(m.unconvertedIDs, func(id uint32) bool {
		usage := s.index.GetSegmentUsage(id)
		return usage.Bytes == usage.DecodedBytes
	})
	if len(m.unconvertedIDs) == 0 {
		*base.dictionaries = nil // Every later record shares this list.
		s.refreshHead()
		m.unconvertedIDs, m.checkpointRequested = nil, true
	}
	// A checkpoint can free the victims of one compaction before the next begins.
	remainingBytes := max(s.options.CheckpointInterval, base.live.Bytes/liveBytesPerObsoleteByte)
	for _, id := range m.unconvertedIDs {
		if usage := s.index.GetSegmentUsage(id); remainingBytes > 0 && usage.UnreadableCount == 0 {
			victims, remainingBytes = append(victims, id), remainingBytes-usage.Bytes
		}
	}
	return victims
}

func (s *Store) canRetireDictionaries() bool {
	defer s.mutex.RLock().Unlock()
	base := s.journal.getBase()
	return len(*base.dictionaries) > 0 && base.cluster.FormatVersion >= batch.FormatVersion2
}
