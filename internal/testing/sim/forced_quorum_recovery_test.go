package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The fault wipes a disk 9 s after its start, which must not hit the majority of the lasting faults (K465).
func TestRecoveryOutlastsTheFaultThatForcesAQuorum(t *testing.T) {
	s := newSimulation(1, nil)
	_, err := s.run(func() {
		s.runRandomFaults()
		s.faults.forcedUntil = s.now + 15*time.Second
		s.checkRecovery()
	})
	require.NoError(t, err)
	require.GreaterOrEqual(t, s.now, s.faults.forcedUntil)
}
