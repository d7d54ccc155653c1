package index

import "github.com/dosmark/tidemark/internal/model/kv"

// ValueID names one value within one Index, more compactly than its key and
// version do. It stays unambiguous when the item is reused, because the
// versions of the item's next key are greater.
type ValueID struct {
	Version uint64
	item    itemID
}

// SortValueIDs sorts ids by version, stably. It is a radix sort, because a
// comparison sort of 2 million IDs would delay a joiner's copy by 0.4 s.
func SortValueIDs(ids []ValueID) {
	const digitBits, digitMask = 11, 1<<11 - 1
	var varyingBits uint64
	for _, id := range ids {
		varyingBits |= id.Version ^ ids[0].Version
	}
	source, target := ids, make([]ValueID, len(ids))
	for shift := 0; varyingBits>>shift != 0; shift += digitBits {
		var starts [digitMask + 2]int
		for _, id := range source {
			starts[id.Version>>shift&digitMask+1]++
		}
		for digit := range digitMask {
			starts[digit+1] += starts[digit]
		}
		for _, id := range source {
			start := &starts[id.Version>>shift&digitMask]
			target[*start] = id
			*start++
		}
		source, target = target, source
	}
	copy(ids, source)
}

// Value describes the revision that a ValueID names.
type Value struct {
	Revision
	ID         ValueID
	Key        []byte // valid until the index changes
	Superseded bool
}

// FindValue returns the value of key at version, unless it is trimmed or never existed.
func (x *Index) FindValue(key []byte, version uint64) (Value, bool) {
	return x.describeValue(ValueID{Version: version, item: x.findItem(key, x.hashKey(key))})
}

// GetValue is FindValue for an ID, which may be of any age.
func (x *Index) GetValue(id ValueID) (Value, bool) {
	if !x.items.hasItem(id.item) {
		return Value{}, false
	}
	return x.describeValue(id)
}

func (x *Index) describeValue(id ValueID) (Value, bool) {
	s, revision := x.findValueRevision(id)
	if revision == nil {
		return Value{}, false
	}
	return Value{Revision: *revision, ID: id, Key: s.getKey(), Superseded: revision != &s.revision}, true
}

// SetLocation moves the value named by id, which must exist and not be empty. The
// copy at location may be another stored form of it, and has storedSize bytes.
func (x *Index) SetLocation(id ValueID, location Location, storedSize uint32) {
	x.updateValue(id, func(revision *Revision) {
		revision.Location, revision.IsUnreadable = location, false
		revision.SetSizes(int(revision.ValueSize), int(storedSize))
	})
}

// SetUnreadable sets IsUnreadable of the value named by id, which must have a location.
func (x *Index) SetUnreadable(id ValueID, isUnreadable bool) {
	x.updateValue(id, func(revision *Revision) { revision.IsUnreadable = isUnreadable })
}

// SetSecureHash sets SecureHash of the value named by id, which must exist and not be empty.
func (x *Index) SetSecureHash(id ValueID, hash kv.SecureHash) {
	x.updateValue(id, func(revision *Revision) { revision.SecureHash = hash })
}

func (x *Index) updateValue(id ValueID, update func(*Revision)) {
	s, revision := x.findValueRevision(id)
	account := func(sign int64) {
		x.addSegmentUsage(int(s.keySize), revision, sign)
		if revision == &s.revision {
			x.addTotals(int(s.keySize), revision, sign)
		}
	}
	account(-1)
	update(revision)
	account(+1)
}

func (x *Index) findValueRevision(id ValueID) (*item, *Revision) {
	s := x.items.getItem(id.item)
	if revision := x.findLiveRevision(s, id.Version); revision != nil && revision.Version == id.Version {
		return s, revision
	}
	return s, nil
}

// Sweep is the progress of a pass over all revisions in memory order, which is
// an order of magnitude faster than key order. The zero value starts a pass.
type Sweep struct {
	// IncludeHistory extends the pass to superseded revisions. They come last,
	// so a revision that is superseded during the pass is seen at least once.
	IncludeHistory bool
	nextItem       itemID
	nextHistory    uint64
}

// SweepValues visits those of the next maxCount revisions that have a non-empty
// value, and reports whether the pass is complete.
func (x *Index) SweepValues(sweep *Sweep, maxCount int, visit func(ValueID, *Revision)) (done bool) {
	visitIfNotEmpty := func(id itemID, revision *Revision) {
		if revision.ValueSize != 0 {
			visit(ValueID{Version: revision.Version, item: id}, revision)
		}
	}
	sweep.nextHistory = max(sweep.nextHistory, x.history.GetStart())
	for range maxCount {
		switch {
		case sweep.nextItem < x.items.getEnd():
			id, found := x.items.findItemBefore(sweep.nextItem, (sweep.nextItem/chunkWordCount+1)*chunkWordCount)
			if sweep.nextItem = id; found {
				visitIfNotEmpty(id, &x.items.getItem(id).revision)
				sweep.nextItem++
			}
		case sweep.IncludeHistory && sweep.nextHistory < x.history.GetEnd():
			entry := x.history.Get(sweep.nextHistory)
			visitIfNotEmpty(entry.item, &entry.revision)
			sweep.nextHistory++
		default:
			return true
		}
	}
	return false
}
