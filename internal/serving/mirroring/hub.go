// Package mirroring is a node's side of the Subscribe protocol (I18). Hub decides what each mirror is sent, which
// leases it has, and what the node reports about them. It has no goroutine, socket or real clock, so the simulator runs it.
//
// The hub follows the store in steps. A step's changes to one prefix are one run, which all mirrors of that prefix share.
// A mirror's backlog refers to the runs that it has not been sent. When all runs together exceed a limit, the largest
// backlogs are dropped, and their mirrors get a snapshot without the values that they have.
package mirroring

import (
	"cmp"
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/servingstate"
	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/ttlclock"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// DefaultMaxBacklogSize is the default of Options.MaxBacklogSize.
	DefaultMaxBacklogSize = 128 << 20
	// maxStepSize bounds the batches of one step, in bytes. Beyond it, a snapshot costs less than the changes.
	maxStepSize = 64 << 20
	// sweepInterval is the precision of the timeouts of a subscription.
	sweepInterval = 250 * time.Millisecond
	// The hub yields after it has notified notifyGroupSize mirrors. A write to a prefix
	// that all of them hold would otherwise put thousands of goroutines before the journal's.
	notifyGroupSize = 32
	// lessorIdleTimeout keeps the node's row among the lessors between two mirrors.
	lessorIdleTimeout = 5 * time.Second
)

// Errors that end a subscription, beside those of the serving state, of the grants and of the store.
var (
	ErrInvalid      = errors.New("invalid request")
	ErrOtherLineage = errors.New("the mirror has the data of another cluster")
	// ErrNoLeases refuses a mirror that nodes of the previous release would leave out of their confirmations.
	ErrNoLeases = errors.New("a mirror's lease needs format version 4; run tidemark admin upgrade, or allow stale reads")
)

// Lessor is implemented by *roster.Lessor.
type Lessor interface {
	ObserveHead(head *store.Head, isNeeded bool, requestedRound uint64, now time.Duration) roster.LessorState
}

// Options holds the parts of a node that a Hub reads.
type Options struct {
	NodeName string
	Store    *store.Reader
	Clock    servingstate.Clock
	// GetServingState and GetSafeTime are those of the node's servingstate.Machine.
	GetServingState func() *servingstate.State
	GetSafeTime     func() time.Duration
	TTLClock        *ttlclock.Estimator
	Lessor          Lessor
	// GetPolicy returns the policy in force. It is nil if grants never change.
	GetPolicy func() access.Policy
	// Notify says that Advance is due although the store has not changed. It must not block.
	Notify func()
	// StartTask, if set, runs task on a new goroutine. Otherwise the call that has woken many mirrors notifies them all before it returns.
	StartTask func(task func())
	// MaxBacklogSize bounds the bytes of the changes that wait for slow mirrors (I10). 0 selects the default.
	MaxBacklogSize int
}

// Hub serves the mirrors of one process. It is safe for concurrent use, except that only one goroutine may call Advance.
type Hub struct {
	options Options

	mutex sync.Mutex
	// woken holds the subscriptions that unlock must notify.
	woken []*Subscription
	// current is the latest step. Only Advance replaces it.
	current *step
	policy  access.Policy
	// subscriptions holds those that are open or have a lease, and until the next sweep some that are released.
	subscriptions []*Subscription
	// starting holds those that have not seen a step at their start position.
	starting  []*Subscription
	topics    topicIndex
	snapshots snapshotQueue
	progress  progressTracker
	drain     drain
	rounds    roundTracker
	// backlogSize is the size of all runs that some backlog holds.
	backlogSize int
	sweepTime   time.Duration
	// lessorEndTime is the end of lessorIdleTimeout, and unknownLeaseEndTime that of the leases which ForgetLeases stands for.
	lessorEndTime, unknownLeaseEndTime time.Duration
	// leaseSeekerCount counts the subscriptions that take leases, until they are released.
	leaseSeekerCount int
	stats            Stats
}

// Stats describes the mirrors of a node.
type Stats struct {
	// StreamCount counts the open subscriptions, and LeaseCount the leases at the latest sweep, also those without a stream.
	StreamCount, LeaseCount int
	// WaitingCount counts the subscriptions that wait for their turn to get a snapshot.
	WaitingCount int
	BacklogSize  int
	// These count events. A catch-up is a snapshot that replaces a dropped backlog.
	SnapshotCount, CatchUpCount, DigestMismatchCount int64
}

// NewHub returns a hub without mirrors.
func NewHub(options Options) *Hub {
	options.MaxBacklogSize = cmp.Or(options.MaxBacklogSize, DefaultMaxBacklogSize)
	return &Hub{options: options, current: &step{head: new(store.Head), serving: new(servingstate.State), bounds: new(roster.Settings)}}
}

// lock returns a time that no earlier holder of the mutex has exceeded. The checks of leases depend on that.
func (h *Hub) lock() (now time.Duration) {
	h.mutex.Lock()
	return h.options.Clock.GetElapsed()
}

// unlock notifies after it has released the mutex, which the notified goroutines need.
func (h *Hub) unlock() {
	woken := h.woken
	h.woken = nil
	h.mutex.Unlock()
	if len(woken) <= notifyGroupSize || h.options.StartTask == nil {
		notifySubscriptions(woken)
		return
	}
	// Later steps, and the reports for confirmations, must not wait until thousands of mirrors have been sent one change.
	h.options.StartTask(func() { notifySubscriptions(woken) })
}

func notifySubscriptions(woken []*Subscription) {
	for index, s := range woken {
		if index > 0 && index%notifyGroupSize == 0 {
			runtime.Gosched()
		}
		s.caller.Notify()
	}
}

// Advance brings the mirrors to the store's head, and applies the passage of time. It returns the argument
// for roster.Aggregator.SetLessorPosition, which is the same pointer while it is unchanged.
//
// While isActive, call it after each change of the store or of the liveness, and every 100 ms. Otherwise once a second is enough.
func (h *Hub) Advance() (position *peerpb.LessorPosition, isActive bool) {
	next := h.readStep()
	batches, isComplete := h.readBatches(next.head.Index)

	now := h.lock()
	defer h.unlock()
	if h.leaseSeekerCount > 0 {
		h.lessorEndTime = now + lessorIdleTimeout
	}
	hasUnknownLeases := now < h.unknownLeaseEndTime
	isNeeded := h.leaseSeekerCount > 0 || now < h.lessorEndTime && !h.drain.isStarted() || hasUnknownLeases && roster.HasLessors(next.head.State)
	lessor := h.options.Lessor.ObserveHead(next.head, isNeeded, h.rounds.takeRequestedRound(), now)
	if next.round = lessor.Round; lessor.IsReverted {
		h.unknownLeaseEndTime, hasUnknownLeases = now+roster.LeaseTimeout, true
	}

	previous := h.current
	if isComplete {
		h.dispatchBatches(batches, next, now)
	} else {
		h.skipBatches(next, now)
	}
	h.applyConditions(previous, next, now)
	h.current = next
	h.rounds.wakeSubscriptions(next.round)
	h.startSubscriptions(now)
	h.admitSnapshots(now)
	h.requestMoves(now)
	if now >= h.sweepTime {
		h.sweepSubscriptions(now)
	}
	if lessor.MustReport && !hasUnknownLeases {
		position = h.progress.getPosition(now)
	}
	return position, lessor.MustReport || isNeeded || hasUnknownLeases || len(h.subscriptions) > 0
}

// readBatches returns the batches after the current step through lastIndex, unless no mirror needs them or the store lacks one.
func (h *Hub) readBatches(lastIndex uint64) (batches []batch.Batch, isComplete bool) {
	h.mutex.Lock()
	index, hasMirrors := h.current.head.Index, len(h.subscriptions) > len(h.starting)
	h.mutex.Unlock()
	for size := 0; index < lastIndex; {
		if !hasMirrors || size > maxStepSize {
			return nil, false
		}
		read, err := h.options.Store.ReadBatches(index, maxStepSize)
		if err != nil || len(read) == 0 {
			return nil, false
		}
		for _, b := range read[:min(uint64(len(read)), lastIndex-index)] {
			batches, size, index = append(batches, b), size+b.GetSize(), index+1
		}
	}
	return batches, true
}

// skipBatches assumes that the batches before next have changed every key, and have requested reports.
func (h *Hub) skipBatches(next *step, now time.Duration) {
	for _, s := range h.subscriptions {
		s.markAllChanged(next)
		s.dropBacklog()
	}
	h.progress.observeRequest(next, now)
}

// applyConditions tells the mirrors what has changed apart from keys.
func (h *Hub) applyConditions(previous, next *step, now time.Duration) {
	var policy access.Policy
	if h.options.GetPolicy != nil {
		policy = h.options.GetPolicy() // It is at least as new as next.
	}
	hasNewPolicy, hasNews := policy != h.policy, next.inheritVersion(previous)
	h.policy = policy
	if !hasNewPolicy && !hasNews && next.serving.Refusal == nil {
		return
	}
	for _, s := range h.subscriptions {
		if hasNewPolicy && s.isStarted {
			s.checkGrants(next, now)
		}
		if next.bounds != previous.bounds {
			s.markAllChanged(next)
		}
		if next.serving.Refusal != nil {
			s.end(next.serving.Refusal)
		}
		if hasNews {
			s.wake()
		}
	}
}

func (h *Hub) sweepSubscriptions(now time.Duration) {
	h.sweepTime, h.stats.LeaseCount = now+sweepInterval, 0
	h.subscriptions = slices.DeleteFunc(h.subscriptions, func(s *Subscription) bool {
		s.applyTimeouts(now)
		if s.hasLease(now) {
			h.stats.LeaseCount++
		}
		return s.isReleased
	})
	h.progress.removeSettled()
}

// ForgetLeases is for a process that may have granted leases which it does not know, as after the restore
// of a memory snapshot. The node then reports nothing about mirrors until those have ended.
func (h *Hub) ForgetLeases() {
	now := h.lock()
	defer h.unlock()
	h.unknownLeaseEndTime = now + roster.LeaseTimeout
	h.options.Notify()
}

// GetStats returns the current statistics.
func (h *Hub) GetStats() Stats {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	stats := h.stats
	stats.WaitingCount, stats.BacklogSize = h.snapshots.waiting.GetLength(), h.backlogSize
	return stats
}
