package sim

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/forward"
)

const (
	keyPrefix       = "key/"
	maxAttemptCount = 4
	// largeValueSize exceeds a segment and the smaller window.
	largeValueSize = 70 << 10
)

// request is one client operation, and what the journal and the client know of it.
type request struct {
	forward.Request
	number int
	// attemptCount identifies the attempt whose result the client is waiting for.
	attemptCount int
	isAnswered   bool
	// decision is the first saved entry for the request.
	decision *batch.RequestResult
	numbers  []int64
	// startTime is when the client sent the first attempt.
	startTime time.Duration
	// refusal is set once the client has been told that the request never takes effect.
	refusal error
	// hasFailedSync is true once any attempt was in a batch whose sync failed on the writer.
	hasFailedSync bool
}

type attempt struct {
	request *request
	// forwarder had been reverted revertCount times when it took the attempt.
	forwarder   *machine
	revertCount int
	entryCount  int
	// failedBatch held the attempt's changes when the writer's sync failed. savedCursor is that of its saved changes. Each may be zero.
	failedBatch  batch.Position
	savedCursor  uint64
	failedWriter *machine
}

func (p *process) newAttempt(r *request) *attempt {
	return &attempt{request: r, forwarder: p.machine, revertCount: p.revertCount}
}

// getMaxEntryCount allows one more entry for each revert of the forwarder, which executes an open call again (K490).
// It requires a request ID, so that checkEntry expects each later entry to repeat the first outcome without a mutation.
func (a *attempt) getMaxEntryCount() int {
	if a.request.ID == "" {
		return 1
	}
	return 1 + a.forwarder.revertCount - a.revertCount
}

type attemptTable map[batch.Origin]*attempt

// scheduleRequests runs the workload. It continues during recovery, which must succeed under load.
func (s *simulation) scheduleRequests() {
	s.scheduleEvent(s.drawDuration(0, 2*s.scenario.requestInterval), func() {
		s.scheduleRequests()
		s.runOnServingNode(func(p *process) { p.serveRead() })
		s.runOnServingNode(func(p *process) {
			switch draw := s.random.IntN(100); {
			case draw < 10:
				p.passBarrier(func(bool) {})
			case draw == 10:
				p.submitRequest(&request{Request: forward.Request{CompactCursor: p.store.GetHead().Cursor}}, func(forward.Result) {})
			case draw >= 80 && lease.GetDowntime(p.store.GetHead().State).HasGap:
				p.resumeTTLs()
			case draw < 17:
				p.startLeaseRequest()
			default:
				p.startWrite()
			}
		})
	})
}

func (s *simulation) runOnServingNode(run func(*process)) {
	if p := drawElement(s.random, s.machines...).process; p != nil && p.isServing {
		p.runStep(func() { run(p) })
	}
}

func (s *simulation) drawKey() []byte {
	return fmt.Appendf(nil, "%s%02d", keyPrefix, s.random.IntN(1+s.random.IntN(s.scenario.keyCount)))
}

// drawTransaction bases its conditions on p's own store, as a client's read-modify-write would.
func (p *process) drawTransaction(number int) *txn.Transaction {
	s, key := p.sim, p.sim.drawKey()
	valueSize := s.random.IntN(s.scenario.maxValueSize)
	if s.drawChance(s.scenario.largeValueRate) {
		valueSize = largeValueSize
	}
	value := fmt.Appendf(nil, "%-*d", valueSize, number)
	if s.hasCompression {
		value = fmt.Appendf(s.drawPhrases(valueSize), "%d", number)
	}
	if s.hasDeltas() {
		value = p.drawEdit(key, number)
	}
	current := s.journal.model.getRecord(key, p.store.GetHead().Cursor)
	transaction := txn.New(txn.NewPut(key, value))
	switch draw := s.random.IntN(40); {
	case draw < 10:
		transaction.Conditions = []*txn.Condition{txn.NewVersionCondition(key, current.Version)}
	case draw < 13:
		transaction.Conditions = []*txn.Condition{{Key: key, Field: txn.Field_FIELD_VALUE, Value: current.Value}}
		transaction.Else = []*txn.Operation{txn.NewPut(fmt.Appendf(nil, "%s/else", key), value)}
	case draw < 18:
		transaction.Then = append(transaction.Then, txn.NewPut(fmt.Appendf(nil, "%s/empty", key), nil))
	case draw < 22:
		transaction = txn.New(txn.NewDelete(kv.Range{Key: key}))
	case draw >= 37:
		transaction = txn.New(s.drawIncrement(key))
	case draw >= 35:
		transaction.Then[0].Lease = s.drawLeaseID()
	case draw >= 33:
		transaction.Then[0].TtlMs = uint64(drawElement(s.random, s.drawTTL(), s.drawTTL(), time.Minute).Milliseconds())
	case draw == 23, draw == 24:
		transaction = p.buildPush(number, value)
	case draw == 22:
		transaction = txn.New(txn.NewDelete(kv.NewPrefixRange(key[:len(key)-1])))
	}
	return transaction
}

// buildPush puts, deletes or skips each key of a prefix, by the digits of number. Three
// in four pushes are conditional on that prefix being as in p's own store, as a revert is.
func (p *process) buildPush(number int, value []byte) *txn.Transaction {
	const prefix, keyCount = keyPrefix + "push/", 3
	push := &txn.Transaction{IsPush: true}
	for i, digits := 0, number; i < keyCount; i, digits = i+1, digits/3 {
		switch key := fmt.Append(nil, prefix, i); {
		case digits%3 == 0:
			push.Then = append(push.Then, txn.NewPut(key, value))
		case digits%3 == 1 || i == keyCount-1:
			push.Then = append(push.Then, txn.NewDelete(kv.Range{Key: key}))
		}
	}
	if keys, cursor := kv.NewPrefixRange([]byte(prefix)), p.store.GetHead().Cursor; number%4 != 0 {
		push.Conditions = []*txn.Condition{txn.NewUnchangedCondition(keys, cursor, uint64(len(p.sim.journal.model.listRecords(keys, cursor))))}
	}
	return push
}

// drawIncrement mostly selects one of two counters, and otherwise key, whose value is rarely an integer.
func (s *simulation) drawIncrement(key []byte) *txn.Operation {
	if s.drawChance(0.8) {
		key = fmt.Appendf(nil, "%scounter%d", keyPrefix, s.random.IntN(2))
	}
	return txn.NewIncrement(key, drawElement[int64](s.random, 1, 1, 0, -7, math.MaxInt64, math.MinInt64))
}

func (p *process) startWrite() {
	s := p.sim
	s.requestCount++
	r := &request{number: s.requestCount, startTime: s.now, Request: forward.Request{Transaction: p.drawTransaction(s.requestCount)}}
	if s.drawChance(0.5) {
		r.ID, r.RetryAfterCursor = fmt.Sprint(r.number), p.store.GetHead().Cursor
	}
	p.sendAttempt(r)
}

// sendAttempt retries a request that has an ID through any node, at a random
// time, while the earlier attempts still wait in a forwarder or in the network.
func (p *process) sendAttempt(r *request) {
	s := p.sim
	r.attemptCount++
	attemptNumber, delay := r.attemptCount, time.Duration(0)
	if s.drawChance(0.05) {
		delay = s.drawDuration(0, maxMessageDelay)
	}
	revertCount := p.revertCount
	p.scheduleStep(delay, func() {
		if p.revertCount == revertCount { // The delay is in the network, which no snapshot includes.
			p.submitAttempt(r, attemptNumber)
		}
	})
	if r.ID != "" && attemptNumber < maxAttemptCount {
		s.scheduleEvent(s.drawDuration(0, drawElement(s.random, 300*time.Millisecond, 3*time.Second)), func() {
			s.runOnServingNode(func(next *process) {
				if !r.isAnswered {
					next.sendAttempt(r)
				}
			})
		})
	}
}

func (p *process) submitAttempt(r *request, attemptNumber int) {
	r.IsFirstAttempt = attemptNumber == 1
	startTime := p.GetElapsed()
	p.submitRequest(r, func(result forward.Result) {
		mayBeUnknown := attemptNumber > 1 || errors.Is(result.Err, forward.ErrResultMissed) || p.GetElapsed()-startTime >= forward.ResultTimeout
		if result.Outcome == forward.Unknown && !mayBeUnknown {
			p.sim.reportViolation("I4: %s answers the first attempt of request %d with unknown before its timeout: %v", p.name, r.number, result.Err)
		}
		if attemptNumber == r.attemptCount {
			p.checkResult(r, result)
		}
	})
}

// checkResult checks the outcome that a client is told against the journal (I4).
func (p *process) checkResult(r *request, result forward.Result) {
	s, decision := p.sim, r.decision
	isApplied := decision != nil && decision.Outcome == batch.OutcomeApplied
	isConditionFailed := decision != nil && decision.Outcome == batch.OutcomeConditionFailed
	r.isAnswered = r.isAnswered || result.Outcome != forward.Unknown // A reverted node can end an answered call again.
	switch {
	case result.Outcome == forward.Unknown:
		s.countPath(pathOutcomeUnknown)
	case (result.Outcome == forward.Saved) != isApplied, errors.Is(result.Err, forward.ErrConditionFailed) != isConditionFailed,
		(isApplied || isConditionFailed) && (result.Cursor != decision.Cursor || !slices.Equal(result.Numbers, r.numbers) || result.Cursor > p.store.GetHead().Cursor):
		s.reportViolation("I4: %s answers request %d with %+v, but the journal has %+v", p.name, r.number, result, decision)
	case isApplied && r.Transaction.GetIsPush():
		s.countPath(pathPushSaved)
	case isApplied:
		s.countPath(pathWriteSaved)
	case isConditionFailed:
		s.countPath(pathConditionFailed)
	default:
		r.refusal = result.Err
		if r.Transaction.GetIsPush() && (errors.Is(result.Err, forward.ErrStorageFailed) || errors.Is(result.Err, forward.ErrWriterChanged)) {
			s.countPath(pathPushInterrupted)
		}
		if errors.Is(result.Err, forward.ErrStorageFailed) {
			s.countPath(pathRefusedByStorage)
		} else if errors.Is(result.Err, forward.ErrWriterChanged) {
			s.countPath(pathRefusedByFailover)
		}
	}
}

// passBarrier checks that a linearizable read sees all that any node showed before it began.
func (p *process) passBarrier(onResult func(hasPassed bool)) {
	s, minCursor := p.sim, p.sim.journal.getLast().Cursor
	startTime, localStartTime := s.now, p.GetElapsed()
	p.submitRequest(&request{}, func(result forward.Result) {
		if result.Outcome == forward.Saved {
			s.countPath(pathBarrierPassed)
			p.sampleTTLClock(localStartTime)
			p.checkHiddenKeys(lease.ReadTTLClock(p.store.GetHead().Cluster), startTime)
			if result.Cursor < minCursor || result.Cursor > p.store.GetHead().Cursor {
				s.reportViolation("I7: a barrier on %s ends at cursor %d, but cursor %d was shown before it began", p.name, result.Cursor, minCursor)
			}
		}
		onResult(result.Outcome == forward.Saved)
	})
}
