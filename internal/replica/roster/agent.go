package roster

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// minRequestInterval bounds the rate of reports, however many batches request them.
	minRequestInterval = 2 * time.Millisecond
	// evictionInterval is the precision with which the writer begins and completes evictions.
	evictionInterval = 100 * time.Millisecond
)

// Request is a barrier, which may also change the cluster state or request reports.
type Request struct {
	StateUpdate     *peerpb.StateUpdate
	ReportRecipient Location
	// Client is the caller of the command that makes the request, or zero. The writer authorizes it in order.
	Client identity.Client
	// Owner, if set, selects the certificate that the node sends the request with. It may be one that the node had earlier.
	Owner string
}

var (
	// ErrRefused is wrapped by the error of a Request that will never be saved.
	ErrRefused = errors.New("the change was refused")
	// ErrFailover accompanies ErrRefused if the writer changed before the change was saved.
	ErrFailover = errors.New("failover")
	// ErrUnreachable is wrapped by the error of a Request that no writer has answered.
	ErrUnreachable = errors.New("no writer has answered")
)

// Options configures an Agent.
type Options struct {
	MemberOptions
	// Store replaces MemberOptions.Store.
	Store *store.Store
	Clock clock.Clock
	// Authenticate returns the caller of a gRPC method, or an error if its certificate no longer counts.
	Authenticate func(context.Context) (identity.Client, error)
	// AuthenticateWithoutSlot is Authenticate, except that it accepts a voter which has lost its slot.
	AuthenticateWithoutSlot func(context.Context) (identity.Client, error)
	// GetServer returns the identity of the gRPC peer in a context, which is a server.
	GetServer func(context.Context) identity.Client
	// SaveRequest returns once the store has applied request. reportIndex is its batch, if it has a ReportRecipient.
	SaveRequest func(ctx context.Context, request Request) (reportIndex uint64, err error)
	// SaveCommand is admin.Server.SaveCommand. Only a voter calls it.
	SaveCommand func(context.Context, *peerpb.CommandHeader, *peerpb.StateUpdate) (isRepeat bool, err error)
	// ObserveStateChanges, if set, also gets the changes of each batch that the store applies. It must not block.
	ObserveStateChanges func([]clusterstate.Change)
	// GetParents returns the nodes that feed this one, the primary first.
	GetParents func() (parents []*peerpb.Peer, isRelay bool)
	Network    transport.Network
	Logger     *slog.Logger
	// NewFormerNetwork connects to voters as an owner that GetOwner has returned earlier.
	NewFormerNetwork func(owner string) (transport.Network, error)
}

// Agent keeps a node's entry current, reports for the node and its subtree, and
// runs the confirmations of its clients. It is safe for concurrent use.
type Agent struct {
	*Member
	Lessor  *Lessor
	options Options

	stateChanged syncutil.Wakeup
	// entryChanged wakes KeepRegistered, and registered wakes the reads that wait for it.
	entryChanged syncutil.Wakeup
	registered   syncutil.Signal
	// removalNeeded wakes runFormerRemovals.
	removalNeeded syncutil.Wakeup
	// lessorChanged wakes keepLessorRows.
	lessorChanged syncutil.Wakeup

	// requestsMutex is apart from mutex because Store.Apply takes it.
	requestsMutex sync.Mutex
	requests      []reportRequest

	mutex      sync.Mutex
	aggregator *Aggregator
	mergeTimer *time.Timer
	links      linkSet
	positions  PositionTable
	waits      waitSet
	random     *rand.Rand

	// lateResultMutex precedes mutex for the result of a long wait. Thousands of those can end at once, at
	// a timeout or an expiry, and each scans the roster. Only one then queues ahead of other callers (I12).
	lateResultMutex sync.Mutex

	// unresolvedRegistration is the latest registration with an unknown outcome, unless a later one was saved. KeepRegistered leaves it for Deregister.
	unresolvedRegistration *peerpb.StateUpdate
}

type reportRequest struct {
	recipient     Location
	index, cursor uint64
}

// NewAgent returns an agent that does nothing until Register, Run and KeepRegistered.
func NewAgent(options Options) *Agent {
	options.MemberOptions.Store = options.Store
	a := &Agent{
		Member: NewMember(options.MemberOptions), options: options, aggregator: NewAggregator(options.Entry.MemberId),
		stateChanged: syncutil.NewWakeup(), entryChanged: syncutil.NewWakeup(), removalNeeded: syncutil.NewWakeup(),
		links:  linkSet{network: options.Network, links: map[string]*link{}},
		waits:  waitSet{added: syncutil.NewWakeup(), groups: map[*slot]*waitGroup{}},
		random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	}
	a.lessorChanged = syncutil.NewWakeup()
	a.Lessor = NewLessor(a.Member, a.lessorChanged.Notify)
	a.mergeTimer = time.AfterFunc(time.Hour, func() { a.updateAggregator(func(time.Duration) {}) })
	a.mergeTimer.Stop()
	options.Store.SetStateObserver(a.observeStateChanges)
	return a
}

// Run reports and serves confirmations until ctx ends.
func (a *Agent) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { a.superviseWaits(ctx) })
	if a.options.Entry.IsVoter {
		tasks.Go(func() { a.requestHeartbeats(ctx) })
		tasks.Go(func() { a.runEvictions(ctx) })
	}
	for a.stateChanged.Wait(ctx) {
		a.answerRequests()
		time.Sleep(minRequestInterval)
	}
	tasks.Wait()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.links.closeAll()
}

func (a *Agent) observeStateChanges(head *store.Head, changes []clusterstate.Change) {
	if a.options.ObserveStateChanges != nil {
		a.options.ObserveStateChanges(changes)
	}
	a.requestsMutex.Lock()
	defer a.requestsMutex.Unlock()
	for i, change := range changes {
		isRequest := change.Table == clusterstate.ReportRequests
		if isRequest && (i == 0 || change != changes[i-1]) {
			a.requests = append(a.requests, reportRequest{Location(change.Key), head.Index, head.Cursor})
		}
		// A heartbeat also reveals the changes that a snapshot has skipped.
		if !isRequest || Location(change.Key) == AllVoters {
			a.entryChanged.Notify()
		}
	}
	a.stateChanged.Notify()
}

func (a *Agent) answerRequests() {
	a.requestsMutex.Lock()
	requests := a.requests
	a.requests = nil
	a.requestsMutex.Unlock()

	a.AdvanceSafeTime(a.options.GetSafeTime()) // A marked node stays live only with a recent safe time, and none counts after the mark.
	head := a.options.Store.GetHead()
	location, isRegistered := a.GetLocation(head)
	a.updateAggregator(func(now time.Duration) {
		if a.rows.resolveRows(head).IsMarkedForEviction {
			a.links.observeEviction(now)
		}
		for _, request := range requests {
			// A joiner lags, and would only hold up its parent's reports.
			if isRegistered || len(a.aggregator.children) > 0 {
				a.aggregator.ObserveRequest(request.recipient, request.index, now)
			}
			if request.recipient == location {
				a.waits.requestedCursor = request.cursor
			}
			if request.recipient == AllVoters {
				a.positions.ObserveHeartbeat(now)
			}
		}
		if isRegistered {
			a.aggregator.SetPosition(head.Position, now)
		}
		// Any other node need not decode the roster.
		if a.options.Entry.IsVoter || !a.waits.isEmpty() || len(a.positions.earlyReports) > 0 {
			a.waits.reviewChanged(a.updatePositions())
		}
	})
}

// updateAggregator calls update under mutex, then sends the report that is due.
func (a *Agent) updateAggregator(update func(now time.Duration)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := a.options.Clock.GetElapsed()
	update(now)
	report := a.aggregator.TakeReport(now)
	if report != nil {
		a.sendReport(report, now)
	}
	deadline, hasDeadline := a.aggregator.GetDeadline()
	if hasDeadline {
		a.mergeTimer.Reset(deadline - now)
	} else {
		a.mergeTimer.Stop()
	}
}

// sendReport requires mutex.
func (a *Agent) sendReport(report *peerpb.FleetReport, now time.Duration) {
	parents, isRelay := a.options.GetParents()
	if len(parents) > 0 && !isRelay && now >= a.links.bypassEndTime && !a.links.isRefusedBy(parents[0].Address) {
		report.IsForParent = true
		a.links.recordParentReport(now)
		a.links.setParent(parents[0].Address)
		a.links.sendReport(parents[0].Address, parents[0].Region, report)
		return
	}
	a.links.setParent("")
	head := a.options.Store.GetHead()
	sendTo := func(address, region string) {
		if address == a.options.Entry.Address {
			a.recordReport(report, a.options.GetOwner())
		} else {
			a.links.sendReport(address, region, report)
		}
	}
	for _, location := range a.aggregator.TakeRecipients(report, now) {
		entry := findEntry(head.State, clusterstate.Roster, location)
		if entry != nil {
			sendTo(entry.Address, entry.Region)
		} else if location == AllVoters {
			for _, voter := range head.Membership.Voters {
				sendTo(voter.Address, voter.Region)
			}
		}
	}
}

// recordReport requires mutex.
func (a *Agent) recordReport(report *peerpb.FleetReport, owner string) {
	now := a.updatePositions()
	a.positions.ObserveReport(report, owner, now)
	a.waits.reviewChanged(now)
}

// updatePositions brings positions to the store's head, and returns a later time. It requires mutex.
func (a *Agent) updatePositions() (now time.Duration) {
	head := a.options.Store.GetHead()
	now = a.options.Clock.GetElapsed()
	a.positions.ObserveHead(head, now)
	return now
}

// usePositions calls use under mutex, after updatePositions.
func (a *Agent) usePositions(use func(now time.Duration)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	use(a.updatePositions())
}

func (a *Agent) isWriter() bool {
	membership := a.options.Store.GetHead().Membership
	return membership != nil && membership.GetWriter().Address == a.options.Entry.Address
}

// requestHeartbeats keeps every voter's positions current while this voter is the writer.
func (a *Agent) requestHeartbeats(ctx context.Context) {
	var polls sync.WaitGroup
	defer polls.Wait()
	for clock.Sleep(ctx, heartbeatInterval) {
		if a.isWriter() {
			var overdueIDs []uint64
			a.usePositions(func(time.Duration) { overdueIDs = a.positions.listOverdueIDs() })
			if len(overdueIDs) > 0 {
				polls.Go(func() { a.pollOtherVoters(ctx, overdueIDs) })
			}
			a.requestReports(AllVoters)
		}
	}
}

// runEvictions evicts silent members while this voter is the writer. The
// other voters follow the same reports, so a failover restarts no timer.
func (a *Agent) runEvictions(ctx context.Context) {
	for clock.Sleep(ctx, evictionInterval) {
		var updates []*peerpb.StateUpdate
		a.usePositions(func(now time.Duration) {
			if a.isWriter() {
				updates = a.positions.PlanEvictions(now, a.random)
			}
		})
		err := a.saveUpdates(ctx, updates)
		if err != nil {
			a.options.Logger.Debug("an eviction failed and will be planned again", "error", err)
		}
	}
}

// saveUpdates submits updates concurrently, and returns the first error.
func (a *Agent) saveUpdates(ctx context.Context, updates []*peerpb.StateUpdate) error {
	var group errgroup.Group
	for _, change := range updates {
		group.Go(func() error {
			_, err := a.options.SaveRequest(ctx, Request{StateUpdate: change})
			return err
		})
	}
	return group.Wait()
}

// requestReports does not wait. Every caller repeats the request, so its result is of no interest.
func (a *Agent) requestReports(recipient Location) {
	go func() { _, _ = a.options.SaveRequest(context.Background(), Request{ReportRecipient: recipient}) }()
}

// ListMembers describes the roster and the expired members at the node's head.
func (a *Agent) ListMembers() (response *peerpb.ListMembersResponse) {
	a.usePositions(func(now time.Duration) {
		head := a.positions.head
		response = &peerpb.ListMembersResponse{
			Index: head.Index, MaxStalenessNanos: int64(GetSettings(head.State).MaxStaleness),
			Members: a.positions.ListMembers(now), Expired: a.positions.ListExpired(), OutdatedNames: listOutdatedNames(head.State),
		}
	})
	if !a.options.Entry.IsVoter {
		for _, member := range response.Members {
			member.SilenceNanos = 0
		}
	}
	return response
}
