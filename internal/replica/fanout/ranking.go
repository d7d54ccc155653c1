package fanout

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// sampleCount is the number of delays whose median ranks a voter.
	sampleCount = 5
	// switchMargin keeps a relay from alternating between equally fast voters.
	switchMargin = 4 * time.Millisecond
	// maxBacklog is how much later than the current voter's own samples batches may be applied for the samples to count.
	maxBacklog = 50 * time.Millisecond
	// reportTimeout outlasts the retransmission of a report at the longest round
	// trip, and ends before the relay would go stale for lack of reports.
	reportTimeout = 850 * time.Millisecond
	// stallTimeout replaces it while no batch arrives either. It outlasts the interval between two reports.
	stallTimeout = 450 * time.Millisecond
)

// ApplyTimes tells when the relay applied a recent batch. *liveness.Tracker implements it.
type ApplyTimes interface {
	GetApplyTime(index uint64) (time.Duration, bool)
}

// VoterRanking chooses the voter that a relay subscribes to.
//
// Each voter learns the watermark at a different time, so the nearest one often
// does not deliver soonest, and the best one changes when the writer moves.
// The ranking therefore measures. A status says how long ago its voter applied
// its head batch; the arrival time of the status minus that age is when the
// batch would have arrived from that voter. The time at which the relay really
// applied the batch is the common reference, so no clocks are compared.
type VoterRanking struct {
	applyTimes ApplyTimes
	voters     []*rankedVoter
	epoch      uint64
	// hasMovedInEpoch is true once the one switch that may rest on few samples has been made.
	hasMovedInEpoch bool
}

type rankedVoter struct {
	status     *peerpb.NodeStatus
	reportedAt time.Duration
	// isSampled is true once status has contributed to delays.
	isSampled bool
	// delays holds the latest differences between this voter's delivery and the actual one.
	delays []time.Duration
}

// NewVoterRanking returns an empty ranking.
func NewVoterRanking(applyTimes ApplyTimes) *VoterRanking {
	return &VoterRanking{applyTimes: applyTimes}
}

// ObserveStatus records a voter's status, which arrived at the elapsed time now.
func (r *VoterRanking) ObserveStatus(status *peerpb.NodeStatus, now time.Duration) {
	if epoch := status.GetHead().GetEpoch(); epoch > r.epoch {
		r.epoch, r.hasMovedInEpoch = epoch, false
		r.ResetSamples()
	}
	voter := r.findVoter(status.Peer.Address)
	if voter == nil {
		voter = &rankedVoter{}
		r.voters = append(r.voters, voter)
	} else {
		r.takeSample(voter)
	}
	voter.status, voter.reportedAt, voter.isSampled = status, now, false
}

// RemoveVoter forgets the voter at address until its next status.
func (r *VoterRanking) RemoveVoter(address string) {
	r.voters = slices.DeleteFunc(r.voters, func(voter *rankedVoter) bool { return voter.status.Peer.Address == address })
}

// ResetSamples must be called when the relay changes its upstream, which is the samples' reference.
func (r *VoterRanking) ResetSamples() {
	for _, voter := range r.voters {
		voter.delays, voter.isSampled = nil, true
	}
}

// ChooseVoter returns the status of the voter to subscribe to, or nil if none
// is known. currentAddress names the voter that feeds the relay now, if any.
func (r *VoterRanking) ChooseVoter(seeker Seeker, currentAddress string, now time.Duration) *peerpb.NodeStatus {
	if len(r.voters) == 0 {
		return nil
	}
	for _, voter := range r.voters {
		r.takeSample(voter)
	}
	current, candidates, silentBefore := r.findVoter(currentAddress), r.voters, now-reportTimeout
	if appliedAt, isRecent := r.applyTimes.GetApplyTime(seeker.AppliedIndex); !isRecent || now-appliedAt > stallTimeout/2 {
		silentBefore = now - stallTimeout
	} else if current != nil && !current.status.IsLive() {
		// Followers go stale while they deliver if the writer's network is saturated, and a subscriber would add to that.
		candidates = slices.DeleteFunc(slices.Clone(candidates), func(voter *rankedVoter) bool {
			return voter != current && voter.status.WriterName == voter.status.Peer.Name
		})
	}
	getPenalty := func(voter *rankedVoter) int { return voter.getPenalty(seeker, silentBefore) }
	best := slices.MinFunc(candidates, func(a, b *rankedVoter) int {
		return cmp.Or(cmp.Compare(getPenalty(a), getPenalty(b)), cmp.Compare(a.getDelay(), b.getDelay()))
	})
	if current == nil || getPenalty(current) > getPenalty(best) {
		return best.status
	}
	if r.isClearlyFaster(best, current) {
		r.hasMovedInEpoch = true
		return best.status
	}
	return current.status
}

// isClearlyFaster is strict because a switch starts on cold connections. Their
// backlog distorts the next samples, so one needless switch tends to cause more.
func (r *VoterRanking) isClearlyFaster(challenger, current *rankedVoter) bool {
	count := min(len(current.delays), len(challenger.delays))
	if count == 0 || count < sampleCount && r.hasMovedInEpoch {
		return false
	}
	// Fewer samples need a larger gain.
	margin := switchMargin * sampleCount / time.Duration(count)
	return current.getDelay() > -maxBacklog && slices.Max(challenger.delays)+margin < slices.Min(current.delays)
}

func (r *VoterRanking) findVoter(address string) *rankedVoter {
	for _, voter := range r.voters {
		if voter.status.Peer.Address == address {
			return voter
		}
	}
	return nil
}

// takeSample does nothing until the relay has applied the voter's head.
func (r *VoterRanking) takeSample(voter *rankedVoter) {
	if voter.isSampled || voter.status.HeadAgeNanos < 0 {
		return
	}
	if appliedAt, isApplied := r.applyTimes.GetApplyTime(voter.status.GetHead().GetIndex()); isApplied {
		voter.delays = append(voter.delays, voter.reportedAt-time.Duration(voter.status.HeadAgeNanos)-appliedAt)
		voter.delays = voter.delays[max(0, len(voter.delays)-sampleCount):]
		voter.isSampled = true
	}
}

func (v *rankedVoter) getDelay() time.Duration {
	if len(v.delays) == 0 {
		return math.MaxInt64
	}
	return slices.Sorted(slices.Values(v.delays))[len(v.delays)/2]
}

// getPenalty orders voters by their drawbacks, the worst of which weighs most.
func (v *rankedVoter) getPenalty(seeker Seeker, silentBefore time.Duration) int {
	penalty := 0
	for _, hasDrawback := range [...]bool{
		!v.status.HasData(),
		v.reportedAt < silentBefore || v.status.IsLeaving,
		!v.status.IsLive(),
		seeker.NeedsSnapshot(v.status),
		// Without a writer, the relay still collects every saved batch.
		!v.status.IsLive() && v.status.GetHead().GetIndex() <= seeker.AppliedIndex,
	} {
		penalty *= 2
		if hasDrawback {
			penalty++
		}
	}
	return penalty
}
