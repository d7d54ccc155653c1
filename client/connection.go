package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

// progressSize is the received data that counts like a heartbeat, which can queue behind it. It exceeds the
// pings of an HTTP/2 load balancer, which say nothing about the node.
const progressSize = 16 << 10

// connection is one connection of a session. Behind a load balancer each can
// reach another node, so each has a write stream as its own health probe.
type connection struct {
	channel *grpc.ClientConn
	stub    api.TidemarkClient
	// stream is nil until openStream. A healthy node sends a message on it at least every 500 ms.
	stream api.Tidemark_StreamWritesClient
	// isStale and epoch are the node's latest report.
	isStale    atomic.Bool
	epoch      atomic.Uint64
	startProbe sync.Once
	// progressTime is when receivedSize last passed a multiple of progressSize.
	receivedSize atomic.Int64
	progressTime atomic.Pointer[time.Time]
	transfers    rpc.TransferMeter
}

// measureSilence returns a function that reports the time since this call, without the time in which c was receiving
// a message. That message is the awaited response, or can delay it. Other traffic does not hide a silent
// stream, which an HTTP/2 load balancer may have routed to a paused node, unless it saturates the link.
func (c *connection) measureSilence() (getSilence func() time.Duration) {
	startTime, startDuration := time.Now(), c.transfers.GetDuration()
	return func() time.Duration { return time.Since(startTime) - (c.transfers.GetDuration() - startDuration) }
}

// callAfterSilence calls onSilence in its own goroutine once measureSilence reaches timeout, unless stop is called first.
func (c *connection) callAfterSilence(timeout time.Duration, onSilence func()) (stop func()) {
	getSilence := c.measureSilence()
	ctx, cancel := context.WithCancel(context.Background())
	timer := time.AfterFunc(timeout, func() {
		if waitForSilence(ctx, timeout, getSilence) {
			onSilence()
		}
	})
	return func() {
		cancel()
		timer.Stop()
	}
}

// waitForSilence returns true once getSilence reaches timeout, and false if ctx ends first.
func waitForSilence(ctx context.Context, timeout time.Duration, getSilence func() time.Duration) bool {
	for ctx.Err() == nil && getSilence() < timeout {
		clock.Sleep(ctx, timeout-getSilence())
	}
	return ctx.Err() == nil
}

func (c *connection) recordRead(size int) {
	if c.receivedSize.Add(int64(size))%progressSize < int64(size) {
		c.progressTime.Store(new(time.Now()))
	}
}

// newConnection returns a connection that opens on first use, and closes when ctx ends.
func (c *Client) newConnection(ctx context.Context, endpoint string) (*connection, error) {
	opened := new(connection)
	opened.progressTime.Store(new(time.Time))
	security := rpc.ObserveReads(rpc.NewCredentials(c.options.TLS), opened.recordRead)
	channel, err := c.dialEndpoint(endpoint, opened.transfers.WrapCredentials(security))
	if err != nil {
		return nil, err
	}
	c.workers.Go(func() {
		<-ctx.Done()
		channel.Close()
	})
	opened.channel, opened.stub = channel, api.NewTidemarkClient(channel)
	return opened, nil
}

// openStream returns the first header that satisfies isAwaited.
func (c *connection) openStream(ctx context.Context, isAwaited func(*api.Header) bool) (_ *api.Header, err error) {
	if c.stream, err = c.stub.StreamWrites(ctx); err != nil {
		return nil, convertStatus(err)
	}
	for {
		message, err := c.stream.Recv()
		if err != nil {
			return nil, convertStatus(err)
		}
		c.epoch.Store(message.GetEpoch())
		if c.isStale.Store(message.GetHeader().GetStale()); isAwaited(message.GetHeader()) {
			return message.GetHeader(), nil
		}
	}
}

// receiveMessages passes each further message of c's stream, which it opens if necessary, to handle,
// until the stream fails or c is silent for timeout. Time spent in handle does not count as silence.
func (s *session) receiveMessages(c *connection, timeout time.Duration, handle func(*api.WriteResultBatch) error) error {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	go s.endAfterSilence(c, timer, timeout)
	if c.stream == nil {
		if _, err := c.openStream(s.ctx, acceptAnyHeader); err != nil {
			return err
		}
	}
	go s.endAfterGoAway(c)
	for {
		message, err := c.stream.Recv()
		timer.Stop()
		if err != nil {
			return convertStatus(err)
		}
		if header := message.GetHeader(); header != nil {
			if header.ClusterId != "" && header.ClusterId != s.clusterID {
				return fmt.Errorf("a connection has reached cluster %s instead of %s", header.ClusterId, s.clusterID)
			}
			c.isStale.Store(header.GetStale())
			c.epoch.Store(message.GetEpoch())
		}
		if err := handle(message); err != nil {
			return err
		}
		timer.Reset(timeout)
	}
}

// endAfterSilence ends the session when timer fires, unless c has made progress within timeout.
func (s *session) endAfterSilence(c *connection, timer *time.Timer, timeout time.Duration) {
	for {
		select {
		case <-timer.C:
		case <-s.ctx.Done():
			return
		}
		if remaining := timeout - time.Since(*c.progressTime.Load()); remaining > 0 {
			timer.Reset(remaining)
		} else {
			s.endSession(fmt.Errorf("no response for %v", timeout))
		}
	}
}

// endAfterGoAway ends the session once the calls in flight have had time to finish. Streams outlive
// a GOAWAY, whereas gRPC dials again for new calls, which could then reach a node that has no probe.
func (s *session) endAfterGoAway(c *connection) {
	if c.channel.WaitForStateChange(s.ctx, connectivity.Ready) && clock.Sleep(s.ctx, silenceTimeout) {
		s.endSession(errors.New("the node asked for a new connection"))
	}
}
