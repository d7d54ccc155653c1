package roster

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// minRequestInterval bounds the rate of reports, however many batches request them.
const minRequestInterval = 2 * time.Millisecond

// Request is a barrier, which may also change the cluster state or request reports.
type Request struct {
	StateUpdate     *peerpb.StateUpdate
	ReportRecipient Location
}

var (
	// ErrRefused is wrapped by the error of a Request that will never be saved.
	ErrRefused = errors.New("the change was refused")
	// ErrInactive is the error of a cluster that has no roster yet.
	ErrInactive = errors.New("the roster needs format version 2; run tidemark admin upgrade")
)

// Options configures an Agent.
type Options struct {
	MemberOptions
	// SaveRequest returns once the store has applied request. reportIndex is its batch, if it has a ReportRecipient.
	SaveRequest func(ctx context.Context, request Request) (reportIndex uint64, err error)
	// GetParents returns the nodes that feed this one, the primary first.
	GetParents func() (parents []*peerpb.Peer, isRelay bool)
	Network    transport.Network
	Logger     *slog.Logger
}

// Agent keeps a node's entry current, reports for the node and its subtree, and
// runs the confirmations of its clients. It is safe for concurrent use.
type Agent struct {
	*Member
	options Options

	stateChanged syncutil.Wakeup
	// entryChanged wakes KeepRegistered, and registered wakes the reads that wait for it.
	entryChanged syncutil.Wakeup
	registered   syncutil.Signal
	syncNeeded   syncutil.Wakeup

	// requestsMutex is apart from mutex because Store.Apply takes it.
	requestsMutex sync.Mutex
	requests      []reportRequest

	mutex      sync.Mutex
	aggregator *Aggregator
	mergeTimer *time.Timer
	links      linkSet
	ledger     Ledger
	waits      waitSet
}

type reportRequest struct {
	recipient     Location
	index, cursor uint64
}

// NewAgent returns an agent that does nothing until Register, Run and KeepRegistered.
func NewAgent(options Options) (*Agent, error) {
	member, err := NewMember(options.MemberOptions)
	if err != nil {
		return nil, err
	}
	a := &Agent{
		Member: member, options: options, aggregator: NewAggregator(options.Entry.MemberId),
		stateChanged: syncutil.NewWakeup(), entryChanged: syncutil.NewWakeup(), syncNeeded: syncutil.NewWakeup(),
		links: linkSet{network: options.Network, links: map[string]*link{}},
		waits: waitSet{added: syncutil.NewWakeup(), pending: map[*Confirmation]chan struct{}{}},
	}
	a.mergeTimer = time.AfterFunc(time.Hour, func() { a.updateAggregator(func(time.Duration) {}) })
	a.mergeTimer.Stop()
	options.Store.SetStateObserver(a.observeStateChanges)
	return a, nil
}

// Run reports and serves confirmations until ctx ends.
func (a *Agent) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { a.runSyncs(ctx) })
	tasks.Go(func() { a.superviseWaits(ctx) })
	if a.options.Entry.IsVoter {
		tasks.Go(func() { a.requestHeartbeats(ctx) })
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

	head := a.options.Store.GetHead()
	position := a.GetConfirmedPosition(head)
	location, isRegistered := a.GetLocation(head)
	a.updateAggregator(func(now time.Duration) {
		for _, request := range requests {
			// A joiner lags, and would only hold up its parent's reports.
			if isRegistered || len(a.aggregator.children) > 0 {
				a.aggregator.ObserveRequest(request.recipient, request.index, now)
			}
			if request.recipient == location {
				a.waits.requestedCursor = request.cursor
			}
			if request.recipient != AllVoters && position.Index < request.index {
				a.syncNeeded.Notify()
			}
		}
		if isRegistered {
			a.aggregator.SetPosition(position, now)
		}
		a.waits.releaseComplete(head, now)
	})
}

// updateAggregator calls update under mutex, then sends the report that is due.
func (a *Agent) updateAggregator(update func(now time.Duration)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := a.options.Clock.GetElapsed()
	update(now)
	if report := a.aggregator.TakeReport(now); report != nil {
		a.sendReport(report, now)
	}
	if deadline, hasDeadline := a.aggregator.GetDeadline(); hasDeadline {
		a.mergeTimer.Reset(deadline - now)
	} else {
		a.mergeTimer.Stop()
	}
}

// sendReport requires mutex.
func (a *Agent) sendReport(report *peerpb.FleetReport, now time.Duration) {
	if parents, isRelay := a.options.GetParents(); len(parents) > 0 && !isRelay {
		report.IsForParent = true
		a.links.setParent(parents[0].Address)
		a.links.sendReport(parents[0].Address, parents[0].Region, report)
		return
	}
	a.links.setParent("")
	head := a.options.Store.GetHead()
	sendTo := func(address, region string) {
		if address == a.options.Entry.Address {
			a.recordReport(report)
		} else {
			a.links.sendReport(address, region, report)
		}
	}
	for _, location := range a.aggregator.TakeRecipients(report, now) {
		if entry := findEntry(head.State.GetRows(clusterstate.Roster), location); entry != nil {
			sendTo(entry.Address, entry.Region)
		} else if location == AllVoters {
			for _, voter := range head.Membership.Voters {
				sendTo(voter.Address, voter.Region)
			}
		}
	}
}

// recordReport requires mutex.
func (a *Agent) recordReport(report *peerpb.FleetReport) {
	now := a.options.Clock.GetElapsed()
	a.ledger.ObserveReport(report, now)
	a.waits.releaseComplete(a.options.Store.GetHead(), now)
}

// requestHeartbeats keeps every voter's ledger current while this voter is the writer.
func (a *Agent) requestHeartbeats(ctx context.Context) {
	for ticks := time.Tick(heartbeatInterval); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		head := a.options.Store.GetHead()
		a.listEntries(head)
		if head.Membership != nil && head.Membership.GetWriter().Address == a.options.Entry.Address {
			a.requestReports(AllVoters)
		}
	}
}

// requestReports does not wait. Every caller repeats the request, so its result is of no interest.
func (a *Agent) requestReports(recipient Location) {
	go func() { _, _ = a.options.SaveRequest(context.Background(), Request{ReportRecipient: recipient}) }()
}

func (a *Agent) listEntries(head *store.Head) []Entry {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.ledger.ObserveRoster(head.State.GetRows(clusterstate.Roster), a.options.Clock.GetElapsed())
}

// ListMembers describes the roster at the node's head.
func (a *Agent) ListMembers() *peerpb.ListMembersResponse {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	head := a.options.Store.GetHead()
	members := a.ledger.ListMembers(head.State.GetRows(clusterstate.Roster), a.options.Clock.GetElapsed())
	for _, member := range members {
		if !a.options.Entry.IsVoter {
			member.SilenceNanos = 0
		}
	}
	return &peerpb.ListMembersResponse{Index: head.Index, Members: members, MaxStalenessNanos: int64(GetMaxStaleness(head.State))}
}
