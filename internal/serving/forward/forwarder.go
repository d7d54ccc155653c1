package forward

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/platform/vmgeneration"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	tickInterval = 100 * time.Millisecond
	readSize     = 1 << 20

	// With busyPendingCount requests pending, the next ones arrive within a millisecond, and a message waits for them.
	busyPendingCount = 256
	// deltaSuspension is how long a node sends whole values after the writer has lacked a base. The bases of a
	// node that is behind are older than the writer's history, and each miss ends the stream (K1002).
	deltaSuspension = 10 * time.Second
)

// gatherLimits holds how long such a message waits, and for how many requests. Each message wakes
// threads on both nodes. The writer orders one bulk message at a time, so their size bounds its throughput.
var gatherLimits = [...]struct {
	count   int
	timeout time.Duration
}{liveClass: {64, time.Millisecond}, bulkClass: {256, 5 * time.Millisecond}, controlClass: {64, time.Millisecond}}

var errStopped = fmt.Errorf("%w: the node is stopping", ErrUnavailable)

// Options configures a Forwarder.
type Options struct {
	Store   *store.Reader
	Network transport.Network
	Clock   clock.Clock
	Logger  *slog.Logger
	// FeedsRegion, if set, reports whether this node is a voter or a relay. Those report their progress to the writer.
	FeedsRegion func() bool
}

// Forwarder runs a Session over real connections. Its methods may be called concurrently.
type Forwarder struct {
	options        Options
	encodingBudget encodingBudget
	// deltaResumeTime is the time.Duration from which values may be deltas.
	deltaResumeTime atomic.Int64

	mutex   sync.Mutex
	session *Session
	// generation is the value of vmCounter at the start of session.
	vmCounter  vmgeneration.Counter
	generation uint64
	isStopped  bool
	barriers   barrierQueue
	// isGathering is true for a class while a timer is set to notify its sendable.
	isGathering [writeClassCount]bool

	// activated wakes Run when the session gets its first pending request.
	activated syncutil.Signal
	// sendable wakes a stream of each class when the session may have a message for it.
	sendable [writeClassCount]syncutil.Wakeup
	// reportDue wakes the stream of progress reports.
	reportDue syncutil.Wakeup
	// expectedWriters passes the argument of ExpectWriter to Run.
	expectedWriters chan *peerpb.Peer
}

// New returns a forwarder, which sends nothing until Run is called.
func New(options Options) *Forwarder {
	vmCounter := vmgeneration.GetSystemCounter()
	return &Forwarder{
		options: options, session: NewSession(rand.Uint64()), vmCounter: vmCounter, generation: vmCounter.GetGeneration(),
		sendable: [...]syncutil.Wakeup{syncutil.NewWakeup(), syncutil.NewWakeup(), syncutil.NewWakeup()}, reportDue: syncutil.NewWakeup(),
		expectedWriters: make(chan *peerpb.Peer, 1),
	}
}

// ExpectWriter connects to the probable writer while the store is empty, and may be called once.
// The handshakes with that voter then overlap the copy of the index, instead of delaying the start barrier.
func (f *Forwarder) ExpectWriter(writer *peerpb.Peer) { f.expectedWriters <- writer }

// Submit forwards request and calls callback once, within ResultTimeout.
// callback must not block, and may run before Submit returns.
func (f *Forwarder) Submit(request Request, callback func(Result)) {
	f.submitRequest(request, callback)
}

// Write forwards request and waits for its result, or for ctx to end.
func (f *Forwarder) Write(ctx context.Context, request Request) Result {
	results := make(chan Result, 1)
	sequence := f.submitRequest(request, func(result Result) { results <- result })
	select {
	case result := <-results:
		return result
	case <-ctx.Done():
		f.updateSession(func(session *Session) { session.Cancel(sequence, ctx.Err()) })
		return <-results
	}
}

// GetPendingCount returns the number of requests without a result.
func (f *Forwarder) GetPendingCount() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.session.GetPendingCount()
}

// GetResultAge returns the time since a batch last held a request of this node.
func (f *Forwarder) GetResultAge() time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.options.Clock.GetElapsed() - f.session.resultTime
}

func (f *Forwarder) submitRequest(request Request, callback func(Result)) (sequence uint64) {
	head := f.options.Store.GetHead()
	request.FingerprintKey = txn.GetFingerprintKey(head.State)
	if f.options.Clock.GetElapsed() < time.Duration(f.deltaResumeTime.Load()) {
		request.Rights = nil
	}
	f.encodeOnArrival(&request)
	pending := newPendingRequest(request, callback)
	f.updateSession(func(session *Session) {
		// An idle forwarder does not read the journal, which saves a wake-up per batch on most replicas.
		if session.GetPendingCount() == 0 {
			f.skipToHead(session)
			f.activated.Broadcast()
		}
		sequence = session.submitPending(pending, f.options.Clock.GetElapsed())
		if request.IsOutdated != nil && request.IsOutdated() {
			pending.isSent = true // It may have been sent after the snapshot.
			session.Cancel(sequence, vmgeneration.ErrRestored)
		} else if f.isStopped {
			session.Cancel(sequence, errStopped)
		}
	})
	return sequence
}

// updateSession runs update under the lock, then wakes a sender and runs the callbacks that became due.
func (f *Forwarder) updateSession(update func(*Session)) {
	f.mutex.Lock()
	head := f.options.Store.GetHead()
	f.session.ClusterID, f.session.Features = head.ClusterID[:], head.GetFeatures()
	generation := f.vmCounter.GetGeneration()
	if generation != f.generation {
		f.generation = generation
		f.session.restartAfterRevert(rand.Uint64() + generation + uint64(f.options.Clock.GetElapsed()))
	}
	update(f.session)
	completions := f.session.TakeCompletions()
	var isDue [writeClassCount]bool
	for class := range writeClassCount {
		isDue[class] = f.scheduleSend(class)
	}
	f.mutex.Unlock()
	for class := range writeClassCount {
		if isDue[class] {
			f.sendable[class].Notify()
		}
	}
	for _, completion := range completions {
		completion.Callback(completion.Result)
	}
}

// scheduleSend reports whether a stream of class should send now, and otherwise sets a timer for what is queued. It requires mutex.
func (f *Forwarder) scheduleSend(class writeClass) (isDue bool) {

	queuedCount := f.session.getSendableCount(class, f.options.Clock.GetElapsed())
	if queuedCount == 0 || queuedCount >= gatherLimits[class].count || f.session.GetPendingCount() < busyPendingCount || class == bulkClass && f.session.hasFullMessage(class) {
		return queuedCount > 0
	}
	if !f.isGathering[class] {
		f.isGathering[class] = true
		time.AfterFunc(gatherLimits[class].timeout, func() { f.endGathering(class) })
	}
	return false
}

func (f *Forwarder) endGathering(class writeClass) {
	f.mutex.Lock()
	f.isGathering[class] = false
	f.mutex.Unlock()
	f.sendable[class].Notify()
}

// Run reads results from the store and keeps the connections to the writer, until ctx ends.
func (f *Forwarder) Run(ctx context.Context) {
	connections := newConnectionSet(f)
	ticks := time.After(clock.GetTickDelay(tickInterval))
	var activity activityMeter
	for ctx.Err() == nil {
		wake := f.activated.GetChannel()
		if changed := f.options.Store.GetChangeChannel(); f.GetPendingCount() > 0 {
			wake = changed
			f.readJournal()
			connections.connectToWriter(ctx)
		}
		select {
		case <-wake:
		case writer := <-f.expectedWriters:
			connections.connectToVoter(batch.Voter{Address: writer.Address, Region: writer.Region}, transport.ClassJournal)
		case <-ticks:
			ticks = time.After(clock.GetTickDelay(tickInterval))
			f.updateSession(func(session *Session) {
				session.Tick(f.options.Clock.GetElapsed())
				session.ShedLoad(f.options.Clock.GetElapsed())
			})
			if f.isReportDue(&activity) {
				connections.sendProgressReport(ctx)
			}
			connections.maintainConnections()
		case <-ctx.Done():
		}
	}
	f.updateSession(func(session *Session) {
		f.isStopped = true
		session.CancelAll(errStopped)
	})
	connections.closeAll()
}

// readJournal gives the session every batch up to the store's head.
func (f *Forwarder) readJournal() {
	for {
		f.mutex.Lock()
		applied := f.session.GetApplied()
		f.mutex.Unlock()
		batches, err := f.options.Store.ReadBatches(applied.Index, readSize)
		if err == nil && len(batches) == 0 {
			return
		}
		if err != nil && !errors.Is(err, store.ErrTrimmed) {
			f.options.Logger.Error("cannot read write results from the journal", "after", applied, "error", err)
		}
		f.updateSession(func(session *Session) {
			if err != nil && session.GetApplied() == applied {
				f.skipToHead(session)
			}
			now := f.options.Clock.GetElapsed()
			for _, saved := range batches {
				session.ObserveBatch(saved, now)
			}
		})
		if err != nil {
			return
		}
	}
}

func (f *Forwarder) skipToHead(session *Session) {
	head := f.options.Store.GetHead()
	session.SkipTo(head.Position)
	if head.Membership != nil && head.Membership.PlannedSinceEpoch != 0 {
		session.plannedSinceEpoch = head.Membership.PlannedSinceEpoch
	}
}
