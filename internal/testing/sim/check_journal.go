package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/txn"
)

// journalChecker holds the one journal that every store must be a prefix of.
// The first store to show a batch extends it.
type journalChecker struct {
	// positions and publishTimes are indexed by batch index.
	positions    []batch.Position
	publishTimes []time.Duration
	membership   *batch.Membership
	model        model
	leases       leaseChecker
}

func newJournalChecker() journalChecker {
	return journalChecker{
		positions:    []batch.Position{batch.Genesis},
		publishTimes: []time.Duration{0},
		model:        model{cursor: batch.Genesis.Cursor, revisions: map[string][]revision{}},
		leases:       leaseChecker{granted: map[int64]*grantedLease{}, fixed: map[ttlDeadlineKey]*ttlDeadline{}},
	}
}

func (j *journalChecker) getLast() batch.Position { return j.positions[len(j.positions)-1] }

// checkHead checks that p's store shows a prefix of the journal (I2). By the
// hash chain, one equal position proves all earlier batches equal.
func (s *simulation) checkHead(p *process) {
	head := p.store.GetHead().Position
	for last := s.journal.getLast(); last.Index < head.Index; last = s.journal.getLast() {
		batches, err := p.store.ReadBatches(last.Index, math.MaxInt32)
		s.requireNoError(err, "read newly published batches")
		for _, b := range batches {
			s.checkPublication(p, b, head.Epoch)
		}
	}
	if expected := s.journal.positions[head.Index]; head != expected && head != batch.Genesis {
		s.reportViolation("I2: %s shows %v, but another node has shown %v", p.name, head, expected)
	}
}

// checkPublication checks a batch that p is the first to show, together with batches up to one of headEpoch.
func (s *simulation) checkPublication(p *process, b batch.Batch, headEpoch uint64) {
	position := b.GetPosition()
	if err := b.CheckFollows(s.journal.getLast()); err != nil {
		s.reportViolation("I2: %s shows another history: %v", p.name, err)
	}
	if membership := b.GetMembership(); membership != nil {
		s.writeTrace("%s publishes %v: %s", p.name, position, membership.Encode())
		s.countMembershipChange(membership)
		s.countJointPaths(membership)
		s.recordUnnamedDisks(membership)
		s.journal.membership = membership
	}
	s.checkDurability(p, b)
	s.beginLeaseChecks(b)
	if position.Epoch < headEpoch {
		s.countPath(pathEarlierEpochSaved)
	}
	for entry := range b.GetEntries() {
		if b.GetFormatVersion() >= batch.FormatVersion2 && b.GetTime().IsZero() {
			s.reportViolation("batch %v has an entry but no wall time", position)
		}
		if entry.Origin == (batch.Origin{}) {
			s.checkExpiry(&entry)
		} else {
			s.checkEntry(&entry)
		}
	}
	s.checkLeaseRows(b)
	s.fleet.state = s.fleet.state.ApplyChanges(b.GetStateChanges()...)
	if m := &s.journal.model; position.Cursor != m.cursor || position.Digest != m.digest+s.fleet.state.GetDigest() {
		s.reportViolation("P3: %v has digest %x; the model has cursor %d and digest %x", position, position.Digest, m.cursor, m.digest)
	}
	s.journal.positions, s.journal.publishTimes = append(s.journal.positions, position), append(s.journal.publishTimes, s.now)
	s.addToFingerprint(position.Digest)
}

// recordUnnamedDisks counts a voter as having lost data if a forced start has left it out of the journal's first record.
func (s *simulation) recordUnnamedDisks(record *batch.Membership) {
	for _, voter := range record.Voters {
		if s.journal.membership == nil && voter.Disk == 0 {
			s.findMachine(voter.Address).hasLostData = true
		}
	}
}

func (s *simulation) countMembershipChange(next *batch.Membership) {
	switch previous, cause := s.journal.membership, next.EpochCause; {
	case previous == nil:
	case next.ReplacementCount > previous.ReplacementCount:
		s.countPath(pathReplacement)
	case cause == nil:
		s.countPath(pathAdmission)
	case cause.ColdStart:
		s.countPath(pathColdStart)
	case cause.Planned:
		s.countPath(pathPlannedHandover)
	default:
		s.countPath(pathFailover)
	}
}

// checkEntry checks a saved entry against the request that it answers (I4).
func (s *simulation) checkEntry(entry *batch.Entry) {
	a := s.attempts[entry.Origin]
	if a == nil {
		s.reportViolation("I4: the journal has entry %+v, which nobody submitted", entry.Origin)
	}
	r := a.request
	if r.Transaction == nil && r.Lease == nil {
		return
	}
	if a.entryCount++; a.entryCount > a.getMaxEntryCount() {
		s.reportViolation("I4: one attempt of request %d was ordered twice", r.number)
	}
	if entry.HasMutations() {
		a.savedCursor = entry.Cursor
		s.checkFailedWrite(a)
	}
	switch {
	case r.Lease != nil:
		s.checkLeaseEntry(r, entry)
	case entry.Outcome == batch.OutcomeExpired:
		s.countPath(pathRequestExpired)
	case r.decision != nil:
		s.countPath(pathRetryAnswered)
		if entry.HasMutations() || entry.Outcome != r.decision.Outcome || entry.Cursor != r.decision.Cursor || !slices.Equal(entry.Numbers.Decode(), r.numbers) {
			s.reportViolation("I4: a retry of request %d has result %+v, expected %+v", r.number, entry.RequestResult, *r.decision)
		}
	default:
		r.decision = new(entry.RequestResult)
		s.checkDecision(r, entry)
	}
}

func (s *simulation) checkDecision(r *request, entry *batch.Entry) {
	switch {
	case entry.Outcome == batch.OutcomeClosed:
		s.countPath(pathRequestClosed)
		return
	case entry.Outcome == batch.OutcomeUnreadable && s.result.Coverage[pathBitFlipped] > 0:
		return
	case s.isRefusedForGap(entry):
		return
	case r.refusal != nil:
		s.reportViolation("I4: request %d is in the journal, but was refused: %v", r.number, r.refusal)
	}
	s.checkEvaluatedKeys(r)
	transaction, expected := s.resolveTransaction(r, entry)
	if expected == batch.OutcomeApplied && !s.journal.model.applyTransaction(transaction) {
		expected = batch.OutcomeConditionFailed
	}
	if entry.Outcome != expected || !slices.Equal(entry.Numbers.Decode(), r.numbers) || entry.Cursor != s.journal.model.cursor {
		s.reportViolation("P3: request %d has result %+v, expected outcome %d at cursor %d", r.number, entry.RequestResult, expected, s.journal.model.cursor)
	}
}

// resolveTransaction replaces an increment or a put with a TTL, which is
// a transaction's only operation, by the put that it amounts to, or returns a refusal.
func (s *simulation) resolveTransaction(r *request, entry *batch.Entry) (*txn.Transaction, batch.Outcome) {
	switch operation := r.Transaction.Then[0]; {
	case operation.Kind == txn.Kind_KIND_INCREMENT:
		sum, outcome := s.journal.model.computeIncrement(operation)
		if outcome != batch.OutcomeApplied {
			s.countPath(pathIncrementRefused)
			return nil, outcome
		}
		s.countPath(pathIncrementSaved)
		r.numbers = []int64{sum}
		current := s.journal.model.getRecord(operation.Key, s.journal.model.cursor)
		return txn.New(&txn.Operation{Key: operation.Key, Value: fmt.Append(nil, sum), Lease: current.Lease}), outcome
	case operation.TtlMs != 0:
		return txn.New(&txn.Operation{Key: operation.Key, Value: operation.Value, Lease: s.recordTTLDeadline(r, entry)}), batch.OutcomeApplied
	case operation.Lease != 0 && !s.checkLeaseUse(operation.Lease, entry):
		return nil, batch.OutcomeLeaseNotFound
	}
	return r.Transaction, batch.OutcomeApplied
}
