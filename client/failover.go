package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/platform/clock"
)

const (
	// retryDelay is the mean pause before a call is repeated.
	retryDelay = 50 * time.Millisecond
	// maxReconnectDelay caps the pause between rounds over all endpoints.
	maxReconnectDelay = time.Second
	// staleTimeout is how long a node may be stale before the Client looks for a
	// live one. It exceeds a writer failover, during which every node is stale.
	staleTimeout = 2 * time.Second
)

var errStale = errors.New("the node is stale and another is live")

// maintainSession keeps one session open until the Client's lifetime ends.
func (c *Client) maintainSession() {
	s := c.connectAny(0)
	for s != nil {
		if c.options.ClusterID == "" {
			c.options.ClusterID = s.clusterID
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
		close(c.sessionOpened)
		c.sessionOpened = make(chan struct{})
	}
}

// runSession carries writes until the session ends. It returns a successor if
// the session ended in favour of a live node.
func (c *Client) runSession(s *session) (successor *session) {
	var tasks sync.WaitGroup
	tasks.Go(func() { c.writes.sendBatches(s) })
	tasks.Go(func() {
		if successor = c.findLiveSuccessor(s); successor != nil {
			s.cancel(errStale)
		}
	})
	s.closeConnections(s.receiveWriteResults(c.writes.handleResults))
	c.publishSession(nil, fmt.Errorf("endpoint %s: %w", s.endpoint, context.Cause(s.ctx)))
	tasks.Wait()
	c.writes.requeueUnanswered()
	for _, stream := range s.getStreams {
		stream.closeQueue()
	}
	return successor
}

// connectAny tries the endpoints in turn until one opens. It returns nil when
// the Client's lifetime ends, and ends it if only other clusters are reachable.
func (c *Client) connectAny(firstIndex int) *session {
	endpointCount := len(c.options.Endpoints)
	for delay := retryDelay; ; delay = min(2*delay, maxReconnectDelay) {
		var clusterError error
		for offset := range endpointCount {
			s, err := c.openSession(c.lifetime, (firstIndex+offset)%endpointCount)
			if err == nil {
				return s
			}
			c.publishSession(nil, err)
			if errors.Is(err, ErrClusterChanged) {
				clusterError = err
			}
		}
		if clusterError != nil {
			c.terminate(clusterError)
		}
		if sleepWithJitter(c.lifetime, delay) != nil {
			return nil
		}
	}
}

// findLiveSuccessor returns a session with a live node once current's node has
// stayed stale, or nil when current ends. A stale node still serves reads, so it
// is kept while there is no better one.
func (c *Client) findLiveSuccessor(current *session) *session {
	endpointCount := len(c.options.Endpoints)
	lastLive := time.Now()
	for sleepWithJitter(current.ctx, staleTimeout/4) == nil {
		if !current.stale.Load() {
			lastLive = time.Now()
		}
		if time.Since(lastLive) < staleTimeout {
			continue
		}
		for offset := 1; offset < endpointCount; offset++ {
			candidate, err := c.openSession(current.ctx, (current.endpointIndex+offset)%endpointCount)
			if err != nil {
				continue
			}
			if !candidate.stale.Load() {
				return candidate
			}
			candidate.closeConnections(nil)
		}
		lastLive = time.Now()
	}
	return nil
}

// callWithRetry repeats a read until it succeeds, fails permanently or ctx ends.
func callWithRetry[Response any](
	ctx context.Context, c *Client, call func(*session) (Response, error),
) (Response, error) {
	var none Response
	for {
		s, err := c.awaitSession(ctx)
		if err != nil {
			return none, err
		}
		response, err := call(s)
		switch {
		case err == nil:
			return response, nil
		case ctx.Err() != nil:
			return none, context.Cause(ctx)
		case !isTransient(s, err):
			return none, convertStatus(err)
		}
		if contextError := sleepWithJitter(ctx, retryDelay); contextError != nil {
			return none, fmt.Errorf("%w: %w", contextError, convertStatus(err))
		}
	}
}

// isTransient reports whether a call that failed in s may succeed if repeated.
func isTransient(s *session, err error) bool {
	return s.ctx.Err() != nil || status.Code(err) == codes.Unavailable
}

// sleepWithJitter waits for a random duration around mean, so that the clients
// of a failed node do not retry in step. It returns ctx's error if ctx ends.
func sleepWithJitter(ctx context.Context, mean time.Duration) error {
	clock.Sleep(ctx, clock.AddJitter(mean))
	return context.Cause(ctx)
}
