package service_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/replica/liveness"
)

// startTTLNodeAfterOutage returns a node with a TTL sample from before outage, and a proof from after it
// that only its liveness tracker has. The key "b/temporary" has grantTTL left.
func startTTLNodeAfterOutage(t *testing.T, outage time.Duration) *ttlNode {
	n := startTTLNode(t)
	n.cursor = n.Write(t, &txn.Operation{Key: []byte("b/temporary"), Value: []byte("value"), TtlMs: uint64((outage + grantTTL).Milliseconds())})
	n.clock.Advance(outage)
	n.saveDowntime(lease.Downtime{Total: lease.RoundUp(outage)})
	n.TTLClock.ObserveHead(n.clock.GetElapsed(), n.Store.GetHead())
	n.Liveness.ObserveLag(liveness.Lag{ProvenAt: n.clock.GetElapsed(), LiveUntil: math.MaxInt64})
	return n
}

func TestNewProofEndsTheDoubleCountingOfAnOutage(t *testing.T) {
	for _, outage := range []time.Duration{8 * time.Second, time.Minute} {
		t.Run("read after "+outage.String(), func(t *testing.T) {
			n := startTTLNodeAfterOutage(t, outage)
			n.clock.Advance(grantTTL - 10*time.Millisecond) // The sample must have the time of the proof, not of the read.
			n.requireCount("b/temporary", 1)
			n.requireCount("a/temporary", 0)
			n.clock.Advance(10 * time.Millisecond)
			n.requireCount("b/temporary", 0)
		})
		t.Run("backup after "+outage.String(), func(t *testing.T) {
			n := startTTLNodeAfterOutage(t, outage)
			require.Equal(t, lease.ReadTTLClock(n.Store.GetHead().Cluster), exportTTLClock(t, n.Instance))
		})
	}
}
