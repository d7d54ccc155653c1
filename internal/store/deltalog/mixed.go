package deltalog

import "sort"

// mixedBatches keeps the latest batches that have deltas, but too many whole values for the files. Current subscribers read them.
type mixedBatches struct {
	// batches is in index order, and size is its capacity in bytes.
	batches []mixedBatch
	size    int64
}

type mixedBatch struct {
	index uint64
	data  []byte
}

// appendBatch removes the oldest other batches while size exceeds maxSize.
func (m *mixedBatches) appendBatch(index uint64, data []byte, maxSize int64) {
	m.batches, m.size = append(m.batches, mixedBatch{index, data}), m.size+int64(cap(data))
	for m.size > maxSize && len(m.batches) > 1 {
		m.removeThrough(m.batches[0].index)
	}
}

func (m *mixedBatches) removeThrough(lastIndex uint64) {
	for len(m.batches) > 0 && m.batches[0].index <= lastIndex {
		m.size -= int64(cap(m.batches[0].data))
		m.batches[0], m.batches = mixedBatch{}, m.batches[1:]
	}
}

// findData returns nil if the batch at index is absent.
func (m *mixedBatches) findData(index uint64) []byte {
	i := sort.Search(len(m.batches), func(i int) bool { return m.batches[i].index >= index })
	if i == len(m.batches) || m.batches[i].index != index {
		return nil
	}
	return m.batches[i].data
}
