package sim

import (
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/lease"
)

// maxSaveGap is the documented time between two saved batches beyond which a writer assumes an outage.
const maxSaveGap = 200 * time.Millisecond

// saveHistory is the simulator's own record of when it told a core that batches were saved. Times are on that process's clock.
type saveHistory struct {
	lastSaveTime time.Duration
	// endedOutageTime sums the parts beyond maxSaveGap of the gaps up to lastSaveTime, and the corrections up to correctionEndTime.
	endedOutageTime time.Duration
	outageEndTime   time.Duration
	// Until correctionEndTime, the writer may stop the clock for what it has counted of an outage.
	correctionEndTime time.Duration
	// These are 0 unless the voter ordered that batch as the writer of its current epoch. correctedIndex was saved outside a correction.
	savedIndex, correctedIndex, indexBeforeOutage uint64
	// gapStartTime is lastSaveTime in the simulation's time, or 0 before the first save.
	gapStartTime time.Duration
	// sealedOutageTime is getOutageTime when the voter's log reached lastPosition.
	sealedOutageTime time.Duration
	lastPosition     batch.Position
}

// sealRecord is what a writer could know when it sealed a batch.
type sealRecord struct {
	// outageTime counts from the previous batch.
	outageTime time.Duration
	// A lease that was overdue in the batch at confirmedIndex must end.
	confirmedIndex uint64
}

// stallChecker bounds the time for which writers stop the lease clock.
type stallChecker struct {
	seals map[batchID]sealRecord
	// uptime is that of the last batch.
	uptime time.Duration
	// outages holds the gaps between two saves of one writer in which it had certainly lost its quorum.
	outages []timeInterval
}

type timeInterval struct{ startTime, endTime time.Duration }

// addOutage keeps the outages disjoint, because a reverted writer ends one gap again after each revert.
// added must not end before an earlier outage.
func (c *stallChecker) addOutage(added timeInterval) {
	for last := len(c.outages) - 1; last >= 0 && c.outages[last].endTime > added.startTime; last-- {
		added.startTime, c.outages = min(added.startTime, c.outages[last].startTime), c.outages[:last]
	}
	c.outages = append(c.outages, added)
}

func (c *stallChecker) getOutageTimeSince(startTime time.Duration) (total time.Duration) {
	for _, outage := range c.outages {
		total += max(0, outage.endTime-max(outage.startTime, startTime))
	}
	return total
}

func (h *saveHistory) getOutageTime(now time.Duration) time.Duration {
	return h.endedOutageTime + max(0, now-h.lastSaveTime-maxSaveGap) - max(0, h.correctionEndTime-now)
}

func (p *process) recordSaves(applied []batch.Batch) {
	if len(applied) == 0 {
		return
	}
	h, now, last := &p.voter.saves, p.GetElapsed(), applied[len(applied)-1]
	s, contacts, outageTime := p.sim, &p.voter.contacts, h.getOutageTime(now)
	if h.isInGap(now) {
		h.indexBeforeOutage, h.outageEndTime = h.correctedIndex, now
	}
	if contacts.mayHaveLostQuorum {
		h.correctionEndTime = now + maxSaveGap
	}
	h.lastSaveTime, h.savedIndex = now, last.GetIndex()
	if membership := last.GetMembership(); membership != nil && membership.EpochCause != nil {
		h.savedIndex, h.correctedIndex, h.indexBeforeOutage, h.correctionEndTime = 0, 0, 0, now+maxSaveGap
	} else if stalls := &s.journal.leases.stalls; contacts.hasLostQuorum && h.gapStartTime != 0 && p.voter.core.IsWriterOf(s.journal.getLast().Epoch) {
		stalls.addOutage(timeInterval{h.gapStartTime, s.now})
	}
	if now >= h.correctionEndTime {
		h.correctedIndex = h.savedIndex
	}
	h.gapStartTime = s.now
	h.endedOutageTime = outageTime + max(0, h.correctionEndTime-now)
	contacts.hasLostQuorum, contacts.mayHaveLostQuorum = false, false
}

func (h *saveHistory) isInGap(now time.Duration) bool {
	return h.savedIndex == 0 || now-h.lastSaveTime > maxSaveGap
}

// recordSeals follows each flush of the core.
func (p *process) recordSeals() {
	h, core, now := &p.voter.saves, p.voter.core, p.GetElapsed()
	if !core.IsWriter() {
		return
	}
	last := core.GetStatus().Last
	if last.Epoch != h.lastPosition.Epoch {
		h.lastPosition.Index = last.Index - 1
	}
	for index := h.lastPosition.Index + 1; index <= last.Index && core.IsWriterOf(last.Epoch); index++ {
		record := sealRecord{outageTime: h.getOutageTime(now) - h.sealedOutageTime, confirmedIndex: h.correctedIndex}
		if now < h.outageEndTime+maxSaveGap {
			record.confirmedIndex = h.indexBeforeOutage
		}
		p.sim.journal.leases.stalls.addSeal(batchID{last.Epoch, index}, record)
		h.sealedOutageTime += record.outageTime
	}
	h.lastPosition = last
}

func (c *stallChecker) addSeal(id batchID, record sealRecord) {
	if c.seals == nil {
		c.seals = map[batchID]sealRecord{}
	}
	// A reverted writer seals an index again, and either batch may be saved.
	if other, found := c.seals[id]; found {
		record = sealRecord{outageTime: max(record.outageTime, other.outageTime), confirmedIndex: min(record.confirmedIndex, other.confirmedIndex)}
	}
	c.seals[id] = record
}

// checkLeaseClock checks that b stops the lease clock only for gaps between saves, and for maxSaveGap after an outage or an election.
func (s *simulation) checkLeaseClock(b batch.Batch) (leaseClock time.Duration, confirmedIndex uint64) {
	c, state := &s.journal.leases.stalls, s.fleet.state.ApplyChanges(b.GetStateChanges()...)
	seal := c.seals[batchID{b.GetEpoch(), b.GetIndex()}]
	uptime := max(b.GetUptime(), c.uptime) // An epoch record has no uptime.
	maxStall := min(uptime-c.uptime, seal.outageTime)
	if stall := lease.GetStalledTime(state) - lease.GetStalledTime(s.fleet.state); stall < 0 || stall > maxStall {
		s.reportViolation("I15: batch %d stops the lease clock for %v, expected at most %v", b.GetIndex(), stall, maxStall)
	}
	c.uptime = uptime
	if b.GetEpoch() != s.journal.getLast().Epoch {
		seal.confirmedIndex = 0 // An epoch record changes no lease.
	}
	return c.uptime - lease.GetStalledTime(state), seal.confirmedIndex
}
