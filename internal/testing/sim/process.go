package sim

import (
	"errors"
	"syscall"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/replica/tree"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/ttlclock"
)

// tickInterval paces what production runs on timers: the session's timeouts and the store's maintenance.
const tickInterval = 100 * time.Millisecond

// process is one run of a node on a machine. It is also that node's clock.Clock.
type process struct {
	*machine
	sim *simulation

	// clockOffset differs for each process, and a fault can step it.
	clockOffset time.Duration
	// clockDrift is the share by which the clock runs slow.
	clockDrift  float64
	wallOffset  time.Duration
	pausedUntil time.Duration

	store     *store.Store
	liveness  *liveness.Tracker
	ttlClock  ttlclock.Estimator
	session   *forward.Session
	sessionID uint64
	isServing bool
	view      tree.View
	children  tree.Registry
	// sentRequests holds what the session has sent, by hashed request ID.
	sentRequests map[string]*request
	// staleReason is what the liveness tracker was last told.
	staleReason string
	// advancedAt is when the node last applied a batch.
	advancedAt time.Duration

	// fleet is nil unless the seed has FleetSeedBit.
	fleet *fleetMember
	// mirrorServer is nil unless the seed has MirrorSeedBit.
	mirrorServer *mirrorServer
	// voter is nil on a replica.
	voter *voterState
	// catchUpSource is nil until a voter first catches up.
	catchUpSource *machine
	// copyPass is nil while no values are being copied.
	copyPass *copyPass

	// scheduledSteps, by event sequence, is kept only in seeds with RevertSeedBit.
	scheduledSteps map[uint64]scheduledStep
	isReverted     bool
	// revertIndex is the journal's last index at the latest revert, or 0. The process may have forgotten its reports up to it.
	revertIndex uint64
	// A process cannot measure the time that a revert has taken from a clock. revertedProofEnd is when the last proof from such a clock expires, or 0.
	revertedProofEnd time.Duration
}

// crash is the panic value with which a disk hook ends a process in the middle of a call.
type crash struct{ cutsPower bool }

// GetElapsed implements clock.Clock.
func (p *process) GetElapsed() time.Duration {
	return p.sim.now + p.clockOffset - time.Duration(p.clockDrift*float64(p.sim.now))
}

// GetWallTime implements clock.Clock.
func (p *process) GetWallTime() time.Time { return time.Unix(0, int64(p.GetElapsed()+p.wallOffset)) }

func (s *simulation) startProcess(m *machine) {
	s.writeTrace("%s starts", m.name)
	p := &process{machine: m, sim: s, clockOffset: s.drawDuration(time.Millisecond, 5*time.Second), sessionID: s.random.Uint64()}
	m.process, p.children.IsVoter = p, m.isVoter()
	p.clockDrift, p.sentRequests = s.drawClockDrift(m), map[string]*request{}
	p.scheduledSteps = map[uint64]scheduledStep{}
	p.runStep(func() {
		if err := p.openStorage(); err != nil {
			p.requireDiskFault(err)
			m.heldUntil = max(m.heldUntil, s.now+restartRetryDelay)
			s.killProcess(m)
			return
		}
		if !m.isVoter() {
			p.followJournal()
		}
		p.awaitServing()
		p.runTimers()
	})
}

func (s *simulation) getStoreOptions(m *machine, clock clock.Clock) store.Options {
	options := s.scenario.store
	options.FS, options.Directory, options.Clock, options.TrackRequests = m.disk, "data/store", clock, m.isVoter()
	options.MayHoldLastCopy = m.isVoter()
	return options
}

func (p *process) openStorage() (err error) {
	if p.store, err = store.Open(p.sim.getStoreOptions(p.machine, p)); err != nil {
		return err
	}
	p.liveness, p.session = liveness.NewTracker(p), forward.NewSession(p.sessionID)
	p.sim.checkHead(p)
	p.checkIndex()
	p.loadTTLClock()
	if err := p.startFleetMember(); err != nil {
		return err
	}
	if p.isVoter() {
		p.startVoter()
	}
	return nil
}

// requireDiskFault fails the run unless err is nil or an injected fault.
func (p *process) requireDiskFault(err error) {
	if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOSPC) {
		p.sim.writeTrace("%s: %v", p.name, err)
		return
	}
	p.sim.requireNoError(err, "storage of "+p.name)
}

func (p *process) isRunning() bool { return p.process == p }

// scheduleStep runs step after delay, unless the process has ended or was reverted by then.
func (p *process) scheduleStep(delay time.Duration, step func()) {
	key, revertCount := p.sim.events.lastSequence, p.revertCount
	if p.sim.reverts.isEnabled {
		p.scheduledSteps[key] = scheduledStep{p.sim.now + delay, step}
	}
	p.sim.scheduleEvent(delay, func() {
		if p.revertCount == revertCount {
			delete(p.scheduledSteps, key)
			p.runStep(step)
		}
	})
}

// runStep runs one input of the process and all its consequences. A paused process runs it when it resumes.
func (p *process) runStep(step func()) {
	if !p.isRunning() {
		return
	}
	if p.sim.now < p.pausedUntil {
		p.scheduleStep(p.pausedUntil-p.sim.now, step)
		return
	}
	defer p.recoverCrash()
	if p.voter != nil {
		p.voter.core.Tick(p.GetElapsed())
		p.classifySaveGap()
	}
	if step(); !p.isRunning() {
		return
	}
	if p.voter != nil {
		p.flushCore()
	}
	p.sim.checkHead(p)
	p.checkLiveness()
	p.runSession()
	p.stepFleet()
}

func (p *process) recoverCrash() {
	switch cause := recover().(type) {
	case nil:
	case crash:
		p.sim.countPath(pathCrashInDiskCall)
		p.sim.killProcess(p.machine)
		if cause.cutsPower {
			p.sim.cutPower(p.machine)
		}
	default:
		panic(cause)
	}
}

func (p *process) runTimers() {
	p.scheduleStep(tickInterval, p.runTimers)
	p.session.Tick(p.GetElapsed())
	p.sampleTTLClock(p.getSafeTime())
	p.copyValues()
	// A task can span ticks, and so is interleaved with applies, fills and crashes.
	for range 1 + p.sim.random.IntN(6) {
		more, err := p.store.Maintain()
		if p.requireDiskFault(err); !more {
			break
		}
	}
}

func (p *process) observeApplied(b batch.Batch) {
	p.liveness.ObserveBatch(b)
	p.advancedAt = p.sim.now
}
