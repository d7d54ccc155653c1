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
	// maxConsumerCount bounds the memory that callers can take. maxOfferCount does so for one OPA that sends no reports.
	maxConsumerCount, maxOfferCount = 1000, 64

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

// consumer is one OPA. It gets its ID with its first poll, and carries it in each later ETag and report.
type consumer struct {
	id uint64
	// label is the id label of its reports.
	label string
	// connectionID is that of its latest poll, or 0 once that connection has closed.
	connectionID uint64
	// isEstablished is false until it has activated a bundle. Then it counts among the expected consumers.
	isEstablished bool
	// isAnonymous is true for a caller without OPA's User-Agent, such as curl, until it reports. Nothing waits for it.
	isAnonymous bool
	// hasLeft is true if it has closed its connection during a poll, as a process does that ends.
	hasLeft bool
	// offers holds, oldest first, the bundles that it may still report.
	offers []*offer
	// activated is the snapshot of its latest report.
	activated         *delivery.Snapshot
	activatedSequence uint64
	offerTime         time.Time
	// rejected is the latest snapshot that it has not activated, or that has no bundle. It is nil after a later activation.
	rejected  *delivery.Snapshot
	retryTime time.Time
	failure   string
}

// machine decides what each OPA receives, and what the agent may acknowledge. It has no I/O, and is not safe for concurrent use.
//
// An OPA that is missing may still enforce an old bundle. So the machine expects as many as it has ever had at once,
// and a new one takes the place only of one whose connection has closed.
type machine struct {
	runID    uint64
	validity time.Duration
	// fixedCount, unless negative, is the number of OPAs to expect in place of that rule.
	fixedCount int
	// allowStale lets a new OPA have a bundle before the journal counts it.
	allowStale bool

	// registeredCount is the number of OPAs that the journal has for the agent. No count above maxReportedCount is from this process.
	registeredCount, maxReportedCount int

	current   *delivery.Snapshot
	consumers []*consumer
	// lastID numbers both the consumers and the offers.
	lastID uint64
	// foreign is the newest revision that an OPA has reported from before this process. With persist, it sends no ETag for that.
	foreign revision
}

// poll is a request for a bundle.
type poll struct {
	connectionID uint64
	active       revision
	isAnonymous  bool
	startTime    time.Time
	consumer     *consumer
}

// report is the part of a status report that concerns the agent's bundle.
type report struct {
	label   string
	active  revision
	failure string
}

// setSnapshot also adds a placeholder for each expected OPA that is not known yet.
func (m *machine) setSnapshot(snapshot *delivery.Snapshot, registeredCount int) {
	m.current, m.registeredCount = snapshot, registeredCount
	expectedCount := m.fixedCount
	if m.fixedCount < 0 && registeredCount > m.maxReportedCount {
		expectedCount = registeredCount
	}
	for range min(expectedCount, maxConsumerCount) - m.countMatching(func(c *consumer) bool { return c.isEstablished }) {
		m.consumers = append(m.consumers, &consumer{isEstablished: true})
	}
}

func (m *machine) countMatching(isMatch func(*consumer) bool) (count int) {
	for _, c := range m.consumers {
		if isMatch(c) {
			count++
		}
	}
	return count
}

// countConsumers returns the number of OPAs that the agent must expect after a restart.
func (m *machine) countConsumers() int {
	establishedCount := m.countMatching(func(c *consumer) bool { return c.isEstablished })
	return max(establishedCount, m.countMatching(func(c *consumer) bool { return c.connectionID != 0 && !c.isAnonymous }))
}

// haveAllLeft reports whether every OPA is known to have ended.
func (m *machine) haveAllLeft() bool {
	return m.findConsumer(func(c *consumer) bool { return !c.hasLeft && !c.isAnonymous }) == nil
}

func (m *machine) findConsumer(isMatch func(*consumer) bool) *consumer {
	if index := slices.IndexFunc(m.consumers, isMatch); index >= 0 {
		return m.consumers[index]
	}
	return nil
}

func (m *machine) findOwner(r revision) *consumer {
	return m.findConsumer(func(c *consumer) bool { return r.runID == m.runID && c.id == r.consumerID })
}

// beginPoll sets p.consumer, or returns false if there are too many.
func (m *machine) beginPoll(p *poll) bool {
	c := m.findOwner(p.active)
	if c == nil { // An OPA that has rejected its first bundle of this process comes again on the same connection.
		c = m.findConsumer(func(c *consumer) bool { return c.connectionID == p.connectionID && c.activated == nil })
	}
	if c == nil {
		if len(m.consumers) >= maxConsumerCount {
			m.consumers = slices.DeleteFunc(m.consumers, func(other *consumer) bool { return other.isAnonymous })
		}
		if len(m.consumers) >= maxConsumerCount {
			return false
		}
		m.lastID++
		c = &consumer{id: m.lastID, isAnonymous: p.isAnonymous}
		m.consumers = append(m.consumers, c)
	}
	p.consumer, c.connectionID, c.hasLeft = c, p.connectionID, false
	if p.active != (revision{}) && !c.isAnonymous {
		m.establishConsumer(c)
	}
	if last := c.getLastOffer(); last != nil && last.revision != p.active {
		c.offers = c.offers[:len(c.offers)-1]
		c.rejected, c.retryTime = last.snapshot, p.startTime.Add(retryDelay)
	}
	return true
}

func (c *consumer) getLastOffer() *offer {
	if len(c.offers) == 0 {
		return nil
	}
	return c.offers[len(c.offers)-1]
}

// establishConsumer lets c take the place of an OPA that is missing, preferably of one that is known to have ended.
func (m *machine) establishConsumer(c *consumer) {
	if c.isEstablished {
		return
	}
	replaced := cmp.Or(
		m.findConsumer(func(other *consumer) bool { return other.isEstablished && other.hasLeft }),
		m.findConsumer(func(other *consumer) bool { return other.isEstablished && other.connectionID == 0 }))
	m.consumers = slices.DeleteFunc(m.consumers, func(other *consumer) bool { return other == replaced })
	c.isEstablished, c.isAnonymous = true, false
}

// answerPoll returns the bundle for p, or else when to ask again. isUnmodified means that p should get status 304 now.
func (m *machine) answerPoll(p *poll, now time.Time) (_ *offer, isUnmodified bool, retryTime time.Time) {
	c, active := p.consumer, p.consumer.getLastOffer()
	if c.connectionID != p.connectionID { // The OPA has given p up.
		return nil, true, now
	}
	if active != nil && active.revision != p.active {
		active = nil
	}
	isUnsettled := c.rejected != nil || active != nil && !c.isAnonymous && c.activatedSequence < active.revision.sequence
	offerTime, isDue := m.getOfferTime(p, active)
	if isDue && !now.Before(offerTime) {
		return m.addOffer(p, active, now), false, time.Time{}
	}
	if timeout := p.startTime.Add(unsettledPollTimeout); isUnsettled && (!isDue || timeout.Before(offerTime)) {
		return nil, !now.Before(timeout), timeout
	}
	return nil, false, offerTime
}

// getOfferTime returns false if p needs no bundle before the snapshot changes.
func (m *machine) getOfferTime(p *poll, active *offer) (_ time.Time, isDue bool) {
	c, minimum := p.consumer, cmp.Or(p.active, m.foreign)
	switch {
	case m.current == nil || m.current.IsBefore(minimum.clusterID, minimum.cursor): // OPA would activate an older bundle.
		return time.Time{}, false
	case c.activated == nil && !c.isAnonymous && !m.allowStale && m.registeredCount < m.countConsumers(): // The next process would not expect this OPA.
		return time.Time{}, false
	case c.rejected != nil && c.rejected.Generation == m.current.Generation:
		return c.retryTime, true
	case active != nil && active.snapshot.Generation == m.current.Generation:
		extension := m.getValidUntil().Sub(active.validUntil)
		if extension > -maxValidityJitter && extension < m.getValidity()/renewalsPerValidity {
			return time.Time{}, false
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
	m.lastID++
	position := m.current.Position
	added := &offer{revision: revision{position.Cursor, m.runID, c.id, m.lastID, position.ClusterID}, snapshot: m.current, validUntil: m.getValidUntil()}
	if active != nil && active.revision.clusterID == position.ClusterID {
		added.base = active
	}
	c.offers, c.offerTime = append(c.offers[max(0, len(c.offers)-maxOfferCount):], added), now
	return added
}

// finishOffer takes the result of encodeBundle.
func (m *machine) finishOffer(p *poll, finished *offer, err error, now time.Time) {
	c := p.consumer
	finished.base = nil
	if err != nil {
		c.offers = slices.DeleteFunc(c.offers, func(other *offer) bool { return other == finished })
		c.rejected, c.retryTime, c.failure = finished.snapshot, now.Add(retryDelay), encodingFailurePrefix+err.Error()
	}
}

// abandonPoll records that the OPA has closed its connection while p was waiting.
func (m *machine) abandonPoll(p *poll) {
	if p.consumer.connectionID == p.connectionID {
		p.consumer.hasLeft = true
	}
}

func (m *machine) closeConnection(connectionID uint64) {
	for _, c := range m.consumers {
		if c.connectionID == connectionID {
			c.connectionID = 0
		}
	}
}

// removeMissing forgets the OPAs that the agent need not wait for.
func (m *machine) removeMissing(now time.Time) {
	excessCount := 0
	if m.fixedCount >= 0 {
		excessCount = m.countConsumers() - m.fixedCount
	}
	m.consumers = slices.DeleteFunc(m.consumers, func(c *consumer) bool {
		switch last := c.getLastOffer(); {
		case c.connectionID != 0:
			return false
		case !c.isEstablished: // It may yet activate its first bundle.
			return last == nil || now.After(last.validUntil)
		default:
			excessCount--
			return excessCount >= 0
		}
	})
}

func (m *machine) receiveReport(r report) {
	c := m.findOwner(r.active)
	if c == nil {
		if r.active.clusterID != m.foreign.clusterID && r.active.clusterID != "" || r.active.cursor > m.foreign.cursor {
			m.foreign = r.active
		}
		for _, other := range m.consumers { // The report may be that of any OPA which has activated nothing of this process.
			if other.activated == nil && (len(other.offers) > 0 || other.rejected != nil) {
				other.recordFailure(r.failure)
			}
		}
		return
	}
	c.label = r.label
	if index := slices.IndexFunc(c.offers, func(o *offer) bool { return o.revision == r.active }); index >= 0 && r.active.sequence > c.activatedSequence {
		c.offers = c.offers[index:]
		c.activated, c.activatedSequence = c.offers[0].snapshot, r.active.sequence
		if c.rejected == nil || c.rejected.Generation <= c.activated.Generation {
			c.rejected, c.failure = nil, ""
		}
		m.establishConsumer(c)
	}
	c.recordFailure(r.failure)
}

func (c *consumer) recordFailure(failure string) {
	if failure != "" {
		c.failure = "OPA has rejected the bundle: " + failure
	}
}

// takeActivation returns what the agent reports to the cluster. It needs a current snapshot.
func (m *machine) takeActivation(now time.Time) client.Activation {
	m.removeMissing(now)
	merged := client.Activation{Position: m.current.Position, ConsumerCount: m.countConsumers()}
	m.maxReportedCount = max(m.maxReportedCount, merged.ConsumerCount)
	for _, c := range m.consumers {
		if !c.isAnonymous {
			merged = delivery.MergeActivations(merged, m.getConsumerActivation(c))
		}
	}
	return merged
}

func (m *machine) getConsumerActivation(c *consumer) client.Activation {
	activation := client.Activation{Position: m.current.GetPositionOf(c.activated)}
	switch {
	case activation.Position == m.current.Position:
	case c.connectionID == 0:
		activation.Problem = fmt.Sprintf("an OPA is not connected; the agent expects %d, which --opa-count changes", m.countConsumers())
	case c.rejected != nil && c.failure != "":
		activation.RejectedPosition, activation.Problem = m.current.GetPositionOf(c.rejected), c.failure
	case c.activated == nil:
		activation.Problem = "an OPA has not reported its first bundle to /opa/status"
	default:
		activation.Problem = fmt.Sprintf("OPA %s has not reported the activation of the latest bundle", c.label)
	}
	return activation
}
