package voter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/voter/sequencer"
)

// measureOrderedShare offers one live write in each millisecond, while a session for each of certificateNames
// reports a growing lag. It returns the share of that rate that is ordered in the last second.
func measureOrderedShare(certificateNames ...string) float64 {
	const reportStartTime, endTime, writeSize = 2 * time.Second, 6 * time.Second, 20 << 10
	flow, orderedCount := newFlowController(), 0
	for now := time.Millisecond; now < endTime; now += time.Millisecond {
		flow.advanceTime(now)
		enqueueRequest(flow, "client", writeSize, false)
		if flow.takeSubmission(now) != nil && now >= endTime-time.Second {
			orderedCount++
		}
		index := uint64(now.Milliseconds())
		flow.recordSealed(index, now)
		flow.recordApplied(index, now)
		if now < reportStartTime || now%pacerInterval != 0 {
			continue
		}
		for session, name := range certificateNames {
			sender := &sequencer.Sender{Identity: identity.Client{Role: identity.RoleReplica, Name: name}}
			report := newSample(uint64((now - (now-reportStartTime)/2).Milliseconds()))
			report.Sender, report.Session, report.ProgressRegion = sender, uint64(session+1), "region without nodes"
			flow.regions.observeReport(report, &flow.history, now)
		}
	}
	return float64(orderedCount) / 1000
}

// K570.
func TestProgressReportsOfOneReplicaSlowNoLiveWrite(t *testing.T) {
	require.InDelta(t, 1, measureOrderedShare("edge"), 0.01)
	require.InDelta(t, 1, measureOrderedShare("edge", "edge"), 0.01)
	require.Less(t, measureOrderedShare("edge", "other"), 0.5)
}
