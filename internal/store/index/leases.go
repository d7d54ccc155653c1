package index

import (
	"sync/atomic"

	"github.com/tidwall/btree"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/lease"
)

// leaseIndex holds the leases of keys apart from their revisions, so that a key without one takes no memory for it.
type leaseIndex struct {
	// byRevision covers the history too.
	byRevision map[revisionID]int64
	// attachments covers the newest revisions.
	attachments *btree.BTreeG[Attachment]
	// keySets has an element for each lease that has keys and is not fixed.
	keySets map[int64]leaseKeySet
}

type leaseKeySet struct {
	keyCount   int
	generation uint64
}

// lastLeaseGeneration is shared by all indexes, so that one that a snapshot installs repeats no generation.
var lastLeaseGeneration atomic.Uint64

type revisionID struct {
	item    itemID
	version uint64
}

// Attachment is a position in the order of keys by lease. With only LeaseID set, it precedes that lease's keys.
type Attachment struct {
	LeaseID int64
	item    itemID
}

func newLeaseIndex() leaseIndex {
	isLess := func(a, b Attachment) bool { return a.LeaseID < b.LeaseID || a.LeaseID == b.LeaseID && a.item < b.item }
	return leaseIndex{byRevision: map[revisionID]int64{}, keySets: map[int64]leaseKeySet{}, attachments: btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true})}
}

// detachItem takes the newest revision of an item from its lease, because the key changes at version.
func (x *Index) detachItem(newest revisionID, version uint64) {
	attachment := Attachment{x.leases.byRevision[newest], newest.item}
	if _, isDeleted := x.leases.attachments.Delete(attachment); isDeleted {
		x.leases.updateKeySet(attachment.LeaseID, -1)
	}
	x.updateTTLCount(attachment, -1, version)
}

func (l *leaseIndex) updateKeySet(leaseID int64, delta int) {
	if lease.IsTTLDeadline(leaseID) {
		return
	}
	keySet := l.keySets[leaseID]
	if keySet.keyCount += delta; keySet.keyCount == 0 {
		delete(l.keySets, leaseID)
		return
	}
	if delta > 0 {
		keySet.generation = lastLeaseGeneration.Add(1)
	}
	l.keySets[leaseID] = keySet
}

// GetLeaseGeneration returns a number that changes whenever a key is attached to leaseID, or 0 if the lease is fixed or has no key.
func (x *Index) GetLeaseGeneration(leaseID int64) uint64 { return x.leases.keySets[leaseID].generation }

func (x *Index) updateTTLCount(attachment Attachment, delta int, version uint64) {
	if lease.IsTTLDeadline(attachment.LeaseID) {
		l := x.leaves[x.findLeaf(x.getKey(attachment.item))]
		l.ttlCount += delta
		l.changedAt = max(l.changedAt, version)
	}
}

// SetLease gives a lease to the live revision that Set has just added for key.
func (x *Index) SetLease(key []byte, leaseID int64) {
	x.attachItem(x.findItem(key, x.hashKey(key)), leaseID)
}

func (x *Index) attachItem(id itemID, leaseID int64) {
	revision := &x.items.getItem(id).revision
	revision.hasLease = true
	x.leases.byRevision[revisionID{id, revision.Version}] = leaseID
	if _, isReplaced := x.leases.attachments.Set(Attachment{leaseID, id}); !isReplaced {
		x.leases.updateKeySet(leaseID, +1)
	}
	x.updateTTLCount(Attachment{leaseID, id}, +1, revision.Version)
}

// GetLease returns the lease of a retained revision of key, or 0.
func (x *Index) GetLease(key []byte, revision *Revision) int64 {
	if !revision.hasLease {
		return 0
	}
	return x.findLease(key, revision.Version)
}

func (x *Index) findLease(key []byte, version uint64) int64 {
	return x.leases.byRevision[revisionID{x.findItem(key, x.hashKey(key)), version}]
}

// GetMetadata returns the revision's metadata, given the result of Index.GetLease.
func (r *Revision) GetMetadata(leaseID int64) kv.Metadata {
	return kv.Metadata{Version: r.Version, CreateVersion: r.CreateVersion, PutCount: r.PutCount, ValueHash: r.ValueHash, Lease: leaseID}
}

// ScanLeased visits up to maxCount live keys, from next through the lease lastID, and advances next.
func (x *Index) ScanLeased(next *Attachment, lastID int64, maxCount int, visit func(key []byte, metadata kv.Metadata)) (done bool) {
	done = true
	x.leases.attachments.Ascend(*next, func(attachment Attachment) bool {
		if attachment.LeaseID > lastID {
			return false
		}
		if maxCount--; maxCount < 0 {
			*next, done = attachment, false
			return false
		}
		s := x.items.getItem(attachment.item)
		visit(s.getKey(), s.revision.GetMetadata(attachment.LeaseID))
		return true
	})
	return done
}
