package roster

import "time"

// leaseRounds follows the rounds that a lessor writes to its rows, one at a time.
type leaseRounds struct {
	// savedRound is the latest round that has reached an unmarked row of the generation of that time.
	savedRound, pendingRound uint64
	// pendingNonce is 0 unless pendingRound waits for its write. previousNonce preceded it, and may still be in flight to another row.
	pendingNonce, previousNonce uint64
	nonceCount                  uint64
	// observedNonces has the rows of the latest observeRows.
	observedNonces map[Location]uint64
}

func (r *leaseRounds) isPending() bool { return r.pendingNonce != 0 }

// beginRound does nothing while a round is pending. A snapshot of the machine also restores the
// state of every random generator, but the nanoseconds of now differ afterwards.
func (r *leaseRounds) beginRound(round uint64, now time.Duration) {
	if !r.isPending() {
		r.nonceCount++
		r.pendingRound, r.pendingNonce = round, uint64(now)+r.nonceCount
	}
}

// observeRows takes all rows of the process, and reports whether one has a new round that the process has not begun.
func (r *leaseRounds) observeRows(rows []Entry, currentLocation Location) (isReverted bool) {
	nonces, hasPendingNonce := make(map[Location]uint64, len(rows)), false
	for _, row := range rows {
		nonces[row.Location] = row.RoundNonce
		switch row.RoundNonce {
		case r.observedNonces[row.Location], r.previousNonce:
		case r.pendingNonce:
			hasPendingNonce = true
			if row.Location == currentLocation && row.EvictionId == 0 {
				r.savedRound = r.pendingRound
			}
		default:
			isReverted = true
		}
	}
	// After a revert, the pending nonce must not replace the unknown one. A later revert to the same snapshot would go unnoticed.
	if r.observedNonces = nonces; r.isPending() && (hasPendingNonce || isReverted) {
		r.previousNonce, r.pendingNonce = r.pendingNonce, 0
	}
	return isReverted
}
