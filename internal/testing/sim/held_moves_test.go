package sim

import (
	"testing"
	"time"
)

// K815. The fault that forces a quorum holds a series of moves for 25 s, and the move then needs until moveEnd.
func TestHeldMovesExtendTheRecoveryOnlyWhileWritesAreSaved(t *testing.T) {
	const heldDuration = 25 * time.Second
	// The times are milliseconds since the faults ended, as in TestRecoveryExemptsOnlyTheTimerOfOldMachines.
	for name, testCase := range map[string]struct {
		bootTime, hangStart, hangEnd int
		expectedError                string
	}{
		"MoveEndsWithinTheHeldTime": {70_000, 0, 0, ""},
		"MoveEndsAfterTheHeldTime":  {90_000, 0, 0, "no progress 1m25s after the faults ended"},
		"WritesStopAtTheTimeout":    {70_000, 45_000, 62_000, "no progress 1m0s after the faults ended"},
	} {
		t.Run(name, func(t *testing.T) {
			runMoveRecovery(t, testCase.expectedError, func(s *simulation, voters []*machine) {
				s.faults.forcedUntil = s.now + heldDuration
				s.scheduleBootAndDiskHang(voters[0], testCase.bootTime, testCase.hangStart, testCase.hangEnd)
			})
		})
	}
}
