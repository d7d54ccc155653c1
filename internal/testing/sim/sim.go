// Package sim is a deterministic simulator of a whole cluster. It runs the
// production voter core, consensus, sequencer, forwarding session, write-ahead
// log, store, liveness tracker and snapshot codecs on one goroutine, and
// replaces only the clock, the network and the disk.
//
// A seed decides the cluster's shape, the workload and the faults. The
// invariants I1 to I10 are checked as the run goes. Then the faults end, and the
// cluster must recover by itself. README.md describes the fault model.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// Result describes a run.
type Result struct {
	SimulatedTime time.Duration
	EventCount    int
	// Fingerprint is a hash of every event's time and of the journal. It is the same in every run of a seed.
	Fingerprint uint64
	Coverage    Coverage
	Fleet       FleetCoverage
	Mirrors     MirrorCoverage
	Agents      AgentCoverage
	Transitions TransitionCoverage
	// LongestWriteOutage is the longest time between two saved writes under lasting faults.
	LongestWriteOutage time.Duration
}

type simulation struct {
	seed           uint64
	random         *rand.Rand
	scenario       scenario
	trace          io.Writer
	hasCompression bool

	now    time.Duration
	events eventQueue
	result Result

	// machines holds voters and replicas in order of creation.
	machines []*machine
	outages  []*outage
	journal  journalChecker
	protocol protocolChecker
	faults   faultInjector
	reverts  revertInjector
	changes  voterChanges
	fleet    fleetChecker
	mirrors  mirrorChecker
	agents   agentChecker
	// attempts holds every request that was submitted, by its tag in the journal.
	attempts     attemptTable
	requestCount int
	// hasFaults is true until the recovery phase begins.
	hasFaults bool
}

// violation is the panic value that ends a run when a check fails.
type violation string

// Run simulates one seed, and returns an error if an invariant is violated, the
// product panics, or the cluster does not recover. trace, if not nil, receives a log.
func Run(seed uint64, trace io.Writer) (Result, error) {
	s := newSimulation(seed, trace)
	if seed&TransitionSeedBit != 0 {
		return s.run(s.runTransitionFaults)
	}
	return s.run(s.runRandomFaults)
}

func newSimulation(seed uint64, trace io.Writer) *simulation {
	random := rand.New(rand.NewPCG(seed, 0))
	return &simulation{
		seed:      seed,
		random:    random,
		scenario:  drawScenario(random),
		trace:     trace,
		journal:   newJournalChecker(),
		protocol:  newProtocolChecker(),
		attempts:  attemptTable{},
		hasFaults: true,

		hasCompression: seed&CompressionSeedBit != 0,
	}
}

// run returns the violation or panic that ends runPhases as an error.
func (s *simulation) run(runPhases func()) (result Result, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = describeFailure(s.seed, s.now, cause)
		}
		result = s.result
		result.SimulatedTime = s.now
	}()
	runPhases()
	return result, nil
}

func (s *simulation) runRandomFaults() {
	s.startFleetChecker(s.seed)
	// The other seeds reserve no slot, so that their short faults lead to witnesses and to admissions of second processes.
	hasLastingFaults := !s.fleet.isEnabled && rand.New(rand.NewPCG(s.seed, 1)).Float64() < lastingFaultRate
	if hasLastingFaults {
		s.scenario.limits.ReservationDuration = consensus.DefaultLimits.ReservationDuration
	}
	if s.seed&RevertSeedBit != 0 {
		s.scheduleReverts()
	}
	if s.seed&MirrorSeedBit != 0 {
		s.startMirrors()
	}
	s.startCluster()
	s.scheduleRequests()
	s.scheduleFaults()
	if s.seed&VoterChangeSeedBit != 0 {
		s.scheduleVoterChanges()
	}
	s.runUntil(s.scenario.faultDuration)
	s.checkRecovery()
	s.checkFleetRecovery()
	s.checkAgentRecovery()
	s.checkMirrorRecovery()
	if hasLastingFaults {
		s.checkLastingFaults()
	}
}

// describeFailure returns the error for a panic. It must be called from the deferred function that recovered cause.
func describeFailure(seed uint64, now time.Duration, cause any) error {
	if _, isViolation := cause.(violation); isViolation {
		return fmt.Errorf("seed %d at %v: %s", seed, now, cause)
	}
	return fmt.Errorf("seed %d at %v: panic: %v\n%s", seed, now, cause, debug.Stack())
}

func (s *simulation) runUntil(endTime time.Duration) {
	for len(s.events.heap) > 0 && s.events.heap[0].time <= endTime {
		next := s.events.popEvent()
		s.now = next.time
		s.result.EventCount++
		s.addToFingerprint(uint64(s.now))
		next.run()
	}
	s.now = endTime
}

func (s *simulation) scheduleEvent(delay time.Duration, run func()) {
	s.events.pushEvent(s.now+delay, run)
}

func (s *simulation) addToFingerprint(value uint64) {
	const fnvPrime = 1099511628211
	s.result.Fingerprint = (s.result.Fingerprint ^ value) * fnvPrime
}

func (s *simulation) reportViolation(format string, arguments ...any) {
	panic(violation(fmt.Sprintf(format, arguments...)))
}

// requireNoError fails the run on an error that no injected fault can cause.
func (s *simulation) requireNoError(err error, action string) {
	if err != nil {
		s.reportViolation("%s: %v", action, err)
	}
}

func (s *simulation) writeTrace(format string, arguments ...any) {
	if s.trace != nil {
		fmt.Fprintf(s.trace, "%10.6f %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (s *simulation) drawChance(probability float64) bool { return s.random.Float64() < probability }

// drawDuration returns a duration in [low, high].
func (s *simulation) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(high-low)+1))
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func (s *simulation) drawID() (id [16]byte) {
	for i := range id {
		id[i] = byte(s.random.Uint32())
	}
	return id
}
