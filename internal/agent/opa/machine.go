package opa

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/agent/delivery"
)

const (
	// minOfferInterval merges the changes of a busy prefix. OPA follows each bundle with a status report of about 60 KB.
	minOfferInterval = 25 * time.Millisecond
	// unsettledPollTimeout ends the poll of an OPA whose report is missing, since each response
	// makes it report again. After a rejection, that response also resets OPA's backoff.
	unsettledPollTimeout = time.Second
	// retryDelay follows a rejected snapshot, unless the records change.
	retryDelay = 3 * time.Second
	// renewalsPerValidity is how often an idle OPA gets a new validity time within one.
	renewalsPerValidity = 3
	// maxValidityJitter is how far the validity time may move back without a new bundle.
	maxValidityJitter = 500 * time.Millisecond
	// maxOfferCount bounds the memory of one OPA that sends no reports.
	maxOfferCount = 64

	encodingFailurePrefix = "the keys form no bundle for OPA: "
)

// offer is one bundle for one OPA.
type offer struct {
	revision   revision
	snapshot   *delivery.Snapshot
	validUntil time.Time
	// base is the OPA's active bundle, if that is of this process and cluster, until the offer is encoded.
	base *offer
}

// machine decides what each OPA receives, and what the agent may acknowledge. It has no I/O, and is not safe for concurrent use.
// Only a status report with the revision of an offer proves an activation.
type machine struct {
	consumerSet
	prober   prober
	validity time.Duration

	// registeredCount is what the journal has for the agent, and reportedCount what it is to have. No count above maxReportedCount is from this process.
	registeredCount, reportedCount, maxReportedCount opaCount
	// hasJournalCount is false until this process has read the count of the earlier ones from the journal.
	hasJournalCount bool
	// localCount is what the local disk has, if hasLocalCount is true.
	localCount    opaCount
	hasLocalCount bool
	// wasLocalCountLost is true if an earlier process may have saved a count that this one has not found.
	wasLocalCountLost bool

	current      *delivery.Snapshot
	lastSequence uint64
	hasServedOPA bool
	// foreign is the newest revision that an OPA has reported from before this process. With persist, it sends no ETag for that.
	foreign revision
	// allowStale lets a new OPA have a bundle before the journal counts it.
	allowStale bool
}

// poll is a request for a bundle.
type poll struct {
	connectionID uint64
	// At most one of active and probeID is set, from the ETag.
	active      revision
	probeID     uint64
	isAnonymous bool
	startTime   time.Time
	// isReadRefused is true while the agent refuses local reads.
	isReadRefused bool
	// consumer is nil until answerPoll has selected it.
	consumer *consumer
}

// report is the part of a status report that concerns the agent's bundle.
type report struct {
	label   string
	active  revision
	failure string
	// responseTime is when the OPA has handled its latest response. isUnmodified is true if that had status 304, and failure is then of an earlier one.
	responseTime time.Time
	isUnmodified bool
}

func newMachine(options Options, runID uint64, now time.Time) *machine {
	m := &machine{validity: options.Validity, allowStale: options.AllowStale, localCount: decodeCount(options.LocalCount), hasLocalCount: options.SaveLocalCount != nil}
	m.consumerSet = consumerSet{runID: runID, fixedCount: options.FixedCount, startTime: now, inheritedValidUntil: now.Add(options.Validity).Round(0)}
	m.wasLocalCountLost = options.isLocalCountLost()
	m.expectedCount = max(options.FixedCount, 0)
	m.inheritConsumers(m.localCount)
	return m
}

func (m *machine) setSnapshot(snapshot *delivery.Snapshot, encodedCount int) {
	registeredCount := decodeCount(encodedCount)
	isFirstCount := !m.hasJournalCount && (snapshot.IsRegistered || encodedCount != 0) // The count can arrive before the records reach the registration.
	m.hasJournalCount = m.hasJournalCount || isFirstCount
	if isFirstCount && encodedCount != 0 && m.wasLocalCountLost { // A first start has no count in the journal.
		m.inheritConsumers(opaCount{holders: maxConsumerCount})
	}
	if isFirstCount || !m.maxReportedCount.coversCount(registeredCount) {
		m.inheritConsumers(registeredCount)
		m.reportedCount, m.maxReportedCount = registeredCount, m.maxReportedCount.mergeCount(registeredCount)
	}
	m.current, m.registeredCount = snapshot, registeredCount
}

// beginPoll returns false if there are too many consumers.
func (m *machine) beginPoll(p *poll) bool {
	if m.findOwner(p.active) == nil && !m.makeRoom() {
		return false
	}
	m.reuseConnection(p.connectionID, p.startTime)
	m.assignConsumer(p, p.startTime)
	return true
}

func (m *machine) assignConsumer(p *poll, now time.Time) {
	c := m.selectConsumer(p, now)
	if p.consumer = c; c == nil {
		return
	}
	if last := c.getLastOffer(); last != nil && last.revision != p.active {
		c.offers = c.offers[:len(c.offers)-1]
		c.rejected, c.retryTime = last.snapshot, p.startTime.Add(retryDelay)
	}
}

// needsProbe reports whether the OPA of p may have a newer bundle than the agent, without saying so.
func (m *machine) needsProbe(p *poll) bool {
	return m.current != nil && !m.current.IsRegistered && p.active == (revision{}) && !p.isAnonymous
}

// answerPoll returns the bundle for p, or else when to ask again. isUnmodified means that p should get status 304 now.
func (m *machine) answerPoll(p *poll, now time.Time) (_ *offer, isUnmodified bool, retryTime time.Time) {
	if p.consumer == nil {
		if m.assignConsumer(p, now); p.consumer == nil {
			return nil, false, p.startTime.Add(rejectionTimeout)
		}
	}
	c, active := p.consumer, p.consumer.getLastOffer()
	if c.connectionID != p.connectionID { // The OPA has given p up.
		return nil, true, now
	}
	timeout := p.startTime.Add(unsettledPollTimeout)
	if m.needsProbe(p) && !m.prober.isAnswered[p.probeID] {
		return nil, p.probeID == 0 || !now.Before(timeout), timeout
	}
	if active != nil && active.revision != p.active {
		active = nil
	}
	isUnsettled := c.rejected != nil || active != nil && !c.isAnonymous && c.activatedSequence < active.revision.sequence
	offerTime, isDue := m.getOfferTime(p, active, now)
	if isDue && !now.Before(offerTime) {
		return m.addOffer(p, active, now), false, time.Time{}
	}
	if isUnsettled && (!isDue || timeout.Before(offerTime)) {
		return nil, !now.Before(timeout), timeout
	}
	return nil, false, offerTime
}

// endPoll records that p gets status 304, and returns the probe ID for its ETag, or 0.
func (m *machine) endPoll(p *poll, now time.Time) (probeID uint64) {
	if p.consumer != nil && p.consumer.connectionID == p.connectionID {
		p.consumer.pollEndTime = now
	}
	if !m.needsProbe(p) {
		return 0
	}
	return m.prober.addProbe(p.probeID, now)
}

// getOfferTime returns false if p needs no bundle before the snapshot changes.
func (m *machine) getOfferTime(p *poll, active *offer, now time.Time) (_ time.Time, isDue bool) {
	c, minimum := p.consumer, cmp.Or(p.active, m.foreign)
	switch {
	case m.current == nil || m.current.IsBefore(minimum.clusterID, minimum.cursor): // OPA would activate an older bundle.
		return time.Time{}, false
	case (c.activated == nil || now.After(c.validUntil)) && !c.isAnonymous && !m.mayServeNewOPA(now):
		return time.Time{}, false
	case c.activated == nil && p.isReadRefused: // The agent's grant may have been withdrawn.
		return time.Time{}, false
	case m.current.SafeTime.IsZero() && now.UnixMilli() < minimum.validUntilMillis: // An invalid bundle would replace a valid one.
		return time.UnixMilli(minimum.validUntilMillis), true
	case c.rejected != nil && c.rejected.Generation == m.current.Generation:
		return c.retryTime, true
	case active != nil && active.snapshot.Generation == m.current.Generation && !m.needsOverlapProof(active):
		extension := m.getValidUntil().Sub(active.validUntil)
		if extension > -maxValidityJitter && extension < minOfferInterval {
			return time.Time{}, false
		}
		// Under a short staleness bound, the active bundle would expire before the extension is that large.
		renewalTime := active.validUntil.Add(-m.getValidity() / 2)
		if extension > 0 && extension < m.getValidity()/renewalsPerValidity && renewalTime.After(c.offerTime.Add(minOfferInterval)) {
			return renewalTime, true
		}
	}
	return c.offerTime.Add(minOfferInterval), true
}

func (m *machine) getValidity() time.Duration {
	return min(m.validity, cmp.Or(m.current.StalenessBound, m.validity))
}

// getValidUntil has no monotonic reading, because OPA compares it with the wall clock.
func (m *machine) getValidUntil() time.Time { return m.current.SafeTime.Add(m.getValidity()).Round(0) }

func (m *machine) addOffer(p *poll, active *offer, now time.Time) *offer {
	c := p.consumer
	m.lastSequence++
	m.hasServedOPA = m.hasServedOPA || !c.isAnonymous
	position := m.current.Position
	added := &offer{snapshot: m.current, validUntil: m.getValidUntil()}
	added.revision = revision{position.Cursor, m.runID, c.id, m.lastSequence, position.ClusterID, max(added.validUntil.UnixMilli(), 0)}
	if active != nil && active.revision.clusterID == position.ClusterID {
		added.base = active
	}
	c.offers, c.offerTime = append(c.offers[max(0, len(c.offers)-maxOfferCount):], added), now
	if c.pollEndTime = now; added.validUntil.After(c.validUntil) {
		c.validUntil = added.validUntil
	}
	return added
}

// finishOffer takes the result of encodeBundle.
func (m *machine) finishOffer(p *poll, finished *offer, err error, now time.Time) {
	c := p.consumer
	finished.base = nil
	if err != nil {
		c.offers, c.pollEndTime = slices.DeleteFunc(c.offers, func(other *offer) bool { return other == finished }), time.Time{}
		c.rejected, c.retryTime, c.failure = finished.snapshot, now.Add(retryDelay), encodingFailurePrefix+err.Error()
	}
}

func (m *machine) receiveReport(r report) {
	c := m.findOwner(r.active)
	if r.active.runID != m.runID && r.active.cursor > m.foreign.cursor {
		m.foreign = r.active
	}
	if c != nil {
		m.recordActivation(c, r)
		if c.connectionID != 0 || r.active.runID == m.runID { // The process of a closed connection may have ended before its first report.
			c.label = cmp.Or(c.label, r.label)
		}
		if c.label == r.label { // Otherwise a later process has loaded the persisted bundle of c.
			c.recordFailure(r.failure)
			return
		}
	}
	if r.isUnmodified {
		m.prober.receiveAnswer(r.label, r.responseTime)
	} else if r.failure != "" {
		m.vacateRejected(r.responseTime)
	}
	for _, other := range m.consumers { // The report may be that of any OPA which has activated nothing of this process.
		if other.activated == nil && (len(other.offers) > 0 || other.rejected != nil) {
			other.recordFailure(r.failure)
		}
	}
}

func (m *machine) recordActivation(c *consumer, r report) {
	index := slices.IndexFunc(c.offers, func(o *offer) bool { return o.revision == r.active })
	if index < 0 || r.active.sequence <= c.activatedSequence {
		return
	}
	if c.activated == nil {
		m.newestSequence = max(m.newestSequence, r.active.sequence)
	}
	c.offers = c.offers[index:]
	c.activated, c.activatedSequence = c.offers[0].snapshot, r.active.sequence
	if c.rejected == nil || c.rejected.Generation <= c.activated.Generation {
		c.rejected, c.failure = nil, ""
	}
	m.establishConsumer(c)
}

func (c *consumer) recordFailure(failure string) {
	if failure != "" {
		c.failure = "OPA has rejected the bundle: " + failure
	}
}

// takeActivation returns what the agent reports to the cluster. It needs a current snapshot.
func (m *machine) takeActivation(now time.Time) client.Activation {
	m.removeMissing(now)
	m.updateReportedCount(now)
	merged := client.Activation{Position: m.current.Position, ConsumerCount: m.reportedCount.encodeCount()}
	for _, c := range m.consumers {
		if !c.isAnonymous {
			merged = delivery.MergeActivations(merged, m.getConsumerActivation(c))
		}
	}
	if m.absentCount > 0 {
		merged = delivery.MergeActivations(merged, client.Activation{Problem: m.describeMissing(m.inheritedValidUntil)})
	}
	if m.allowStale && !m.hasLocalCount && !now.After(m.inheritedValidUntil) {
		problem := "with --allow-stale and no --data-dir, an unknown OPA may allow by its last bundle until " + formatTime(m.inheritedValidUntil)
		merged = delivery.MergeActivations(merged, client.Activation{Problem: problem})
	}
	return merged
}

func (m *machine) getConsumerActivation(c *consumer) client.Activation {
	activation := client.Activation{Position: m.current.GetPositionOf(c.activated)}
	switch {
	case activation.Position == m.current.Position:
	case c.connectionID == 0:
		activation.Problem = m.describeMissing(c.validUntil)
	case c.rejected != nil && c.failure != "":
		activation.RejectedPosition, activation.Problem = m.current.GetPositionOf(c.rejected), c.failure
	case c.activated == nil:
		activation.Problem = "an OPA has not reported its first bundle to /opa/status"
	default:
		activation.Problem = fmt.Sprintf("OPA %s has not reported the activation of the latest bundle", c.label)
	}
	return activation
}
