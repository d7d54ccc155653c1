package sequencer

import (
	"bytes"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/lease"
)

// Expiry is paced, because every node applies its deletes before the writes that follow them (I12).
// Removing a lease costs 1, and deleting a key 1 for each expiryCostSize bytes that it begins.
const (
	expiryCostSize = 256
	// Each expiryInterval allows a cost of expiryAllowance.
	expiryInterval        = 4 * time.Millisecond
	expiryAllowance       = 250
	searchRestartInterval = 100 * time.Millisecond
	// maxAtomicKeyCount is the number of keys of one lease that are deleted at one cursor.
	maxAtomicKeyCount = kv.MaxOperationCount
	// maxPendingExpiryCost bounds the keys that visitLeased passes over because their deletes are not saved yet.
	maxPendingExpiryCost = 8192
	// maxScannedKeyCount bounds them even if a client has deleted more. Scanning scannedKeysPerCost of them costs 1.
	maxScannedKeyCount = 2 * maxPendingExpiryCost
	scannedKeysPerCost = 32
)

// expiryPacer is the state of ExpireLeases between calls.
type expiryPacer struct {
	// allowance is what remains until refillTime. A large lease makes it negative.
	allowance  int
	refillTime time.Duration
	// hasDueKeys is true if the last search for the keys of fixed leases may have left some.
	hasDueKeys bool
	// That search resumes at the lease with nextDeadline, to skip the keys whose deletes are
	// pending. At restartTime it starts over, for keys that were saved after their deadline.
	nextDeadline lease.Milliseconds
	restartTime  time.Duration
}

// ExpireLeases deletes a bounded number of the keys whose leases have ended. emit is as for Add.
func (s *Sequencer) ExpireLeases(emit func(batch.Batch)) {
	uptime, pacer := s.builder.GetCluster().Uptime, &s.expiry
	if uptime >= pacer.refillTime {
		pacer.allowance, pacer.refillTime = min(pacer.allowance, 0), uptime+expiryInterval
		if s.state.older.expiryCost+s.state.newer.expiryCost < maxPendingExpiryCost {
			pacer.allowance += expiryAllowance
			s.expireFixedLeases()
			s.sealIfFull(emit)
		}
	}
	for pacer.allowance > 0 && s.hasDueLease() {
		first, _ := s.leases.byDeadline.Min()
		s.expireGrantedLease(first.id)
		s.sealIfFull(emit)
	}
}

// GetExpiryDelay returns the time after which ExpireLeases can continue, if it has left any work.
func (s *Sequencer) GetExpiryDelay() (delay time.Duration, hasWork bool) {
	return s.expiry.refillTime - s.builder.GetCluster().Uptime, s.expiry.hasDueKeys || s.hasDueLease()
}

func (s *Sequencer) hasDueLease() bool {
	first, exists := s.leases.byDeadline.Min()
	return exists && first.deadline <= lease.RoundDown(s.builder.GetCluster().Uptime)
}

// expireFixedLeases leaves half of the allowance to granted leases that are due.
func (s *Sequencer) expireFixedLeases() {
	allowance := s.expiry.allowance
	if s.hasDueLease() {
		allowance -= expiryAllowance / 2
	}
	var deletes []batch.Change
	s.expiry.hasDueKeys = false
	uptime := s.builder.GetCluster().Uptime
	if uptime >= s.expiry.restartTime {
		s.expiry.nextDeadline, s.expiry.restartTime = 0, uptime+searchRestartInterval
	}
	s.state.visitLeased(lease.GetFixedID(s.expiry.nextDeadline), lease.GetFixedID(lease.RoundDown(uptime)), maxScannedKeyCount, func(record kv.Record) bool {
		s.expiry.nextDeadline, _ = lease.ParseFixedID(record.Lease)
		if s.expiry.hasDueKeys = allowance <= 0; !s.expiry.hasDueKeys {
			deletes, allowance = append(deletes, newDelete(record)), allowance-getExpiryCost(record.Key)
		}
		return !s.expiry.hasDueKeys
	})
	s.appendExpiry(deletes)
}

func (s *Sequencer) expireGrantedLease(id int64) {
	var deletes []batch.Change
	listedKeys, hasMore := map[string]bool{}, false
	scannedCount := s.state.visitLeased(id, id, maxScannedKeyCount, func(record kv.Record) bool {
		if !listedKeys[string(record.Key)] {
			if hasMore = len(deletes) == maxAtomicKeyCount; !hasMore {
				deletes, listedKeys[string(record.Key)] = append(deletes, newDelete(record)), true
			}
		}
		return !hasMore
	})
	s.appendExpiry(deletes)
	s.chargeExpiry(1 + scannedCount/scannedKeysPerCost)
	if granted, _ := lease.FindGranted(s.builder.GetCluster().State, id); hasMore || scannedCount == maxScannedKeyCount {
		s.endLease(granted)
	} else {
		s.builder.ChangeState(lease.NewRemoval(id))
		s.leases.removeLease(granted)
	}
}

func newDelete(record kv.Record) batch.Change {
	return batch.Change{Record: kv.Record{Key: record.Key}, Previous: record.Metadata}
}

// appendExpiry appends an entry that answers no request. deletes may repeat a key.
func (s *Sequencer) appendExpiry(deletes []batch.Change) {
	if len(deletes) == 0 {
		return
	}
	slices.SortFunc(deletes, func(a, b batch.Change) int { return bytes.Compare(a.Key, b.Key) })
	deletes = slices.CompactFunc(deletes, func(a, b batch.Change) bool { return bytes.Equal(a.Key, b.Key) })
	entry := batch.Entry{RequestResult: batch.RequestResult{Cursor: s.builder.GetCursor() + 1}}
	s.builder.AppendEntry(entry, deletes)
	s.state.addEntry(s.getOpenIndex(), &entry, deletes, nil)
	for i := range deletes {
		s.chargeExpiry(getExpiryCost(deletes[i].Key))
	}
}

func getExpiryCost(key []byte) int { return 1 + len(key)/expiryCostSize }

func (s *Sequencer) chargeExpiry(cost int) {
	s.expiry.allowance -= cost
	s.state.newer.expiryCost += cost
}
