package consensus

import (
	"slices"
	"time"
)

// silenceTracker measures the gaps in one sequence of messages. A needless
// election refuses writes, so long gaps, as on an overloaded machine, extend the timeouts.
type silenceTracker struct {
	// messageTime and messageTick are when the last message arrived, on the scales of now and lastTick.
	messageTime, messageTick time.Duration
	epoch                    uint64
	// longestGap ended at longestGapTime. It includes this voter's own pauses.
	longestGap, longestGapTime time.Duration
}

func (t *silenceTracker) recordMessage(epoch uint64, now, tick time.Duration) {
	if gap := tick - t.messageTick; epoch == t.epoch && (gap >= t.longestGap || now >= t.longestGapTime+gapWindow) {
		t.longestGap, t.longestGapTime = gap, now
	}
	t.messageTime, t.messageTick, t.epoch = now, tick, epoch
}

func (t *silenceTracker) extendTimeout(timeout, maxTimeout time.Duration) time.Duration {
	return max(timeout, min(gapFactor*t.longestGap, maxTimeout))
}

// isWriterNeighbor reports whether the named voter is another one in the region of the epoch's writer.
func (f *follower) isWriterNeighbor(name string) bool {
	writer := &f.writerReport
	return writer.Epoch == f.state.Epoch && name != writer.Name && f.peers.getRegion(name) == f.peers.getRegion(writer.Name)
}

func (f *follower) restartTimeout() {
	timeout := writerTimeout
	if f.isWriterNeighbor(f.self.name) {
		timeout = neighborTimeout
	}
	f.silence.recordMessage(f.state.Epoch, f.now, f.lastTick)
	f.electionTime = f.now + f.silence.extendTimeout(timeout, ElectionTimeout)
}

// hasLostWriter reports whether a new epoch is a failover. A candidate can be heard before this voter's own timeout, but a
// planned handover follows no silence, even if its announcement arrives late.
func (f *follower) hasLostWriter() bool {
	isWriterSilent := f.self.report.Role == RoleFollower && f.now >= f.silence.messageTime+confirmedTimeout
	return f.self.report.SeeksWriter || isWriterSilent && !f.writerReport.Handover.Planned
}

// joinNeighborTimeout gives up on a silent writer early if its neighbor has: the cause is then no path between regions.
func (f *follower) joinNeighborTimeout() {
	if f.now >= f.silence.messageTime+f.silence.extendTimeout(confirmedTimeout, ElectionTimeout) &&
		slices.ContainsFunc(f.peers.all, func(p *peer) bool { return p != f.self && f.isPreVoting(p) && f.isWriterNeighbor(p.name) }) {
		f.electionTime = min(f.electionTime, f.now)
	}
}
