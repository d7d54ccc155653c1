// Package client is the Go client of Tidemark.
//
// A Client uses one endpoint at a time, which may be a load balancer, and fails over
// when a node that it has reached there is unreachable, silent, stale or unavailable. Across failovers:
//
//   - No read shows a state older than one that the Client has already returned,
//     or older than its own saved writes.
//   - A write is applied at most once. Each carries a request ID and is resent
//     until it is saved or refused, or its context ends.
//   - A watch delivers each change exactly once, in order.
//
// Concurrent gets and writes share messages, so use one Client per process.
//
// A Mirror holds some prefixes in the memory of the process, for reads that need no network.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dosmark/tidemark/internal/platform/syncutil"
)

// Options configures a Client. Only Endpoints is required.
type Options struct {
	// Endpoints lists the host:port addresses of nodes, in order of preference.
	Endpoints []string
	// TLS, if set, secures every connection.
	TLS *tls.Config
	// GetConnections is the number of connections that carry gets. Each opens
	// on first use. The default is one for every four CPUs, from 1 to 8.
	GetConnections int
	// ClusterID, if set, is the only cluster that the Client accepts. Set it
	// when using a cursor that an earlier Client returned. By default the Client
	// adopts the cluster of the first node that it reaches.
	ClusterID string
	// AcceptExpired lets a confirmation succeed although some nodes are expired, and may still serve the earlier
	// state. Set it only if you read Confirmation.ExpiredCount. By default such a confirmation fails with ErrUnconfirmed.
	// The same holds for expired agents.
	AcceptExpired bool
	// IgnoreAgents leaves all agents out of WaitFleet and WaitFleetForPrefixes. That suits a change of permissions, which their consumers do not enforce.
	IgnoreAgents bool
}

// Client is a connection to a Tidemark cluster. It is safe for concurrent use.
type Client struct {
	options Options
	// lifetime ends with ErrClosed or ErrClusterChanged as its cause.
	lifetime  context.Context
	terminate context.CancelCauseFunc
	workers   sync.WaitGroup

	// clusterID is Options.ClusterID, or else that of the first session, and nil until then.
	clusterID atomic.Pointer[string]
	// cursor is the greatest cursor that any response has carried. It is raised
	// before the response reaches the caller.
	cursor atomic.Uint64
	// session is the session in use, or nil between sessions. Stores hold mutex.
	session atomic.Pointer[session]
	// readDialTimeout is the time.Duration for which a session dials a read connection before it ends. It doubles
	// with each consecutive such end, so that the Client keeps the connections that an overloaded node has admitted.
	readDialTimeout atomic.Int64

	mutex sync.Mutex
	// sessionOpened is closed and replaced whenever session or clusterError is set.
	sessionOpened chan struct{}
	// connectionError is the latest failure to open or keep a session.
	connectionError error
	// clusterError fails the calls that wait for a session, while only other clusters are reachable.
	clusterError error

	writes *writeQueue
	// getRetryCount is the number of gets of GetAsync that a stream could not answer, and that have no result yet.
	getRetryCount atomic.Int64
	// getRetriesShrank is broadcast when getRetryCount falls below maxPendingGetRetries.
	getRetriesShrank syncutil.Signal
	// getRetrySlots is a semaphore for the first attempts of retryGet.
	getRetrySlots chan struct{}
}

// New returns a Client, which connects in the background. Calls wait for a
// connection until their context ends.
func New(options Options) (*Client, error) {
	if err := validateEndpoints(options.Endpoints); err != nil {
		return nil, err
	}
	options.Endpoints = slices.Clone(options.Endpoints)
	if options.GetConnections <= 0 {
		options.GetConnections = min(max(runtime.GOMAXPROCS(0)/4, 1), 8)
	}
	c := &Client{options: options, sessionOpened: make(chan struct{})}
	if options.ClusterID != "" {
		c.clusterID.Store(&options.ClusterID)
	}
	c.readDialTimeout.Store(int64(readSilenceTimeout))
	c.lifetime, c.terminate = context.WithCancelCause(context.Background())
	dialer.StartLookups(c.lifetime, options.Endpoints) // Otherwise a slow name server would delay each endpoint in turn.
	c.writes = newWriteQueue(c)
	c.getRetrySlots = make(chan struct{}, maxConcurrentGetRetries)
	c.workers.Go(func() {
		c.maintainSession()
		c.writes.abandonAll()
	})
	return c, nil
}

func validateEndpoints(endpoints []string) error {
	if len(endpoints) == 0 {
		return errors.New("no endpoint is configured")
	}
	for _, endpoint := range endpoints {
		if _, _, err := net.SplitHostPort(endpoint); err != nil {
			return fmt.Errorf("endpoint %q is not host:port: %w", endpoint, err)
		}
	}
	return nil
}

// Close ends every pending call with ErrClosed and releases the connections. It
// must not be called from a callback.
func (c *Client) Close() error {
	c.mutex.Lock()
	c.terminate(ErrClosed)
	c.mutex.Unlock()
	c.workers.Wait()
	return nil
}

// addWorker is workers.Add for a goroutine that is no worker itself. It returns false once the Client's lifetime has ended.
func (c *Client) addWorker() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isOpen := c.lifetime.Err() == nil
	if isOpen {
		c.workers.Add(1)
	}
	return isOpen
}

// GetCursor returns the greatest cursor that the Client has seen. Pass it to
// another process, for WithMinCursor, to show that process the same writes.
func (c *Client) GetCursor() uint64 {
	return c.cursor.Load()
}

func (c *Client) observeCursor(cursor uint64) {
	for {
		current := c.cursor.Load()
		if cursor <= current || c.cursor.CompareAndSwap(current, cursor) {
			return
		}
	}
}

// checkClusterID returns ErrClusterChanged if the Client has a cluster, and id is that of another.
func (c *Client) checkClusterID(id string) error {
	if expected := c.clusterID.Load(); expected != nil && id != *expected {
		return fmt.Errorf("%w from %s to %s", ErrClusterChanged, *expected, id)
	}
	return nil
}

// awaitSession returns the session in use, waiting for one if necessary.
func (c *Client) awaitSession(ctx context.Context) (*session, error) {
	if s := c.session.Load(); s != nil && !s.ended.Load() {
		return s, nil
	}
	for {
		c.mutex.Lock()
		s, opened, clusterError := c.session.Load(), c.sessionOpened, c.clusterError
		c.mutex.Unlock()
		if s != nil && s.ctx.Err() == nil {
			return s, nil
		}
		if clusterError != nil {
			return nil, cmp.Or(context.Cause(c.lifetime), clusterError)
		}
		select {
		case <-opened:
		case <-ctx.Done():
			return nil, c.addConnectionError(context.Cause(ctx))
		case <-c.lifetime.Done():
			return nil, context.Cause(c.lifetime)
		}
	}
}

// addConnectionError explains err by the latest connection failure, if the
// Client has no session.
func (c *Client) addConnectionError(err error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.connectionError == nil {
		return err
	}
	return fmt.Errorf("%w: %w", err, c.connectionError)
}
