package sim

import (
	"errors"
	"math"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// submitRequest and runSession drive a forward.Session as forward.Forwarder does.
func (p *process) submitRequest(r *request, onResult func(forward.Result)) {
	if p.session.GetPendingCount() == 0 {
		p.session.SkipTo(p.store.GetHead().Position)
	}
	p.session.Features = p.store.GetHead().GetFeatures()
	r.FingerprintKey = txn.GetFingerprintKey(p.store.GetHead().State)
	revertCount, now := p.revertCount, p.GetElapsed()
	submitted := r.Request
	if p.sim.hasDeltas() {
		submitted.Rights = allReadRights{}
		submitted.EncodeValues(p.store.Reader)
	}
	sequence := p.session.Submit(submitted, func(result forward.Result) {
		if p.revertCount != revertCount { // A revert breaks the client's connection.
			result = forward.Result{Outcome: forward.Unknown, Err: forward.ErrResultMissed}
		}
		onResult(result)
	}, now)
	p.sim.attempts[batch.Origin{Session: peerpb.TagSession(p.sessionID, p.session.GetNonce(now)), Sequence: sequence}] = p.newAttempt(r)
}

func (p *process) runSession() {
	head := p.store.GetHead()
	for p.session.GetPendingCount() > 0 && p.session.GetApplied().Index < head.Index {
		batches, err := p.store.ReadBatches(p.session.GetApplied().Index, math.MaxInt32)
		if errors.Is(err, store.ErrTrimmed) {
			p.session.SkipTo(head.Position)
			break
		}
		p.sim.requireNoError(err, "read results on "+p.name)
		for _, b := range batches {
			p.session.ObserveBatch(b, p.GetElapsed())
		}
	}
	for _, completion := range p.session.TakeCompletions() {
		completion.Callback(completion.Result)
	}
	if p.session.GetPendingCount() == 0 || head.Membership == nil {
		return
	}
	// Without a connection nothing is sent, and so a request can still be refused.
	if writer := p.sim.findMachine(head.Membership.GetWriter().Address); writer.process != nil {
		if message := p.session.TakeMessage(p.GetElapsed()); message != nil {
			p.recordCloseAttempts(message)
			p.sim.sendMessage(p.machine, writer, func(recipient *process) { recipient.receiveForwardRequest(p, message) })
		}
	}
}

// recordCloseAttempts records each close that the session has resubmitted by itself, of an ID that it has sent before.
func (p *process) recordCloseAttempts(message *peerpb.ForwardRequest) {
	for _, write := range message.Writes {
		origin, id := batch.Origin{Session: peerpb.TagSession(p.sessionID, write.Nonce), Sequence: write.Sequence}, string(write.RequestId)
		if a := p.sim.attempts[origin]; a != nil {
			p.sentRequests[id] = a.request
		} else if r := p.sentRequests[id]; r != nil && write.GetCloseRequest() {
			p.sim.attempts[origin] = p.newAttempt(r)
		}
	}
}

// awaitServing lets the node answer clients once it has passed a barrier since its start (I7).
func (p *process) awaitServing() {
	startTime := p.GetElapsed()
	p.passBarrier(func(hasPassed bool) {
		p.isServing = hasPassed
		if !hasPassed {
			p.awaitServing()
		} else if p.fleet != nil {
			p.fleet.serving.ObserveBarrier(startTime)
		}
	})
}
