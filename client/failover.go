package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

const (
	// retryDelay is the mean pause before a call is repeated.
	retryDelay = 50 * time.Millisecond
	// maxReconnectDelay caps the pause between rounds over all endpoints.
	maxReconnectDelay = time.Second
	// staleTimeout is how long a node may be stale before the Client looks for a
	// live one. It exceeds a writer failover, during which every node is stale.
	staleTimeout = 2 * time.Second
	// foreignClusterTimeout is how long calls wait for an unreachable endpoint while the others belong to another cluster.
	foreignClusterTimeout = 5 * time.Second
	// maxRefusalInterval is the longest time between two refusals by another cluster that count toward one foreignClusterTimeout.
	maxRefusalInterval = 2 * time.Second
)

// maintainSession keeps one session open until the Client's lifetime ends.
func (c *Client) maintainSession() {
	s := c.connectAny(0)
	for s != nil {
		if s.clusterID != "" {
			c.clusterID.Store(new(s.clusterID)) // openSession has compared it with any earlier value.
		}
		c.observeCursor(s.openingCursor)
		c.publishSession(s, nil)
		successor := c.runSession(s)
		if successor == nil && sleepWithJitter(c.lifetime, retryDelay) == nil {
			successor = c.connectAny(s.endpointIndex + 1)
		}
		s = successor
	}
}

func (c *Client) publishSession(s *session, connectionError error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.session.Store(s)
	c.connectionError = connectionError
	if s != nil {
		c.clusterError = nil
		c.wakeCallsLocked()
	}
}

// runSession carries writes until the session ends. It returns a successor if
// the session ended in favour of a live node.
func (c *Client) runSession(s *session) (successor *session) {
	var tasks sync.WaitGroup
	tasks.Go(func() { c.writes.sendBatches(s) })
	tasks.Go(func() {
		if successor = c.findLiveSuccessor(s); successor != nil {
			s.endSession(errStale)
		}
	})
	s.endSession(s.receiveMessages(s.writeConnection, silenceTimeout, func(message *api.WriteResultBatch) error { return c.writes.handleResults(s, message) }))
	c.publishSession(nil, fmt.Errorf("endpoint %s: %w", s.endpoint, context.Cause(s.ctx)))
	tasks.Wait()
	c.writes.requeueUnanswered()
	for _, stream := range s.getStreams {
		stream.closeQueue()
	}
	return successor
}

// connectAny tries the endpoints in turn until one opens. It returns nil when the
// Client's lifetime ends, and ends it if every endpoint belongs to another cluster.
func (c *Client) connectAny(firstIndex int) *session {
	endpointCount, startTime := len(c.options.Endpoints), time.Now()
	for delay := retryDelay; ; delay = min(2*delay, maxReconnectDelay) {
		var clusterError error
		foreignCount := 0
		for offset := range endpointCount {
			s, err := c.connectEndpoint((firstIndex + offset) % endpointCount)
			if err == nil {
				return s
			}
			if errors.Is(err, ErrClusterChanged) {
				foreignCount++
				clusterError, err = err, errors.New(err.Error()) // A call that times out must not match ErrClusterChanged.
			}
			c.publishSession(nil, err)
		}
		if foreignCount == endpointCount {
			c.terminate(clusterError)
		} else if time.Since(startTime) >= foreignClusterTimeout {
			c.publishClusterError(clusterError)
		}
		if sleepWithJitter(c.lifetime, delay) != nil {
			return nil
		}
	}
}

func (c *Client) connectEndpoint(endpointIndex int) (*session, error) {
	return dialOwnCluster(c, func() (*session, error) {
		const mustBeLive = false
		return c.openSession(c.lifetime, endpointIndex, c.GetCursor(), mustBeLive)
	})
}

// dialOwnCluster calls dial again after a node of another cluster, which may be only one backend of a load balancer.
// It starts at most maxDialCount dials, within one endpoint's share of connectTimeout.
func dialOwnCluster[Result any](c *Client, dial func() (Result, error)) (Result, error) {
	deadline := time.Now().Add(connectTimeout / time.Duration(len(c.options.Endpoints)))
	for dialCount := 1; ; dialCount++ {
		result, err := dial()
		if !errors.Is(err, ErrClusterChanged) || dialCount == maxDialCount || time.Now().After(deadline) {
			return result, err
		}
	}
}

// publishClusterError fails the waiting calls with err, unless it is nil.
func (c *Client) publishClusterError(err error) {
	c.mutex.Lock()
	c.clusterError = err
	c.wakeCallsLocked()
	c.mutex.Unlock()
	if err != nil {
		c.writes.abandonPending(err)
	}
}

func (c *Client) wakeCallsLocked() {
	close(c.sessionOpened)
	c.sessionOpened = make(chan struct{})
}

// findLiveSuccessor returns a session with live nodes once current has stayed stale, or fails a probe that the
// other passes. It returns nil when current ends. Such a node still serves some calls, so it is kept while there is no better one.
func (c *Client) findLiveSuccessor(current *session) *session {
	lastLive, lastHealthy := time.Now(), time.Now()
	// The search slows down in a long outage, when every client of every node takes part in it.
	for sleepWithJitter(current.ctx, min(max(time.Since(lastHealthy)/8, staleTimeout/8), staleTimeout)) == nil {
		var probe probeFunc
		if !current.isStale() {
			lastLive, probe = time.Now(), current.takeProbe()
			if current.runProbe(current.ctx, probe) == nil {
				lastHealthy = time.Now()
				continue
			}
		} else if time.Since(lastLive) < staleTimeout {
			continue
		}
		if successor := c.openSuccessor(current, probe); successor != nil {
			if !current.confirmRecovery(probe) {
				return successor
			}
			successor.endSession(context.Canceled)
		}
	}
	return nil
}

// openSuccessor returns a session with live nodes that has passed probe, or nil.
// The last candidate is current's own endpoint, which may be a load balancer.
func (c *Client) openSuccessor(current *session, probe probeFunc) *session {
	endpointCount := len(c.options.Endpoints)
	for offset := range endpointCount {
		const mustBeLive = true
		// current keeps raising the cursor, so a more distant node reaches only a fixed one. Each read waits for the rest.
		candidate, err := c.openSession(current.ctx, (current.endpointIndex+1+offset)%endpointCount, c.GetCursor(), mustBeLive)
		if err != nil {
			continue
		}
		if err = candidate.runProbe(current.ctx, probe); err == nil {
			return candidate
		}
		candidate.endSession(err)
	}
	return nil
}

// readFunc makes one unary read. A probe may call it concurrently, also after the read has returned.
type readFunc[Response any] func(context.Context, api.TidemarkClient, *api.ReadOptions) (Response, error)

// readWithRetry is callWithRetry for a unary read. Each node trims its history by itself, and a
// new replica has none, so a read of a trimmed state is also offered to the other endpoints.
func readWithRetry[Response any](ctx context.Context, c *Client, options []ReadOption, read readFunc[Response]) (Response, error) {
	return callWithLimitedRetry(ctx, c, &c.readRetries, func(s *session) (Response, error) {
		readOptions := c.buildReadOptions(s, options...)
		response, err := hedgeRead(ctx, s.readConnections[0], func(ctx context.Context) (Response, error) { return read(ctx, s.useReadConnection(0), readOptions) })
		s.recordIfUnavailable(err, func(ctx context.Context, probed *session) error {
			_, err := read(ctx, probed.useReadConnection(0), readOptions)
			return err
		})
		err = c.retryIfTrimmed(ctx, s, err, max(readOptions.AtCursor, readOptions.MinCursor), func(other *session) (err error) {
			response, err = read(ctx, other.useReadConnection(0), readOptions)
			return err
		})
		return response, err
	})
}

// hedgeRead calls read again after readSilenceTimeout of silence on c, and then at doubling intervals, until one call returns.
// An HTTP/2 load balancer can route a single call to a paused node. The earlier calls continue, because they may only be slow.
func hedgeRead[Response any](ctx context.Context, c *connection, read func(context.Context) (Response, error)) (Response, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type readResult struct {
		response Response
		err      error
	}
	var hedgedResult atomic.Pointer[readResult]
	repeatRead := func() {
		response, err := read(ctx)
		// These codes can be caused by the load of the earlier calls.
		if code := status.Code(err); ctx.Err() == nil && code != codes.ResourceExhausted && code != codes.Unavailable {
			hedgedResult.CompareAndSwap(nil, &readResult{response, err})
			cancel()
		}
	}
	stop := c.callAfterSilence(readSilenceTimeout, func() {
		for timeout := readSilenceTimeout; ctx.Err() == nil; timeout *= 2 {
			go repeatRead()
			waitForSilence(ctx, timeout, c.measureSilence())
		}
	})
	defer stop()
	response, err := read(ctx)
	if result := hedgedResult.Load(); err != nil && result != nil {
		return result.response, result.err
	}
	return response, err
}

// retryIfTrimmed returns nil if err says that the node of s has trimmed the requested history, and
// retry succeeds on another endpoint whose node has reached minCursor. Otherwise it returns err.
func (c *Client) retryIfTrimmed(ctx context.Context, s *session, err error, minCursor uint64, retry func(*session) error) error {
	endpointCount := len(c.options.Endpoints)
	for offset := 1; offset < endpointCount && status.Code(err) == codes.OutOfRange && c.addWorker(); offset++ {
		const mustBeLive = false
		other, openError := c.openSession(ctx, (s.endpointIndex+offset)%endpointCount, minCursor, mustBeLive)
		c.workers.Done()
		if openError != nil {
			continue
		}
		if retry(other) == nil {
			err = nil
		}
		other.endSession(context.Canceled)
	}
	return err
}

// getEndpointStatus calls GetStatus on a connection of its own, within connectTimeout.
// It accepts a node of the Client's cluster, and one that has not joined a cluster yet.
func (c *Client) getEndpointStatus(ctx context.Context, endpoint string) (*api.NodeStatus, error) {
	channel, err := c.dialEndpoint(endpoint, rpc.NewCredentials(c.options.TLS))
	if err != nil {
		return nil, err
	}
	defer channel.Close()
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	nodeStatus, err := api.NewTidemarkClient(channel).GetStatus(ctx, &api.GetStatusRequest{})
	if err != nil {
		err = convertStatus(err)
	} else if nodeStatus.ClusterId != "" {
		err = c.checkClusterID(nodeStatus.ClusterId)
	}
	if err != nil {
		return nil, fmt.Errorf("endpoint %s: %w", endpoint, err)
	}
	return nodeStatus, nil
}

// callWithRetry repeats a read until it succeeds, fails permanently or ctx ends.
func callWithRetry[Response any](
	ctx context.Context, c *Client, call func(*session) (Response, error),
) (Response, error) {
	return callWithLimitedRetry(ctx, c, new(retryLimiter), call)
}

// callWithLimitedRetry is callWithRetry with a limiter that calls share, and that delays each retry but the first.
func callWithLimitedRetry[Response any](
	ctx context.Context, c *Client, limiter *retryLimiter, call func(*session) (Response, error),
) (Response, error) {
	var none Response
	var firstRefusalTime, lastRefusalTime time.Time
	for isRetry := false; ; isRetry = true {
		s, err := c.awaitSession(ctx)
		if err != nil {
			return none, err
		}
		response, err := call(s)
		switch {
		case err == nil:
			if isRetry {
				limiter.recovered.Broadcast()
			}
			return response, nil
		case hasContextEnded(ctx):
			return none, context.Cause(ctx)
		case status.Code(err) == codes.FailedPrecondition && s.ctx.Err() == nil:
			// s has reached the Client's cluster, so a load balancer may have routed only this call to another one.
			if time.Since(lastRefusalTime) > maxRefusalInterval { // A watch is one call for its whole life.
				firstRefusalTime = time.Now()
			} else if time.Since(firstRefusalTime) >= foreignClusterTimeout {
				return none, convertStatus(err)
			}
			lastRefusalTime = time.Now()
		case !isTransient(s, err):
			return none, convertStatus(err)
		}
		var contextError error
		if isRetry {
			contextError = limiter.waitForRetry(ctx, s)
		} else {
			contextError = sleepWithJitter(ctx, retryDelay)
		}
		if contextError != nil {
			return none, fmt.Errorf("%w: %w", contextError, convertStatus(err))
		}
	}
}

// hasContextEnded also covers a deadline whose timer has not fired yet. The node has the same deadline, and can end the call first.
func hasContextEnded(ctx context.Context) bool {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && !time.Now().Before(deadline) {
		<-ctx.Done()
	}
	return ctx.Err() != nil
}

// isTransient reports whether a call that failed in s may succeed if repeated. Of these codes a node sends only
// Unavailable. gRPC reports the others if an HTTP/2 load balancer resets a stream, or ends it without a status.
func isTransient(s *session, err error) bool {
	return s.ctx.Err() != nil || slices.Contains([]codes.Code{codes.Unavailable, codes.Internal, codes.Canceled, codes.Unknown}, status.Code(err))
}

// sleepWithJitter waits for a random duration around mean, so that the clients
// of a failed node do not retry in step. It returns ctx's error if ctx ends.
func sleepWithJitter(ctx context.Context, mean time.Duration) error {
	clock.Sleep(ctx, clock.AddJitter(mean))
	return context.Cause(ctx)
}
