// Package testnode runs the serving half of a node in a test's process: the real
// store, sequencer, forwarder, service and adapters, without consensus. Tests
// control its writer, its liveness and its peers' values.
package testnode

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/etcd"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/serving/history"
	"github.com/dosmark/tidemark/internal/serving/httpapi"
	"github.com/dosmark/tidemark/internal/serving/native"
	"github.com/dosmark/tidemark/internal/serving/server"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/archive"
	"github.com/dosmark/tidemark/internal/store/ttlclock"
	"github.com/dosmark/tidemark/internal/testing/testtls"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// Timeout bounds every wait of a test. It is long enough for a loaded machine.
const Timeout = 30 * time.Second

// Options configures an Instance. The zero value is a plaintext node with the default limits.
type Options struct {
	// Service may set Clock and FetchValues.
	Service service.Options
	Limits  admission.Limits
	// Store may set FS, Retention and SegmentSize.
	Store store.Options
	// Authority secures the two client listeners, and has the grants. It defaults to testtls.Current.
	Authority *testtls.Authority
	// LivenessClock defaults to a clock that stands still, so that only SetFault makes the node stale, never a slow machine.
	LivenessClock *clock.Manual
	// HasArchive gives the node an archive, as on a voter. Without one, trimmed changes are gone.
	HasArchive bool
	// StartPaused makes Start return with the writer paused, before the node serves.
	StartPaused bool
}

// Instance is a running node. It stops when its test ends.
type Instance struct {
	Forwarder *forward.Forwarder
	Service   *service.Service
	Store     *store.Store
	Liveness  *liveness.Tracker
	Writer    *Writer
	// Archive is nil without Options.HasArchive.
	Archive *archive.Archive
	// Permissions is nil without TLS.
	Permissions *auth.Permissions
	Admission   *admission.Controller
	TTLClock    ttlclock.Estimator
	// Address serves the native and etcd APIs, and URL serves HTTP/JSON.
	Address string
	URL     string
	// StopService ends the Run method of Service.
	StopService context.CancelFunc
}

// Start returns a node that is live and serving, unless options.StartPaused is set.
func Start(t testing.TB, options Options) *Instance {
	t.Helper()
	logger := slog.New(slog.DiscardHandler)
	if options.Store.FS == nil {
		options.Store.FS = faultfs.NewMemory(1)
	}
	options.Store.Directory, options.Store.TrackRequests = "store", true
	options.Store.Clock, options.Store.Logger = clock.System{}, logger
	saved, err := store.Open(options.Store)
	require.NoError(t, err)
	var tasks sync.WaitGroup
	t.Cleanup(func() {
		tasks.Wait()
		require.NoError(t, saved.Close())
	})

	node := &Instance{Store: saved, Liveness: liveness.NewTracker(cmp.Or(options.LivenessClock, new(clock.Manual)))}
	node.Writer = &Writer{t: t, store: saved, liveness: node.Liveness, isPaused: options.StartPaused}
	peerServer := transport.NewServer(nil, grpc.WaitForHandlers(true)) // The store must outlive the writer.
	peerpb.RegisterForwardingServer(peerServer, node.Writer)
	if options.HasArchive {
		node.Archive = openArchive(t, saved)
		fetcher := history.NewFetcher(saved.Reader, transport.Network{Dialer: &net.Dialer{}}, "")
		history.NewServer(saved.Reader, node.Archive).Register(peerServer)
		options.Service.ReadArchive = fetcher.ReadPage
		t.Cleanup(func() { require.NoError(t, fetcher.Close()) })
		tasks.Go(func() { node.Archive.Run(t.Context()) })
	}
	node.Writer.startEpoch(serveGRPC(t, peerServer))
	forwarder := forward.New(forward.Options{Store: saved.Reader, Network: transport.Network{Dialer: &net.Dialer{}}, Clock: clock.System{}, Logger: logger})

	node.Forwarder = forwarder
	barriers := &barrierCounter{Forwarder: forwarder}
	options.Service.Store, options.Service.Forwarder = saved.Reader, barriers
	options.Service.Liveness, options.Service.Clock = node.Liveness, cmp.Or[clock.Clock](options.Service.Clock, clock.System{})
	options.Service.DescribeNode = func() service.NodeInfo {
		return service.NodeInfo{Name: "test-replica", Region: "test", Address: node.Address}
	}
	node.Admission = admission.NewController(options.Limits, logger)
	options.Service.Admission, options.Service.TTLClock = node.Admission, &node.TTLClock
	var credentials *auth.Credentials
	if authority := cmp.Or(options.Authority, testtls.Current); authority != nil {
		credentials, options.Service.Permissions = loadSecurity(t, authority, saved.Reader, logger)
	}
	node.Service, node.Permissions = service.New(options.Service), options.Service.Permissions
	node.serveClients(t, server.NewLimiter(node.Admission, 0, logger), credentials)

	var serviceContext context.Context
	serviceContext, node.StopService = context.WithCancel(t.Context())
	tasks.Go(func() { node.Service.Run(serviceContext) })
	tasks.Go(func() { forwarder.Run(t.Context()) })
	tasks.Go(func() { saved.Run(t.Context()) })
	if !options.StartPaused {
		node.WaitUntilServing(t)
		WaitUntil(t, "the node has passed the barriers of its start", func() bool { return barriers.passedCount.Load() >= startBarrierCount })
	}
	return node
}

// startBarrierCount is the number of barriers that a service submits by itself. After them, only the test changes the store.
const startBarrierCount = 2

type barrierCounter struct {
	*forward.Forwarder
	passedCount atomic.Int64
}

func (c *barrierCounter) PassBarrier(ctx context.Context) (uint64, error) {
	cursor, err := c.Forwarder.PassBarrier(ctx)
	if err == nil {
		c.passedCount.Add(1)
	}
	return cursor, err
}

func openArchive(t testing.TB, saved *store.Store) *archive.Archive {
	getSpace := func() (vfs.Space, error) { return vfs.Space{TotalSize: 1 << 40, AvailableSize: 1 << 40}, nil }
	changes, err := archive.Open(archive.Options{Store: saved, Directory: "history", GetSpace: getSpace})
	require.NoError(t, err)
	return changes
}

func loadSecurity(t testing.TB, authority *testtls.Authority, saved *store.Reader, logger *slog.Logger) (*auth.Credentials, *auth.Permissions) {
	credentials, err := auth.LoadCredentials(authority.GetFiles(auth.RoleVoter, "test-voter"))
	require.NoError(t, err)
	grants, err := auth.LoadGrants(authority.GetPermissionsFile())
	require.NoError(t, err)
	return credentials, auth.NewPermissions(grants, auth.PermissionsOptions{
		FilePath: authority.GetPermissionsFile(), Credentials: credentials, Logger: logger,
		GetState: func() *clusterstate.State { return saved.GetHead().State },
		IsMember: func(name string) bool { return saved.GetHead().Membership.HasVoter(name) },
	})
}

func (n *Instance) serveClients(t testing.TB, limiter *server.Limiter, credentials *auth.Credentials) {
	grpcServer, registrar := limiter.NewServer(transport.NewCredentials(credentials.NewServerConfig(tls.RequireAndVerifyClientCert)))
	nativeServer := native.Register(registrar, n.Service)
	etcd.Register(registrar, n.Service)
	n.Address = serveGRPC(t, grpcServer)

	handler, err := httpapi.NewHandler(nativeServer, limiter)
	require.NoError(t, err)
	httpServer := httptest.NewUnstartedServer(httpapi.RejectBrowserRequests(handler, "node.example"))
	n.URL = "http://" + httpServer.Listener.Addr().String()
	if config := credentials.NewServerConfig(tls.VerifyClientCertIfGiven); config != nil {
		httpServer.Listener = tls.NewListener(httpServer.Listener, config)
		n.URL = "https://" + httpServer.Listener.Addr().String()
	}
	httpServer.Start()
	t.Cleanup(httpServer.Close)
}

func serveGRPC(t testing.TB, grpcServer *grpc.Server) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	served := make(chan error, 1)
	go func() { served <- grpcServer.Serve(listener) }()
	t.Cleanup(func() {
		grpcServer.Stop()
		if err := <-served; !errors.Is(err, grpc.ErrServerStopped) {
			require.NoError(t, err)
		}
	})
	return listener.Addr().String()
}

// WaitUntilServing returns when the node has passed its first barrier.
func (n *Instance) WaitUntilServing(t testing.TB) {
	t.Helper()
	WaitUntil(t, "the node is live", func() bool { return !n.Service.GetHeader().IsStale() })
}

// Connect returns a connection to Address. A nil tlsConfig selects testtls.GetClientConfig.
func (n *Instance) Connect(t testing.TB, tlsConfig *tls.Config) *grpc.ClientConn {
	t.Helper()
	connection, err := transport.Network{Dialer: &net.Dialer{}, TLS: cmp.Or(tlsConfig, testtls.GetClientConfig())}.Connect(n.Address)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

// Write saves operations as one transaction of an administrator, and returns its cursor.
func (n *Instance) Write(t testing.TB, operations ...*txn.Operation) uint64 {
	t.Helper()
	return n.saveRequest(t, forward.Request{Transaction: txn.New(operations...)})
}

// Put is Write of one put.
func (n *Instance) Put(t testing.TB, key, value string) uint64 {
	t.Helper()
	return n.Write(t, txn.NewPut([]byte(key), []byte(value)))
}

// Compact moves the trim point to cursor.
func (n *Instance) Compact(t testing.TB, cursor uint64) {
	t.Helper()
	n.saveRequest(t, forward.Request{CompactCursor: cursor})
}

func (n *Instance) saveRequest(t testing.TB, request forward.Request) uint64 {
	t.Helper()
	ctx := auth.WithIdentity(NewContext(t), auth.Identity{Role: auth.RoleAdministrator})
	result := n.Service.Write(ctx, service.WriteRequest{Request: request})
	require.NoError(t, result.Err)
	return result.Cursor
}

// NewContext returns a context that ends with the test, or after Timeout.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

// WaitUntil fails the test unless condition, which description states, becomes true within Timeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, Timeout, time.Millisecond, "timeout before: %s", description)
}
