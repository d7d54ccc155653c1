package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

// readFunc makes one unary read. A probe may call it concurrently, also after the read has returned.
type readFunc[Response any] func(context.Context, api.TidemarkClient, *api.ReadOptions) (Response, error)

// readWithRetry is callWithRetry for a unary read. Each node trims its history by itself, and a
// new replica has none, so a read of a trimmed state is also offered to the other endpoints.
func readWithRetry[Response any](ctx context.Context, c *Client, options []ReadOption, read readFunc[Response]) (Response, error) {
	return callWithRetry(ctx, c, func(s *session) (Response, error) {
		readOptions := c.buildReadOptions(s, options...)
		response, err := read(ctx, s.useReadConnection(0), readOptions)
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
	channel, err := c.dialEndpoint(endpoint, rpc.NewCredentials(c.options.TLS), func() {})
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
	var none Response
	var firstRefusalTime, lastRefusalTime time.Time
	for delay := retryDelay; ; delay = min(retryDelayFactor*delay, maxRetryDelay) {
		s, err := c.awaitSession(ctx)
		if err != nil {
			return none, err
		}
		response, err := call(s)
		switch {
		case err == nil:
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
		if contextError := s.waitForRetry(ctx, delay); contextError != nil {
			return none, fmt.Errorf("%w: %w", contextError, convertStatus(err))
		}
	}
}

// waitForRetry sleeps for about delay, or until s ends. A live heartbeat shortens the delay to liveRetryDelay. So the reads
// that a stale node refuses for a whole outage add little load, and still recover with the node. It returns ctx's error if ctx ends.
func (s *session) waitForRetry(ctx context.Context, delay time.Duration) error {
	sleepUntil := func(duration time.Duration, wakeup <-chan struct{}) {
		select {
		case <-time.After(clock.AddJitter(duration)):
		case <-wakeup:
		case <-s.ctx.Done():
		case <-ctx.Done():
		}
	}
	liveHeartbeat := s.liveHeartbeat.GetChannel()
	sleepUntil(min(delay, liveRetryDelay), nil)
	if delay > liveRetryDelay {
		sleepUntil(delay-liveRetryDelay, liveHeartbeat)
	}
	return context.Cause(ctx)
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
