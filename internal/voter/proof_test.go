package voter_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store/ttlclock"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

func TestVoterPublishesItsProofWithoutPolling(t *testing.T) {
	n := startCluster(t, consensus.DefaultLimits).nodes[2]
	n.crashNode()
	restartTime := clock.System{}.GetElapsed()
	// Any new proof gives a tighter bound than this sample, as it does after an outage.
	n.restoredTTLSample = &ttlclock.Sample{ClusterID: n.store.GetHead().ClusterID, ProvenAt: restartTime, Uptime: time.Hour}
	n.startNode()
	testnode.WaitUntil(t, "the voter has a proof", func() bool { return n.voter.GetSafeTime() > restartTime })
	require.Greater(t, n.liveness.GetSafeTime(), restartTime)
	require.LessOrEqual(t, n.liveness.GetSafeTime(), n.voter.GetSafeTime())
	testnode.WaitUntil(t, "the estimator has a new sample", func() bool { return n.ttlClock.GetSample() != n.restoredTTLSample })
}
