package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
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
	// transportLifetime ends at the first dial after pinTransport, through endTransport.
	transportLifetime context.Context
	endTransport      atomic.Pointer[context.CancelFunc]
	// caller is the node's name for this client, or empty. It is set before the session is used.
	caller string
	// progressTime is when receivedSize last passed a multiple of progressSize.
	receivedSize atomic.Int64
	progressTime atomic.Pointer[time.Time]
}

func (c *connection) recordRead(size int) {
	if c.receivedSize.Add(int64(size))%progressSize < int64(size) {
		c.progressTime.Store(new(time.Now()))
	}
}

// pinTransport declares that the probe uses the current transport of the channel. No dial may be in progress.
func (c *connection) pinTransport(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	c.transportLifetime = ctx
	c.endTransport.Store(&cancel)
}

func (c *connection) recordDial() {
	if cancel := c.endTransport.Load(); cancel != nil {
		(*cancel)()
	}
}

// newConnection returns a connection that opens on first use, and closes when ctx ends.
func (c *Client) newConnection(ctx context.Context, endpoint string, options ...grpc.DialOption) (*connection, error) {
	opened := new(connection)
	opened.progressTime.Store(new(time.Time))
	security := rpc.ObserveReads(rpc.NewCredentials(c.options.TLS), opened.recordRead)
	channel, err := c.dialEndpoint(endpoint, security, opened.recordDial, options...)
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

// waitUntilReady dials until the handshakes have succeeded, and pins that transport. It returns false if they have not within timeout, or lifetime ends.
func (c *connection) waitUntilReady(lifetime context.Context, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(lifetime, timeout)
	defer cancel()
	for state := c.channel.GetState(); state != connectivity.Ready; state = c.channel.GetState() {
		c.channel.Connect()
		if !c.channel.WaitForStateChange(ctx, state) {
			return false
		}
	}
	c.pinTransport(lifetime)
	return true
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
		c.caller = cmp.Or(c.caller, message.GetCaller())
		if c.isStale.Store(message.GetHeader().GetStale()); isAwaited(message.GetHeader()) {
			return message.GetHeader(), nil
		}
	}
}

// receiveMessages passes each further message of a stream of c, or of a new one if stream is nil, to handle,
// until the stream fails or c is silent for timeout. Time spent in handle does not count as silence.
// It returns nil if the node ends a further write stream, which it does after the last result.
func (s *session) receiveMessages(c *connection, stream api.Tidemark_StreamWritesClient, timeout time.Duration, handle func(*api.WriteResultBatch) error) error {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	go s.endAfterSilence(ctx, c, timer, timeout)
	if stream == nil {
		if _, err := c.openStream(s.ctx, acceptAnyHeader); err != nil {
			return err
		}
		stream = c.stream
	}
	if stream == c.stream {
		go s.endAfterGoAway(c)
	}
	for {
		message, err := stream.Recv()
		timer.Stop()
		if errors.Is(err, io.EOF) && stream != c.stream {
			return nil
		}
		if err != nil {
			return convertStatus(err)
		}
		if header := message.GetHeader(); header != nil {
			if header.ClusterId != "" && header.ClusterId != s.clusterID {
				return fmt.Errorf("a connection has reached cluster %s instead of %s", header.ClusterId, s.clusterID)
			}
			if c.isStale.Store(header.GetStale()); c == s.writeConnection && !header.GetStale() {
				s.releaseWrites()
			}
			c.epoch.Store(message.GetEpoch())
		}
		if err := handle(message); err != nil {
			return err
		}
		timer.Reset(timeout)
	}
}

// endAfterSilence ends the session when timer fires, unless c has made progress within timeout.
func (s *session) endAfterSilence(ctx context.Context, c *connection, timer *time.Timer, timeout time.Duration) {
	for {
		select {
		case <-timer.C:
		case <-ctx.Done():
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
	c.channel.WaitForStateChange(c.transportLifetime, connectivity.Ready) // The channel may be ready again already, after another dial.
	if clock.Sleep(s.ctx, silenceTimeout) {
		s.endSession(errGoAway)
	}
}
