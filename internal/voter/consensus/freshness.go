package consensus

import (
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// maxPendingProofs bounds freshness.pending while the store stalls. It covers at least 25 s.
const maxPendingProofs = 1024

// lostEchoTimeout is how long a writer must save batches without a new echo to show that only this voter's reports are lost.
const lostEchoTimeout = 3 * ReportInterval

// freshness tracks when this voter's store was last known to hold every saved
// batch (I9). That batches arrive proves nothing: they may be a backlog, or have
// waited in a socket during a pause. A proof is a saved index with a time at
// which no later batch was saved.
//
// The times are on the scale of Tick's argument, which includes pauses.
type freshness struct {
	// provenTime is 0 until the first proof.
	provenTime time.Duration
	// provenEchoes are the echoes of the latest accepted proof.
	provenEchoes []Echo
	// pending holds the proofs of one epoch whose batches the store still lacks,
	// oldest first. With only one, the measured lag would reach twice the real one.
	pending []freshnessProof
	epoch   uint64
	contact writerContact
	// failoverEpoch is the epoch that replaces a lost writer, until the store has a batch of that or a later one. It is otherwise 0.
	failoverEpoch uint64
}

// writerContact holds the latest echo and watermark of the writer of epoch, each with the timestamp of its first report.
type writerContact struct {
	epoch                             uint64
	echo                              Echo
	watermarkIndex                    uint64
	echoTimestamp, watermarkTimestamp time.Duration
}

func (c *writerContact) observeReport(report *Report) {
	if c.epoch != report.Epoch || !c.echo.namesSameReport(report.Echo) {
		*c = writerContact{report.Epoch, report.Echo, report.Watermark.Index, report.Timestamp, report.Timestamp}
	} else if c.watermarkIndex != report.Watermark.Index {
		c.watermarkIndex, c.watermarkTimestamp = report.Watermark.Index, report.Timestamp
	}
}

type freshnessProof struct {
	index    uint64
	headTime time.Duration
	// echoes identify the reports that a writer had received at headTime.
	echoes []Echo
	// sealed is zero unless the proof is this voter's own batch, and holds only if that one is saved.
	sealed batch.Position
}

// offerProof keeps about two proofs for each ReportInterval. It returns nil for the others.
func (f *freshness) offerProof(epoch uint64, proof freshnessProof) (kept *freshnessProof) {
	if f.epoch != epoch {
		f.pending, f.epoch = nil, epoch
	}
	count := len(f.pending)
	if count < maxPendingProofs && proof.headTime > f.provenTime && (count == 0 || proof.headTime >= f.pending[count-1].headTime+ReportInterval/2) {
		f.pending = append(f.pending, proof)
		return &f.pending[count]
	}
	return nil
}

// offerSealedBatch offers a writer's batch as it is sealed: if that is saved, no later epoch had a writer yet.
func (w *Writer) offerSealedBatch(sealed batch.Position) {
	proof := w.freshness.offerProof(w.state.Epoch, freshnessProof{index: sealed.Index, headTime: w.lastTick, sealed: sealed})
	if proof == nil {
		return
	}
	for _, p := range w.peers.all {
		proof.echoes = append(proof.echoes, Echo{Incarnation: p.report.Incarnation, Timestamp: p.report.Timestamp})
	}
}

// getProvenTimestamp returns Echo.ProvenTimestamp for a report to incarnation.
func (f *freshness) getProvenTimestamp(incarnation batch.Incarnation) time.Duration {
	for _, echo := range f.provenEchoes {
		if echo.Incarnation == incarnation {
			return echo.Timestamp
		}
	}
	return 0
}

// observeApplied also accepts a proof that is too old for isFresh. Without
// it the TTL clock would get no sample while commits take longer than maxLag.
func (f *freshness) observeApplied(applied batch.Position) {
	if applied.Epoch >= f.failoverEpoch {
		f.failoverEpoch = 0
	}
	for len(f.pending) > 0 && applied.Index >= f.pending[0].index && applied.Epoch == f.epoch {
		f.provenTime = max(f.provenTime, f.pending[0].headTime)
		f.provenEchoes, f.pending = f.pending[0].echoes, f.pending[1:]
	}
}

func (f *freshness) isFresh(now time.Duration) bool {
	return f.provenTime != 0 && now-f.provenTime < maxLag
}

// GetSafeTime returns Status.SafeTime without the allocations of GetStatus.
func (m *StateMachine) GetSafeTime() time.Duration { return m.freshness.provenTime }

// GetProofLifetime returns the time until the latest freshness proof expires, or 0 if it has.
func (m *StateMachine) GetProofLifetime() time.Duration {
	return max(m.freshness.provenTime+maxLag-m.lastTick, 0)
}

// GetOutboundLossDuration returns 0 unless the writer's own timestamps show that it has saved batches for lostEchoTimeout without
// a report of this voter. The result then counts from lostEchoTimeout after the last report that arrived there.
// It is 0 in a failover, however long the round trip, since the watermark of a failed writer stops with its echoes.
func (m *StateMachine) GetOutboundLossDuration() time.Duration {
	contact := &m.freshness.contact
	sendTime, found := m.reporter.getSendTime(contact.echo)
	if !found || contact.epoch != m.state.Epoch || contact.watermarkTimestamp-contact.echoTimestamp < lostEchoTimeout {
		return 0
	}
	return max(m.lastTick-sendTime-lostEchoTimeout, 0)
}

func (m *StateMachine) updateFreshness() {
	if writer := m.findWriter(); writer != nil && writer != m.self {
		report := &writer.report
		m.freshness.contact.observeReport(report)
		headTime, found := m.reporter.findHeadTime(report)
		if found && report.Watermark.Epoch == m.state.Epoch {
			m.freshness.offerProof(m.state.Epoch, freshnessProof{index: report.Watermark.Index, headTime: headTime})
		}
	}
	if m.writer == nil { // A reverted writer can receive another batch with the epoch and index of its own (I16).
		m.freshness.pending = slices.DeleteFunc(m.freshness.pending, func(proof freshnessProof) bool {
			return proof.sealed.Index != 0 && !m.log.containsPosition(proof.sealed)
		})
	}
	applied, _ := m.log.getPosition(m.apply.index)
	m.freshness.observeApplied(applied)
}

// findHeadTime returns a time at which no batch after the Watermark of a writer's report was saved. The writer
// may lag or be deposed, and its clock may have been reverted, so that is when this voter sent a report that preceded such a batch.
func (r *reporter) findHeadTime(report *Report) (headTime time.Duration, found bool) {
	if report.LacksHashes {
		sendTime, found := r.getSendTime(report.Echo)
		return sendTime - report.Lag, found
	}
	return r.getSendTime(Echo{Incarnation: report.Echo.Incarnation, Timestamp: report.Echo.ProvenTimestamp})
}
