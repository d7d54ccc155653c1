package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/store/ttlclock"
)

func TestSampleFromBeforeAnUncountedOutageIsUnusable(t *testing.T) {
	const safeTime, outage = time.Second, 70 * time.Second
	for _, hasKeyDuringOutage := range []bool{false, true} {
		writer := startTTLWriter(t, time.Hour)
		removeTTL := func() { writer.runTransaction(txn.New(txn.NewPut(temporaryKey, nil))) }
		if !hasKeyDuringOutage {
			removeTTL()
		}
		var estimator ttlclock.Estimator
		estimator.ObserveProof(safeTime, writer.store.GetHead())
		require.NotNil(t, estimator.GetSample())

		writer.restartWithoutSample()
		removeTTL()
		writer.runExpiryAfter(time.Second)
		require.False(t, writer.hasSavedGap())
		head := writer.store.GetHead()
		require.Equal(t, lease.TTLTimestamp{Time: lease.ReadTTLClock(head.Cluster).Time, IsLowerBound: true}, estimator.Estimate(safeTime+outage, head))
		require.False(t, estimator.Estimate(safeTime+1500*time.Millisecond, head).IsLowerBound, "the sample outlasts an outage of under 1 s")

		estimator.ObserveProof(safeTime+outage, head)
		require.False(t, estimator.Estimate(safeTime+outage+time.Hour, head).IsLowerBound, "a later sample outlasts a partition")
	}
}
