package mirroring

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

func TestSlowMirrorsOfOneClientDelayAnotherByFewTurns(t *testing.T) {
	for _, areResuming := range []bool{false, true} {
		n := startTestNode(t)
		n.putValues("b", "b")
		start := newStart("")
		if areResuming {
			start = n.startMirror("").start
		}
		n.putValues("a", strings.Repeat("a", maxResponseSize))
		var mirrors []*testMirror
		for range 20 * snapshotSlotCount {
			mirrors = append(mirrors, n.openMirror(proto.CloneOf(start)))
		}
		other := &testMirror{node: n, start: newStart("b"), client: "other"}
		require.NoError(t, other.openStream())
		n.advanceTime(0)
		for _, m := range append(mirrors, other) {
			m.receiveResponse() // This queues it.
		}
		require.Equal(t, len(mirrors)+1-snapshotSlotCount, n.hub.GetStats().WaitingCount)
		for range 1 + emptyMirrorCost/snapshotSlotCount {
			n.advanceTime(snapshotSlotTimeout)
		}
		other.receiveAll()
		require.NotNil(t, other.applied, "areResuming is %v", areResuming)
	}
}
