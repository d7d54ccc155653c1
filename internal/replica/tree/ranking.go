package tree

import (
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// maxSampleInterval keeps a silent voter from delaying the samples of the others.
	maxSampleInterval = 500 * time.Millisecond
	// unmeasuredDelay is assumed for a voter that shares no batch age with the others.
	unmeasuredDelay = time.Minute
	// maxAgeStep covers a second at peak load.
	maxAgeStep = 1024
)

// switchMargins keeps a relay from alternating between equally early voters. It holds the gain that 1, 2 or more samples must each show.
var switchMargins = [...]time.Duration{15 * time.Millisecond, 15 * time.Millisecond, 8 * time.Millisecond, 5 * time.Millisecond, 3 * time.Millisecond}

// listBatchAges returns peerpb.NodeStatus.BatchAges for a voter. It lists the last two multiples of each power
// of two, so the lists of two voters share a batch that is about as recent as their heads are close.
func listBatchAges(headIndex uint64, tracker *liveness.Tracker, now time.Duration) (ages []*peerpb.BatchAge) {
	for step := uint64(1); step <= min(maxAgeStep, headIndex); step *= 2 {
		for _, index := range [...]uint64{headIndex / step * step, (headIndex/step - 1) * step} {
			if appliedAt, isKnown := tracker.GetApplyTime(index); isKnown && (len(ages) == 0 || index < ages[len(ages)-1].Index) {
				ages = append(ages, &peerpb.BatchAge{Index: index, AgeNanos: int64(now - appliedAt)})
			}
		}
	}
	return ages
}

// voterRanking compares the times at which voters would deliver a batch.
//
// Each voter learns the watermark at a different time, so the nearest one often
// does not deliver soonest, and the best one changes when the writer moves. The
// arrival time of a report, minus the age of a batch in it, is when that batch
// would have arrived from its voter. No clocks are compared, and the result does
// not depend on the relay's own backlog, so the first reports suffice.
type voterRanking struct {
	epoch     uint64
	sampledAt time.Duration
	// Each sample maps the addresses of voters to their arrival times for one batch.
	samples []map[string]time.Duration
}

// observeReports takes a sample once every voter has reported again, or if hasNewVoter.
func (r *voterRanking) observeReports(voters []*link, hasNewVoter bool, now time.Duration) {
	isComplete := true
	for _, voter := range voters {
		isComplete = isComplete && voter.reportedAt > r.sampledAt
		if epoch := voter.GetHead().GetEpoch(); epoch > r.epoch {
			r.epoch, r.samples = epoch, nil
		}
	}
	if !isComplete && !hasNewVoter && now-r.sampledAt < maxSampleInterval {
		return
	}
	index, sample := findCommonIndex(voters), map[string]time.Duration{}
	for _, voter := range voters {
		sample[voter.peer.Address] = now + unmeasuredDelay
		for _, age := range voter.BatchAges {
			if age.Index == index {
				sample[voter.peer.Address] = voter.reportedAt - time.Duration(age.AgeNanos)
			}
		}
	}
	r.samples, r.sampledAt = append(r.samples, sample), now
	r.samples = slices.Delete(r.samples, 0, max(0, len(r.samples)-len(switchMargins)))
}

// findCommonIndex returns the newest of the batches whose age the most voters report.
func findCommonIndex(voters []*link) (common uint64) {
	counts := map[uint64]int{}
	for _, voter := range voters {
		for _, age := range voter.BatchAges {
			if counts[age.Index]++; counts[age.Index] > counts[common] || counts[age.Index] == counts[common] && age.Index > common {
				common = age.Index
			}
		}
	}
	return common
}

// isEarlier reports whether challenger, with bias added, beats other in each of the last samples. If isSwitch it needs
// a margin too, which is larger for fewer samples. One sample counts only if it is the first, because one report can be late.
func (r *voterRanking) isEarlier(challenger, other *peerpb.Peer, bias time.Duration, isSwitch bool) bool {
	var gains []time.Duration
	for _, sample := range slices.Backward(r.samples) {
		challengerTime, hasChallenger := sample[challenger.Address]
		if otherTime, hasOther := sample[other.Address]; hasChallenger && hasOther {
			gains = append(gains, otherTime-challengerTime-bias)
		}
	}
	for count := min(2, len(gains)); 0 < count && count <= len(gains); count++ {
		if minGain := slices.Min(gains[:count]); minGain > switchMargins[count-1] || !isSwitch && minGain > 0 {
			return true
		}
	}
	return false
}
