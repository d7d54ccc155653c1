package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

const (
	// retryDelay is the mean pause before a call is repeated.
	retryDelay = 50 * time.Millisecond
	// Each further pause of one call grows by retryDelayFactor, up to maxRetryDelay, or to liveRetryDelay on a live node.
	liveRetryDelay   = 500 * time.Millisecond
	retryDelayFactor = 4
	maxRetryDelay    = 10 * time.Second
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
	if s != nil && s.isStale() { // Even a single endpoint may be a load balancer.
		s.firstSearch, s.endFirstSearch = context.WithCancel(s.ctx)
	}
	for s != nil {
		if s.clusterID != "" {
			c.clusterID.Store(new(s.clusterID)) // openSession has compared it with any earlier value.
		}
		c.observeCursor(s.openingCursor)
		c.publishSession(s, nil)
		successor := c.runSession(s)
		if errors.Is(context.Cause(s.ctx), errReadDialTimeout) {
			c.readDialTimeout.Store(min(2*c.readDialTimeout.Load(), int64(maxReadDialTimeout)))
		} else {
			c.readDialTimeout.Store(int64(readSilenceTimeout))
		}
		switch {
		case successor != nil:
		case s.isRenewed():
			successor = c.connectAny(s.endpointIndex)
		case sleepWithJitter(c.lifetime, retryDelay) == nil:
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
	tasks.Go(func() { s.carryWrites(c.writes) })
	tasks.Go(func() {
		if successor = c.findLiveSuccessor(s); successor != nil {
			s.endSession(errStale)
		}
	})
	<-s.ctx.Done()
	s.ended.Store(true)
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
		} else if time.Since(lastLive) < staleTimeout && !current.isHoldingWrites() {
			continue
		}
		if successor := c.openSuccessor(current, probe); successor != nil {
			if !current.confirmRecovery(probe) {
				return successor
			}
			successor.endSession(context.Canceled)
		}
		current.releaseWrites()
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
