package opa

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/agent/delivery"
)

const (
	// maxConsumerCount bounds the memory that callers can take.
	maxConsumerCount = 1000
	// rejectionTimeout is how long a poll without an ETag waits for the report that would show it to be a repeat.
	rejectionTimeout = 500 * time.Millisecond
	// vacancyTimeout is how long the entry of an OPA without a bundle waits for its next poll.
	vacancyTimeout = 5 * time.Second
	// rejectionHistorySize is the number of reports that are remembered, so that a repeated one counts once.
	rejectionHistorySize = 64
)

// consumer is one process of OPA. Its first bundle gives it an ID, which it carries in each later ETag and report.
type consumer struct {
	// id is random, so that no other caller can guess a revision of this OPA and report it.
	id uint64
	// origin is the ETag of its first poll, which it repeats until it has activated a bundle of this entry.
	origin revision
	// label is the id label of its reports.
	label string
	// connectionID is that of its latest poll, or 0 once that connection has closed.
	connectionID uint64
	// pollEndTime is zero during a poll.
	pollEndTime time.Time
	// isEstablished is false until it has shown that it has some bundle.
	isEstablished bool
	// isAnonymous is true for a caller without OPA's User-Agent, such as curl, until it reports. Nothing waits for it.
	isAnonymous bool
	// offers holds, oldest first, the bundles that it may still report.
	offers []*offer
	// validUntil is the time after which none of its bundles satisfies the shipped rule.
	validUntil time.Time
	// activated is the snapshot of its latest report.
	activated         *delivery.Snapshot
	activatedSequence uint64
	offerTime         time.Time
	// rejected is the latest snapshot that it has not activated, or that has no bundle. It is nil after a later activation.
	rejected  *delivery.Snapshot
	retryTime time.Time
	failure   string
}

func (c *consumer) getLastOffer() *offer {
	if len(c.offers) == 0 {
		return nil
	}
	return c.offers[len(c.offers)-1]
}

// isPending reports whether c has received its first bundle, and the outcome is unknown.
func (c *consumer) isPending() bool { return !c.isEstablished && !c.isAnonymous && len(c.offers) > 0 }

// isVacant reports whether c has no bundle and no poll, so that any poll without an ETag may continue it.
func (c *consumer) isVacant() bool {
	return !c.isEstablished && !c.isAnonymous && len(c.offers) == 0 && !c.pollEndTime.IsZero()
}

func (c *consumer) isMissing() bool { return c.isEstablished && c.connectionID == 0 }

// consumerSet decides which OPAs the agent waits for. journal/agent-proofs.md has the argument.
//
// A closed connection proves nothing: the OPA may be paused, may back off, or may return with a persisted bundle. A missing OPA is forgotten only once
// expectedCount others are proven to have run at the same time, after its start. Unless the operator has set that number and no more have run, its bundles must also have expired.
type consumerSet struct {
	runID uint64
	// fixedCount is negative unless the operator has set expectedCount.
	fixedCount int
	// expectedCount is otherwise the greatest number of OPAs that have run at once.
	expectedCount int
	// absentCount OPAs of earlier processes have not returned. Their bundles expire before inheritedValidUntil.
	absentCount         int
	inheritedValidUntil time.Time
	// returnedCount OPAs have come with a bundle of an earlier process that was valid at startTime.
	returnedCount int
	startTime     time.Time
	// exceedsFixedCount is true from when more than fixedCount OPAs have run at once, until the surplus has been forgotten.
	exceedsFixedCount bool

	consumers []*consumer
	// newestSequence is that of the latest offer that was the first activation of an OPA.
	newestSequence uint64
	// rejectionTimes identifies the latest reports that vacateRejected has counted.
	rejectionTimes []time.Time
}

// inheritConsumers expects the OPAs that may have a bundle of an earlier process.
func (s *consumerSet) inheritConsumers(count opaCount) {
	s.absentCount = max(s.absentCount, max(count.holders, s.fixedCount)-s.returnedCount)
	if s.fixedCount < 0 {
		s.expectedCount = max(s.expectedCount, count.expected)
	} else if count.holders > s.fixedCount {
		s.exceedsFixedCount = true
	}
}

// needsExpiry is false if the operator's count proves that a missing OPA has ended once that many others have run at once.
func (s *consumerSet) needsExpiry() bool { return s.fixedCount < 0 || s.exceedsFixedCount }

func (s *consumerSet) countConnected() int {
	return s.countMatching(func(c *consumer) bool { return c.isEstablished && c.connectionID != 0 })
}

func (s *consumerSet) countMatching(isMatch func(*consumer) bool) (count int) {
	for _, c := range s.consumers {
		if isMatch(c) {
			count++
		}
	}
	return count
}

// countConsumers returns the number of OPAs that the agent must expect after a restart.
func (s *consumerSet) countConsumers() int {
	return max(s.expectedCount, s.countMatching(func(c *consumer) bool { return c.connectionID != 0 && !c.isAnonymous }))
}

func (s *consumerSet) findConsumer(isMatch func(*consumer) bool) *consumer {
	if index := slices.IndexFunc(s.consumers, isMatch); index >= 0 {
		return s.consumers[index]
	}
	return nil
}

func (s *consumerSet) findOwner(r revision) *consumer {
	if r == (revision{}) {
		return nil
	}
	return s.findConsumer(func(c *consumer) bool { return r.runID == s.runID && c.id == r.consumerID || c.origin == r })
}

// makeRoom returns false if there are too many consumers for another one.
func (s *consumerSet) makeRoom() bool {
	if len(s.consumers) >= maxConsumerCount {
		// An OPA that restarts without end leaves many missing entries. The older half is at least as far behind as the newer one.
		missingCount := 0
		s.consumers = slices.DeleteFunc(s.consumers, func(c *consumer) bool {
			if c.isMissing() {
				missingCount++
			}
			return c.isAnonymous || c.isMissing() && missingCount > maxConsumerCount/2
		})
	}
	return len(s.consumers) < maxConsumerCount
}

// selectConsumer returns the entry for p, or nil while p may be the repeat of a poll whose bundle was rejected.
func (s *consumerSet) selectConsumer(p *poll, now time.Time) *consumer {
	c := s.findOwner(p.active)
	if p.active == (revision{}) && !p.isAnonymous {
		c = s.findConsumer((*consumer).isVacant)
		isPending := func(other *consumer) bool { return other.isPending() && other.connectionID != 0 }
		if c == nil && now.Sub(p.startTime) < rejectionTimeout && s.findConsumer(isPending) != nil {
			return nil
		}
	}
	if c == nil {
		c = &consumer{id: rand.Uint64(), origin: p.active, isAnonymous: p.isAnonymous}
		if p.active != (revision{}) {
			c.validUntil = s.inheritedValidUntil
		}
		s.consumers = append(s.consumers, c)
	}
	c.connectionID, c.pollEndTime = p.connectionID, time.Time{}
	if p.active != (revision{}) && !c.isAnonymous {
		s.establishConsumer(c)
	}
	return c
}

func (s *consumerSet) establishConsumer(c *consumer) {
	if !c.isEstablished && c.origin.runID != s.runID && c.origin.validUntilMillis > s.startTime.UnixMilli() { // The count omits an OPA with an expired bundle.
		s.returnedCount, s.absentCount = s.returnedCount+1, max(s.absentCount-1, 0)
	}
	c.isEstablished, c.isAnonymous = true, false
	if s.fixedCount < 0 {
		s.expectedCount = max(s.expectedCount, s.countConnected())
	} else if s.countConnected() > s.fixedCount {
		s.exceedsFixedCount = true
	}
}

// vacateRejected takes the report that some OPA has rejected its first bundle at rejectionTime. Nothing names that OPA,
// so it selects the newest such bundle, which leaves the entries that hold the confirmations back the most.
func (s *consumerSet) vacateRejected(rejectionTime time.Time) {
	if slices.ContainsFunc(s.rejectionTimes, rejectionTime.Equal) {
		return
	}
	s.rejectionTimes = append(s.rejectionTimes[max(0, len(s.rejectionTimes)-rejectionHistorySize):], rejectionTime)
	var newest *consumer
	for _, c := range s.consumers {
		if c.isPending() && !c.offerTime.After(rejectionTime) && (newest == nil || c.offerTime.After(newest.offerTime)) {
			newest = c
		}
	}
	if newest != nil { // With the new ID, an OPA that has accepted this bundle gets an entry of its own.
		newest.rejected, newest.retryTime = newest.getLastOffer().snapshot, newest.offerTime.Add(retryDelay)
		newest.id, newest.offers = rand.Uint64(), nil
	}
}

// hasOverlapped reports whether c is proven to have run when the newest OPA got its first bundle.
func (s *consumerSet) hasOverlapped(c *consumer) bool {
	return c.activated != nil && c.activatedSequence >= s.newestSequence
}

// needsOverlapProof reports whether an OPA whose latest bundle is active must activate another one, so that a missing OPA can be forgotten.
func (s *consumerSet) needsOverlapProof(active *offer) bool {
	return active.revision.sequence < s.newestSequence && (s.absentCount > 0 || s.findConsumer((*consumer).isMissing) != nil)
}

// reuseConnection forgets a first bundle that has expired without an outcome, once its OPA shows that it is not paused.
func (s *consumerSet) reuseConnection(connectionID uint64, now time.Time) {
	s.consumers = slices.DeleteFunc(s.consumers, func(c *consumer) bool {
		return c.connectionID == connectionID && !c.isEstablished && len(c.offers) > 0 && now.After(c.validUntil) && now.Sub(c.offerTime) > vacancyTimeout
	})
}

func (s *consumerSet) closeConnection(connectionID uint64) {
	for _, c := range s.consumers {
		if c.connectionID == connectionID {
			c.connectionID = 0
		}
	}
}

// removeMissing forgets the OPAs that the agent need not wait for.
func (s *consumerSet) removeMissing(now time.Time) {
	overlapCount := s.countMatching(s.hasOverlapped)
	if s.fixedCount < 0 {
		s.expectedCount = max(s.expectedCount, overlapCount)
	}
	isReplaced := func(otherCount int, validUntil time.Time) bool {
		return otherCount >= s.expectedCount && (!s.needsExpiry() || now.After(validUntil))
	}
	if isReplaced(overlapCount, s.inheritedValidUntil) {
		s.absentCount = 0
	}
	s.consumers = slices.DeleteFunc(s.consumers, func(c *consumer) bool {
		switch {
		case c.isVacant():
			return c.connectionID == 0 || now.Sub(c.pollEndTime) > vacancyTimeout
		case c.connectionID != 0:
			return false
		case !c.isEstablished: // It may yet activate its first bundle.
			return now.After(c.validUntil)
		case !s.hasOverlapped(c):
			return isReplaced(overlapCount, c.validUntil)
		case isReplaced(overlapCount-1, c.validUntil):
			overlapCount--
			return true
		default:
			return false
		}
	})
	if s.absentCount+s.countMatching(func(c *consumer) bool { return c.isEstablished }) <= s.fixedCount {
		s.exceedsFixedCount = false
	}
}

// describeMissing is the problem of an OPA that is not connected, and whose bundles expire at validUntil.
func (s *consumerSet) describeMissing(validUntil time.Time) string {
	if !s.needsExpiry() || s.countConnected() < s.expectedCount {
		return fmt.Sprintf("an OPA is not connected; the agent expects %d, which --opa-count changes", s.countConsumers())
	}
	problem := "an OPA is not connected, and may allow by its last bundle until " + formatTime(validUntil)
	if s.fixedCount < 0 {
		problem += "; with --opa-count, a new OPA replaces it at once"
	}
	return problem
}

func formatTime(t time.Time) string { return t.UTC().Format(time.TimeOnly) + " UTC" }
