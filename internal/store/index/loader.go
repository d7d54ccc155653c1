package index

// Loader builds an index from keys in ascending order, several times faster than Set.
type Loader struct {
	index *Index
	// The pending items are not in the hash table yet: they are inserted as a group.
	pendingItems  []itemID
	pendingHashes []uint64
}

// NewLoader returns a loader without keys.
func NewLoader() *Loader { return &Loader{index: New()} }

// AppendKey adds a live key that is greater than all earlier ones.
func (l *Loader) AppendKey(key []byte, revision Revision, leaseID int64) {
	x := l.index
	id, last := x.addItem(key, revision), len(x.leaves)-1
	x.insertAt(last, len(x.leaves[last].items), id)
	if leaseID != 0 {
		x.attachItem(id, leaseID)
	}
	l.pendingItems, l.pendingHashes = append(l.pendingItems, id), append(l.pendingHashes, x.hashKey(key))
	if len(l.pendingItems) == GroupLength {
		l.insertPending()
	}
}

// GetIndex returns the index of the keys that were appended.
func (l *Loader) GetIndex() *Index {
	l.insertPending()
	return l.index
}

func (l *Loader) insertPending() {
	l.index.table.Prefetch(l.pendingHashes)
	for i, id := range l.pendingItems {
		l.index.table.Insert(l.pendingHashes[i], id)
	}
	l.pendingItems, l.pendingHashes = l.pendingItems[:0], l.pendingHashes[:0]
}
