package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
)

const (
	// silenceTimeout ends a session whose node sends nothing on the write connection.
	silenceTimeout = 2 * time.Second
	// readSilenceTimeout is longer, because large responses can delay the probe of a read connection.
	readSilenceTimeout = 4 * time.Second
	// connectTimeout bounds the handshakes of a session, and its wait for the node to reach the Client's cursor.
	connectTimeout = 3 * time.Second
	// maxReadDialTimeout caps Client.readDialTimeout.
	maxReadDialTimeout = 8 * readSilenceTimeout
	// minCandidateTimeout lets one session pass several silent backends. A dial also gets twice the time that the write connection took.
	minCandidateTimeout = connectTimeout / 8
	// maxDialCount is how often one read connection is dialed to pass a load balancer's stale nodes.
	maxDialCount = 16
)

var (
	errMalformedResponse = errors.New("the node's response does not match the request")
	errStale             = errors.New("the node is stale")
	errReadDialTimeout   = errors.New("a connection for reads did not open in time")
	errGoAway            = errors.New("the node asked for a new connection")
)

// session is the set of connections to one endpoint. When one of them fails, the session and all its calls end.
type session struct {
	client        *Client
	endpointIndex int
	endpoint      string
	clusterID     string
	// openingCursor becomes the Client's only if the session is put to use.
	openingCursor uint64

	ctx    context.Context
	cancel context.CancelCauseFunc
	// ended mirrors ctx for the path of every get.
	ended atomic.Bool

	// writeConnection carries no reads, so that large ones cannot delay writes.
	writeConnection *connection
	// Each of readConnections has one of getStreams. The first also serves unary reads and watches.
	readConnections []*connection
	getStreams      []*getStream
	// getStreamIndex, modulo the number of streams, selects the one for the next get.
	getStreamIndex atomic.Uint32

	// firstSearch is set if the Client's first node is stale, and holds back the writes until it is known whether
	// another is live. That node may be of an ended epoch, and a write that it has received can then only be refused.
	firstSearch    context.Context
	endFirstSearch context.CancelFunc

	// liveHeartbeat is broadcast at each heartbeat that a live node sends on a read connection.
	liveHeartbeat syncutil.Signal
	// unavailableCall repeats the latest call that the node has reported as unavailable, until findLiveSuccessor takes it.
	unavailableCall atomic.Pointer[probeFunc]
}

// openSession connects to an endpoint, and returns once the node has shown that it belongs to the Client's
// cluster and has reached minCursor. With mustBeLive, every connection has reached a live node.
func (c *Client) openSession(ctx context.Context, endpointIndex int, minCursor uint64, mustBeLive bool) (*session, error) {
	s := &session{client: c, endpointIndex: endpointIndex, endpoint: c.options.Endpoints[endpointIndex]}
	s.ctx, s.cancel = context.WithCancelCause(c.lifetime)
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	keepOpen := context.AfterFunc(ctx, func() { s.cancel(fmt.Errorf("not ready within %v", connectTimeout)) })

	startTime := time.Now()
	err := s.openWriteConnection(minCursor, mustBeLive)
	if err == nil {
		err = s.addReadConnections(mustBeLive, max(2*time.Since(startTime), minCandidateTimeout))
	}
	if !keepOpen() {
		<-s.ctx.Done()
		err = context.Cause(s.ctx)
	}
	if err != nil {
		s.endSession(err)
		dialer.ReportFailure(s.endpoint)
		return nil, fmt.Errorf("endpoint %s: %w", s.endpoint, err)
	}
	return s, nil
}

func (s *session) openWriteConnection(minCursor uint64, mustBeLive bool) (err error) {
	if s.writeConnection, err = s.client.newConnection(s.ctx, s.endpoint); err != nil {
		return err
	}
	checkHeader := func(header *api.Header) error {
		if err := s.client.checkClusterID(header.GetClusterId()); err != nil {
			return err
		}
		if mustBeLive && header.GetStale() {
			return errStale
		}
		return nil
	}
	header, err := s.writeConnection.openStream(s.ctx, func(header *api.Header) bool {
		return checkHeader(header) != nil || header.GetCursor() >= minCursor
	})
	if err != nil {
		return err
	}
	s.writeConnection.pinTransport(s.ctx)
	s.clusterID, s.openingCursor = header.GetClusterId(), header.GetCursor()
	return checkHeader(header)
}

func (s *session) addReadConnections(mustBeLive bool, candidateTimeout time.Duration) error {
	s.readConnections = make([]*connection, s.client.options.GetConnections)
	var dials errgroup.Group
	for index := range s.readConnections {
		s.getStreams = append(s.getStreams, newGetStream(s, index))
		dials.Go(func() (err error) {
			s.readConnections[index], err = s.dialReadConnection(mustBeLive, candidateTimeout)
			return err
		})
	}
	return dials.Wait()
}

// dialReadConnection passes a load balancer's backend that is stale, or silent for candidateTimeout, if mustBeLive.
func (s *session) dialReadConnection(mustBeLive bool, candidateTimeout time.Duration) (*connection, error) {
	for range maxDialCount {
		// A call that failed with the first dial would make the Client open further sessions, while the node is short of handshakes.
		candidate, err := s.client.newConnection(s.ctx, s.endpoint, grpc.WithDefaultCallOptions(grpc.WaitForReady(true)))
		if err != nil || !mustBeLive {
			return candidate, err
		}
		if candidate.waitUntilReady(s.ctx, candidateTimeout) {
			if header, err := candidate.openStream(s.ctx, acceptAnyHeader); err == nil && !header.GetStale() {
				s.probeConnection(candidate)
				return candidate, nil
			}
		}
		candidate.channel.Close()
	}
	return nil, errStale
}

func acceptAnyHeader(*api.Header) bool { return true }

// useReadConnection returns the stub of one read connection, which is probed from then on.
func (s *session) useReadConnection(index int) api.TidemarkClient {
	s.probeConnection(s.readConnections[index])
	return s.readConnections[index].stub
}

func (s *session) probeConnection(c *connection) {
	c.startProbe.Do(func() {
		go func() {
			if c.stream == nil && !c.waitUntilReady(s.ctx, time.Duration(s.client.readDialTimeout.Load())) {
				s.endSession(errReadDialTimeout)
				return
			}
			s.endSession(s.receiveMessages(c, c.stream, readSilenceTimeout, func(*api.WriteResultBatch) error {
				if !c.isStale.Load() {
					s.liveHeartbeat.Broadcast()
				}
				return nil
			}))
		}()
	})
}

// isStale reports whether any connection in use has reached a stale node.
func (s *session) isStale() bool {
	return s.writeConnection.isStale.Load() || slices.ContainsFunc(s.readConnections, func(c *connection) bool { return c.isStale.Load() })
}

func (s *session) isHoldingWrites() bool {
	return s.firstSearch != nil && s.firstSearch.Err() == nil && s.client.writes.hasPending()
}

func (s *session) releaseWrites() {
	if s.firstSearch != nil {
		s.endFirstSearch()
	}
}

// isRenewed reports whether s has ended in a routine GOAWAY, which is no failure of its endpoint.
func (s *session) isRenewed() bool { return errors.Is(context.Cause(s.ctx), errGoAway) }

func (s *session) endSession(cause error) {
	s.cancel(cause)
	s.ended.Store(true)
}
