package sequencer

import (
	"bytes"
	"errors"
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
	expiryInterval  = 4 * time.Millisecond
	expiryAllowance = 250
	// The searches for expired keys start over after searchRestartInterval, one of them at the deadline of recentExpiryAge ago.
	searchRestartInterval lease.Milliseconds = 100
	recentExpiryAge                          = 2 * searchRestartInterval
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
	// hasDueKeys is true if the last search for the keys with a TTL may have left some.
	hasDueKeys bool
	// Two such searches resume at these deadlines, to skip the keys whose deletes are pending.
	// They start over at restartTime of the TTL clock, for keys that were saved after their deadline.
	oldest, recent, restartTime lease.Milliseconds
}

// ExpireLeases deletes a bounded number of the keys whose leases have ended. emit is as for Add.
func (s *Sequencer) ExpireLeases(emit func(batch.Batch)) {
	uptime, pacer := s.builder.GetCluster().Uptime, &s.expiry
	if uptime >= pacer.refillTime {
		pacer.allowance, pacer.refillTime = min(pacer.allowance, 0), uptime+expiryInterval
		if s.state.older.expiryCost+s.state.newer.expiryCost < maxPendingExpiryCost {
			pacer.allowance += expiryAllowance
			s.expireKeysWithTTL()
			s.closeUnusedGap()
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
	return exists && first.deadline <= s.getLastDueDeadline()
}

// expireKeysWithTTL leaves half of the allowance to granted leases that are due. The keys that have just
// expired get half of the rest, so that watchers do not wait for the backlog of an earlier deadline.
func (s *Sequencer) expireKeysWithTTL() {
	pacer, now, reserve := &s.expiry, s.readTTLClock().Time, 0
	if s.hasDueLease() {
		reserve = expiryAllowance / 2
	}
	if now >= pacer.restartTime {
		pacer.oldest, pacer.recent, pacer.restartTime = 0, now-recentExpiryAge, now+searchRestartInterval
	}
	if pacer.hasDueKeys && pacer.oldest < pacer.recent {
		s.searchExpiredKeys(&pacer.recent, (pacer.allowance-reserve)/2)
	}
	pacer.hasDueKeys = s.searchExpiredKeys(&pacer.oldest, pacer.allowance-reserve)
}

// searchExpiredKeys deletes expired keys from the deadline at position on, up to a cost of allowance, and advances position.
func (s *Sequencer) searchExpiredKeys(position *lease.Milliseconds, allowance int) (hasMore bool) {
	var deletes []batch.Change
	s.state.visitLeased(lease.EncodeTTLDeadline(*position), lease.EncodeTTLDeadline(s.readTTLClock().Time), maxScannedKeyCount, func(record kv.Record) bool {
		*position, _ = lease.DecodeTTLDeadline(record.Lease)
		hasMore = allowance <= 0
		if !hasMore {
			deletes = append(deletes, newDelete(record))
			allowance -= getExpiryCost(record.Key)
		}
		return !hasMore
	})
	s.chargeExpiry(s.appendExpiry(deletes))
	return hasMore
}

// executeUnexpired executes a transaction after deleting the expired keys that it depends on. Its
// entry then follows from the state at the previous cursor alone, as that of any other transaction does.
func (s *Sequencer) executeUnexpired(write *incomingWrite, scans *scanSet) (conditionsHold bool, err error) {
	for {
		conditionsHold, err = s.executor.executeTransaction(write, scans, s.builder.GetCursor()+1, s.readTTLClock())
		for i := range s.executor.expired {
			scans.observeRecord(s.executor.expired[i].Record)
		}
		hasDeleted := s.appendExpiry(s.executor.expired) > 0
		if !hasDeleted || errors.Is(err, errScanMissing) || errors.Is(err, errScanOutdated) {
			return conditionsHold, err
		}
	}
}

func (s *Sequencer) expireGrantedLease(id int64) {
	var deletes []batch.Change
	listedKeys, hasMore := map[string]bool{}, false
	scannedCount := s.state.visitLeased(id, id, maxScannedKeyCount, func(record kv.Record) bool {
		if !listedKeys[string(record.Key)] {
			hasMore = len(deletes) == maxAtomicKeyCount
			if !hasMore {
				deletes = append(deletes, newDelete(record))
				listedKeys[string(record.Key)] = true
			}
		}
		return !hasMore
	})
	s.chargeExpiry(s.appendExpiry(deletes) + 1 + scannedCount/scannedKeysPerCost)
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

// appendExpiry appends an entry that answers no request, and returns its cost. deletes may repeat a key.
func (s *Sequencer) appendExpiry(deletes []batch.Change) (cost int) {
	if len(deletes) == 0 {
		return 0
	}
	slices.SortFunc(deletes, func(a, b batch.Change) int { return bytes.Compare(a.Key, b.Key) })
	deletes = slices.CompactFunc(deletes, func(a, b batch.Change) bool { return bytes.Equal(a.Key, b.Key) })
	entry := batch.Entry{RequestResult: batch.RequestResult{Cursor: s.builder.GetCursor() + 1}}
	s.builder.AppendEntry(entry, deletes)
	s.state.addEntry(s.getOpenIndex(), &entry, deletes, nil)
	for i := range deletes {
		cost += getExpiryCost(deletes[i].Key)
	}
	return cost
}

func getExpiryCost(key []byte) int { return 1 + len(key)/expiryCostSize }

func (s *Sequencer) chargeExpiry(cost int) {
	s.expiry.allowance -= cost
	s.state.newer.expiryCost += cost
}
