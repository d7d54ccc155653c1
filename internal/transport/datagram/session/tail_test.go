package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/transport/datagram/congestion"
)

func TestLossInALargeBatchWaitsForNoLaterBatch(t *testing.T) {
	const batchSize, batchInterval = 17 << 10, 2 * time.Millisecond
	s := newSimulation(t, 1, link{delay: oneWayDelay})
	end := s.openSession(congestion.Journal)
	s.runFor(time.Second)
	s.nodes[0].lossRate, end.delays = 0.001, nil
	for range 3000 {
		end.offerMessage(batchSize, s.now)
		s.runFor(batchInterval)
	}
	require.Less(t, end.getDelay(0.998), batchInterval/2)
}
