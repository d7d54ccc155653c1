package index

// historyID is the sequence number of a history entry. An ID below the start of
// the history, 0 included, means that there is no such entry.
type historyID uint64

// historyEntry is a superseded revision.
//
// The entries of one key form a list with skew-binary jump links (Myers, "An
// applicative random-access stack"). A hot key has tens of thousands of retained
// revisions, and the links find any of them in logarithmic time.
type historyEntry struct {
	revision Revision
	item     itemID
	// Links are distances back from this entry's own ID; 0 means none.
	previousDistance uint32
	jumpDistance     uint32
	jumpLength       uint32 // how many revisions back the jump leads
}

// GetHistoryEnd returns a position in the history for TrimHistory: everything
// that has been superseded so far lies before it.
func (x *Index) GetHistoryEnd() uint64 { return x.history.GetEnd() }

// TrimHistory forgets the revisions before end, and the keys of which only a
// tombstone then remains. It reports false if it must be called again.
func (x *Index) TrimHistory(end uint64) (done bool) {
	var ids [GroupLength]itemID
	start := x.history.GetStart()
	group := ids[:min(GroupLength, max(start, end)-start)]
	for i := range group {
		group[i] = x.history.Get(start + uint64(i)).item
	}
	x.prefetchItems(group)
	for i, id := range group {
		s, sequence := x.items.getItem(id), start+uint64(i)
		revision := &x.history.Get(sequence).revision
		x.addSegmentUsage(int(s.keySize), revision, -1)
		if revision.hasLease {
			delete(x.leases.byRevision, revisionID{id, revision.Version})
		}
		if s.previous == historyID(sequence) && !s.revision.IsLive() {
			x.removeItem(id)
		}
		x.history.RemoveFirst()
	}
	return x.history.GetStart() >= end
}

// getHistoryEntry returns nil if the entry is trimmed or id means none.
func (x *Index) getHistoryEntry(id historyID) *historyEntry {
	if uint64(id) < x.history.GetStart() {
		return nil
	}
	return x.history.Get(uint64(id))
}

func (id historyID) followLink(distance uint32) historyID {
	if distance == 0 {
		return 0
	}
	return id - historyID(distance)
}

// appendHistory copies the revision of item s to the history.
func (x *Index) appendHistory(id itemID, s *item) historyID {
	entry := historyEntry{revision: s.revision, item: id}
	if previous := x.getHistoryEntry(s.previous); previous != nil {
		entry.previousDistance = uint32(x.history.GetEnd() - uint64(s.previous))
		entry.jumpDistance, entry.jumpLength = entry.previousDistance, 1
		target := x.getHistoryEntry(s.previous.followLink(previous.jumpDistance))
		if target != nil && target.jumpLength == previous.jumpLength {
			entry.jumpDistance += previous.jumpDistance + target.jumpDistance
			entry.jumpLength += 2 * previous.jumpLength
		}
	}
	return historyID(x.history.Append(entry))
}

// findLiveRevision returns the revision of item s at cursor, or nil if the key
// does not exist at cursor.
func (x *Index) findLiveRevision(s *item, cursor uint64) *Revision {
	if revision, _ := x.findRevision(s, cursor); revision != nil && revision.IsLive() {
		return revision
	}
	return nil
}

// findRevision returns the revision of item s at cursor, which may be a tombstone, or nil. It also returns the entry before that one.
func (x *Index) findRevision(s *item, cursor uint64) (*Revision, historyID) {
	revision, id := &s.revision, s.previous
	for revision.Version > cursor {
		entry := x.getHistoryEntry(id)
		if entry == nil {
			return nil, 0
		}
		revision = &entry.revision
		jump := id.followLink(entry.jumpDistance)
		if target := x.getHistoryEntry(jump); target != nil && target.revision.Version > cursor {
			id = jump
		} else {
			id = id.followLink(entry.previousDistance)
		}
	}
	return revision, id
}
