package mirroring

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSlowMirrorsOfOneClientDelayAnotherByFewTurns(t *testing.T) {
	for _, areResuming := range []bool{false, true} {
		n := startTestNode(t)
		n.putValues("a", strings.Repeat("a", maxResponseSize), "b", "b")
		start := newStart("")
		if areResuming {
			start = n.startMirror("").start
		}
		for range 20 * snapshotSlotCount {
			n.openMirror(start)
		}
		n.advanceTime(0)
		other := &testMirror{node: n, start: newStart("b"), client: "other"}
		require.NoError(t, other.openStream())
		for range 1 + emptyMirrorCost/snapshotSlotCount {
			n.advanceTime(snapshotSlotTimeout)
		}
		other.receiveAll()
		require.NotNil(t, other.applied, "areResuming is %v", areResuming)
	}
}
