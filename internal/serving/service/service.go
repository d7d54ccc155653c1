// Package service implements reads, writes and watches once, under every API
// adapter and the embedded replica. It is where permissions and load limits are
// enforced. Its only source of data is a store.Reader, so it cannot show anything unsaved (I2).
package service

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/schema"
	"github.com/dosmark/tidemark/internal/model/servingstate"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/platform/vmgeneration"
	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/agenthost"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/serving/mirroring"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/archive"
	"github.com/dosmark/tidemark/internal/store/ttlclock"
)

// Errors of the service. A call can also fail with auth.ErrPermissionDenied,
// store.ErrTrimmed, store.ErrFutureCursor or the error of its context.
var (
	ErrInvalid        = errors.New("invalid request")
	ErrOverloaded     = admission.ErrOverloaded
	ErrUnavailable    = servingstate.ErrUnavailable
	ErrClusterChanged = errors.New("cluster ID differs")
)

// Forwarder orders requests through the writer. *forward.Forwarder implements it.
type Forwarder interface {
	Submit(request forward.Request, onResult func(forward.Result))
	Write(ctx context.Context, request forward.Request) forward.Result
	PassBarrier(ctx context.Context) (cursor uint64, err error)
	GetResultAge() time.Duration
}

// Options holds the parts of a node that the service uses.
type Options struct {
	NodeName  string
	Store     *store.Reader
	Forwarder Forwarder
	Liveness  *liveness.Tracker
	Clock     clock.Clock
	Admission *admission.Controller
	TTLClock  *ttlclock.Estimator
	// Tracer may be nil.
	Tracer WriteTracer
	// FetchValues copies missing values from peers into Store. Its error wraps
	// store.ErrValueMissing if every peer has answered that it lacks one.
	FetchValues func(context.Context, []store.ValueRef) error
	// ReadArchive reads a page from a voter's archive, for the call in ctx. It is nil only in tests.
	ReadArchive func(ctx context.Context, query archive.Query) (archive.Page, error)
	// DescribeNode returns what only the node knows about itself.
	DescribeNode func() NodeInfo
	// Permissions is nil if every caller may do everything.
	Permissions *auth.Permissions
	// Roster is nil on a node that belongs to no fleet, as in tests.
	Roster *roster.Agent
	// CheckRecoveryAccess returns an error unless the administrator may read while the node is fenced or starting. It is nil only in tests.
	CheckRecoveryAccess func(administrator identity.Client) error
	// EtcdProgressInterval is 0 for the etcd API's default.
	EtcdProgressInterval time.Duration
}

// Service is safe for concurrent use. It answers only while Run is running.
type Service struct {
	options Options
	// clusterID caches the text of the store's cluster ID, which never changes once it is set.
	clusterID atomic.Pointer[string]
	// generation is the value of vmCounter for which serving is valid.
	vmCounter  vmgeneration.Counter
	generation atomic.Uint64
	// serving is stopped before lifetime ends.
	serving     *servingstate.Machine
	lifetime    context.Context
	endLifetime context.CancelFunc

	barriers      barrierHistory
	cursorWaiters cursorWaiters
	events        *eventCache
	dispatcher    dispatcher
	heartbeats    [heartbeatTimerCount]heartbeatGroup
	replays       replayQueue
	mirrors       *mirroring.Hub
	// regionAddresses is shared by the mirrors' streams.
	regionAddresses atomic.Pointer[addressList]
	// mirrorsChanged wakes runMirrors.
	mirrorsChanged syncutil.Wakeup
	agents         *agenthost.Host
	// agentRowsChanged wakes keepAgentRows.
	agentRowsChanged syncutil.Wakeup
	// allowedRenewals remembers the large leases whose keys need no further check.
	allowedRenewals cache[renewal, struct{}]
	schemas         schema.Cache
}

// New returns a service that is unavailable until Run has passed a barrier.
func New(options Options) *Service {
	lifetime, endLifetime := context.WithCancel(context.Background())
	events := newEventCache(options.Store, options.Admission.WatchCacheSize)
	s := &Service{
		options:         options,
		vmCounter:       vmgeneration.GetSystemCounter(),
		serving:         newServingMachine(options),
		lifetime:        lifetime,
		endLifetime:     endLifetime,
		barriers:        barrierHistory{refreshRequested: syncutil.NewWakeup()},
		cursorWaiters:   cursorWaiters{store: options.Store, added: syncutil.NewWakeup()},
		events:          events,
		allowedRenewals: cache[renewal, struct{}]{capacity: allowedRenewalsSize},
		dispatcher:      dispatcher{store: options.Store, events: events, liveness: options.Liveness, hasWork: syncutil.NewWakeup(), groups: newRangeIndex()},
		mirrorsChanged:  syncutil.NewWakeup(),
	}
	s.mirrors, s.agentRowsChanged = s.newMirrorHub(), syncutil.NewWakeup()
	s.agents = s.newAgentHost()
	return s
}

// Run serves until ctx ends. From then on every call fails, and names the cause of ctx.
func (s *Service) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { s.runBarriers(ctx) })
	tasks.Go(func() { s.cursorWaiters.releaseWaiters(ctx) })
	tasks.Go(func() { s.options.Admission.Run(ctx) })
	tasks.Go(func() { s.dispatcher.dispatchChanges(ctx) })
	tasks.Go(func() { s.events.history.runReadAhead(ctx) })
	tasks.Go(func() { s.runMirrors(ctx) })
	tasks.Go(func() { s.keepAgentRows(ctx) })
	<-ctx.Done()
	s.serving.Stop(context.Cause(ctx).Error())
	s.endLifetime()
	s.dispatcher.notifyAll()
	tasks.Wait()
	s.mirrors.Advance() // This ends the mirrors' streams.
}

// GetEtcdProgressInterval returns that option.
func (s *Service) GetEtcdProgressInterval() time.Duration { return s.options.EtcdProgressInterval }

// GetStopChannel returns a channel that is closed when the service stops for good.
func (s *Service) GetStopChannel() <-chan struct{} { return s.lifetime.Done() }

// CallAfterStop is for streams that select often, which would all contend for the lock of the stop channel.
func (s *Service) CallAfterStop(callback func()) (cancel func() bool) {
	return context.AfterFunc(s.lifetime, callback)
}

// checkCluster returns an error unless the node is serving and, if clusterID is set, belongs to that cluster.
func (s *Service) checkCluster(clusterID string) error {
	if err := s.CheckServing(); err != nil {
		return err
	}
	return s.checkClusterID(clusterID)
}

func (s *Service) checkClusterID(clusterID string) error {
	if clusterID != "" && clusterID != s.getClusterID() {
		return fmt.Errorf("%w: the request names cluster %.64q, but this node belongs to %q", ErrClusterChanged, clusterID, s.getClusterID())
	}
	return nil
}

func (s *Service) getClusterID() string {
	if text := s.clusterID.Load(); text != nil {
		return *text
	}
	id := s.options.Store.GetHead().ClusterID
	if id.IsZero() {
		return ""
	}
	text := id.String()
	s.clusterID.Store(&text)
	return text
}

// defaultTimeout bounds a wait whose caller set no deadline.
const defaultTimeout = 15 * time.Second

func withDefaultTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, defaultTimeout)
}
