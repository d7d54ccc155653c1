package sequencer

import (
	"math"
	"time"

	"github.com/tidwall/btree"
	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/lease"
)

// leaseTimers holds the exact deadline of each lease that has a row. The row has only an upper bound.
type leaseTimers struct {
	deadlines  map[int64]lease.Milliseconds
	byDeadline *btree.BTreeG[leaseTimer]
	// countByOwner and totalCount count each lease by its weight.
	countByOwner map[identity.Client]int
	totalCount   int
	// lastID is the last ID that this writer chose. Consecutive IDs share the nodes of the table that a batch copies.
	lastID int64
	// stalledTime is ahead of lease.GetStalledTime until the next batch is sealed.
	stalledTime time.Duration
	// sealedClock is the lease clock of the last batch that this writer sealed. expiryLimit is set by LimitExpiry.
	sealedClock, expiryLimit lease.Milliseconds
}

type leaseTimer struct {
	deadline lease.Milliseconds
	id       int64
}

// newLeaseTimers assumes that each lease was renewed just now, as far as its row allows.
func newLeaseTimers(cluster batch.Cluster, clusterID batch.ClusterID, epoch uint64) leaseTimers {
	isLess := func(a, b leaseTimer) bool { return a.deadline < b.deadline || a.deadline == b.deadline && a.id < b.id }
	timers := leaseTimers{
		deadlines:    map[int64]lease.Milliseconds{},
		byDeadline:   btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true}),
		countByOwner: map[identity.Client]int{},
		lastID:       int64(xxh3.HashSeed(clusterID[:], epoch) >> 2),
		stalledTime:  lease.GetStalledTime(cluster.State),
		expiryLimit:  math.MaxInt64,
	}
	for granted := range lease.ListGranted(cluster.State) {
		timers.addLease(granted, min(granted.MaxDeadline, lease.ComputeDeadline(lease.ReadLeaseClock(cluster), granted.TTL)))
	}
	return timers
}

func (t *leaseTimers) addLease(granted lease.Lease, deadline lease.Milliseconds) {
	t.countByOwner[granted.Owner] += granted.GetWeight()
	t.totalCount += granted.GetWeight()
	t.setDeadline(granted.ID, deadline)
}

func (t *leaseTimers) setDeadline(id int64, deadline lease.Milliseconds) {
	t.byDeadline.Delete(leaseTimer{t.deadlines[id], id})
	t.byDeadline.Set(leaseTimer{deadline, id})
	t.deadlines[id] = deadline
}

func (t *leaseTimers) removeLease(granted lease.Lease) {
	t.byDeadline.Delete(leaseTimer{t.deadlines[granted.ID], granted.ID})
	delete(t.deadlines, granted.ID)
	t.totalCount -= granted.GetWeight()
	if t.countByOwner[granted.Owner] -= granted.GetWeight(); t.countByOwner[granted.Owner] == 0 {
		delete(t.countByOwner, granted.Owner)
	}
}
