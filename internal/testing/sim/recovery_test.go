package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runMoveRecovery calls scheduleMove with three recovered voters and isMoving set, and then runs checkRecovery.
// An empty expectedError requires success.
func runMoveRecovery(t *testing.T, expectedError string, scheduleMove func(s *simulation, voters []*machine)) Result {
	t.Helper()
	s := newSimulation(*firstSeed, getTrace())
	result, err := s.run(func() {
		s.scenario.reduceToVoters()
		s.scenario.voterCount = 3
		s.startCluster()
		s.checkRecovery()
		s.faults.isMoving = true
		scheduleMove(s, s.listVoters())
		s.checkRecovery()
	})
	if expectedError == "" {
		require.NoError(t, err)
		require.False(t, s.faults.isMoving, "checkRecovery returned before moveEndTime")
	} else {
		require.ErrorContains(t, err, expectedError)
	}
	return result
}

// suppressForcedQuorum makes force-quorum ineffective for duration. It hides the staleReason of the voters with data
// from each step of checkRecovery, so the operator gives the command only to a voter that refuses it.
func (s *simulation) suppressForcedQuorum(duration time.Duration) {
	for delay := recoveryStep; delay < duration; delay += recoveryStep {
		s.scheduleEvent(delay, func() {
			// The nested event runs after the voters' events of this instant.
			s.scheduleEvent(0, func() {
				for _, m := range s.listVoters() {
					if p := m.process; p != nil && !m.mayLackData() {
						staleReason := p.staleReason
						p.staleReason = ""
						s.scheduleEvent(time.Nanosecond, func() { p.staleReason = staleReason })
					}
				}
			})
		})
	}
}

// A voter moves while force-quorum excludes another, so writes stop until the operator repeats the command.
func TestRecoveryTimeoutIncludesIneffectiveForcedQuorum(t *testing.T) {
	const moveDelay = 20 * time.Second
	for name, testCase := range map[string]struct {
		ineffectiveDuration time.Duration
		expectedError       string
	}{
		"Effective":               {0, ""},
		"IneffectiveFor25Seconds": {25 * time.Second, "no progress 1m0s after the faults ended: a move has not completed"},
	} {
		t.Run(name, func(t *testing.T) {
			result := runMoveRecovery(t, testCase.expectedError, func(s *simulation, voters []*machine) {
				remaining, old, excluded := voters[0], voters[1], voters[2]
				s.powerOff(excluded)
				s.cutPower(old)
				s.bootAndForceQuorum(remaining, old)
				s.scheduleEvent(moveDelay, func() {
					s.retireTwin(old, s.startTwin(old), func() { s.bootOldMachines([]*machine{old}, nil) })
					excluded.isPoweredOff = false
					s.scheduleStart(excluded, localDelay)
				})
				s.suppressForcedQuorum(moveDelay + operatorDelay + testCase.ineffectiveDuration)
			})
			require.Equal(t, testCase.expectedError == "", result.Coverage[pathForcedForColdStart] > 0, "whether a voter accepted force-quorum")
		})
	}
}

func TestRecoveryExemptsOnlyTheTimerOfOldMachines(t *testing.T) {
	const timeoutError, recheckError = "no progress 1m0s after the faults ended", "no progress after the old machines booted"
	// The times are milliseconds since the faults ended. All disks hang from hangStart to hangEnd.
	for name, testCase := range map[string]struct {
		bootTime, hangStart, hangEnd int
		expectedError                string
	}{
		"TimerEndsAfterTimeout":      {58_000, 0, 0, ""},
		"TimerEndsInLastStep":        {55_900, 0, 0, ""},
		"MoveEndsAfterTimeout":       {60_100, 0, 0, timeoutError},
		"WritesResumeAfterTimeout":   {58_000, 58_000, 60_100, timeoutError},
		"WritesStopAfterEarlyTimer":  {55_000, 58_900, 60_100, timeoutError},
		"WritesStopAfterExemptTimer": {58_000, 61_900, 64_100, recheckError},
		"WritesStopAcrossTimer":      {55_900, 56_500, 60_500, timeoutError},
		"WritesStopSoonAfterBoot":    {58_000, 58_600, 61_500, timeoutError},
		"WritesStopUntilAfterTimer":  {58_000, 58_600, 62_500, timeoutError},
	} {
		t.Run(name, func(t *testing.T) {
			runMoveRecovery(t, testCase.expectedError, func(s *simulation, voters []*machine) {
				s.scheduleBootAndDiskHang(voters[0], testCase.bootTime, testCase.hangStart, testCase.hangEnd)
			})
		})
	}
}

func TestTimerExemptionDependsOnSimulatedDelays(t *testing.T) {
	const timeoutError, recheckError = "no progress 1m0s after the faults ended", "no progress after the old machines booted"
	// The times are milliseconds, as above. delay is both regionDelay and syncDuration.
	for name, testCase := range map[string]struct {
		delay, bootTime, hangStart, hangEnd int
		expectedError                       string
	}{
		"WriteOutlastsLastStep":      {80, 55_750, 0, 0, ""},
		"WritesResumeAfterTimeout":   {80, 55_750, 58_900, 60_100, timeoutError},
		"WritesStopAfterExemptTimer": {80, 55_750, 59_800, 61_000, recheckError},
		"LongDelaysFitAfterTimer":    {80, 55_150, 59_200, 60_100, timeoutError},
		"ShortDelaysFitAfterTimer":   {2, 55_750, 59_700, 60_100, timeoutError},
	} {
		t.Run(name, func(t *testing.T) {
			runMoveRecovery(t, testCase.expectedError, func(s *simulation, voters []*machine) {
				delay := time.Duration(testCase.delay) * time.Millisecond
				s.scenario.regionDelay, s.scenario.syncDuration = delay, delay
				s.scheduleBootAndDiskHang(voters[0], testCase.bootTime, testCase.hangStart, testCase.hangEnd)
			})
		})
	}
}

// scheduleBootAndDiskHang moves old, boots it at bootTime, and hangs all disks from hangStart to hangEnd, in milliseconds from now.
func (s *simulation) scheduleBootAndDiskHang(old *machine, bootTime, hangStart, hangEnd int) {
	s.retireTwin(old, s.startTwin(old), func() {})
	s.scheduleEvent(time.Duration(bootTime)*time.Millisecond, func() { s.bootOldMachines([]*machine{old}, nil) })
	for _, m := range s.listVoters() {
		s.scheduleEvent(time.Duration(hangStart)*time.Millisecond, func() { m.isDiskHung = true })
		s.scheduleEvent(time.Duration(hangEnd)*time.Millisecond, func() { m.isDiskHung = false })
	}
}
