package voter

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
	"github.com/dosmark/tidemark/internal/voter/sequencer"
)

// measureOrderedShare offers one live write in each millisecond, while one replica reports a growing
// lag under sessionCount session IDs. It returns the share of that rate that is ordered in the last second.
func measureOrderedShare(sessionCount uint64) float64 {
	const reportStartTime, endTime, writeSize = 2 * time.Second, 6 * time.Second, 20 << 10
	flow, orderedCount := newFlowController(), 0
	sender := &sequencer.Sender{Identity: identity.Client{Role: identity.RoleReplica, Name: "edge"}}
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
		for session := range sessionCount {
			report := newSample(uint64((now - (now-reportStartTime)/2).Milliseconds()))
			report.Sender, report.Session, report.ProgressRegion = sender, session+1, "region without nodes"
			flow.regions.observeReport(report, &flow.history, now)
		}
	}
	return float64(orderedCount) / 1000
}

func TestProgressReportsOfOneReplicaSlowNoLiveWrite(t *testing.T) {
	require.InDelta(t, 1, measureOrderedShare(1), 0.01)
	var err error
	if share := measureOrderedShare(2); share < 0.99 {
		err = fmt.Errorf("live writes are slowed to %.2f of their rate", share)
	}
	knownbug.ExpectFailure(t, "K570", err, "live writes are slowed")
}
