package datagram

import (
	"cmp"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/eventloop"
	"github.com/dosmark/tidemark/internal/transport/datagram/congestion"
	"github.com/dosmark/tidemark/internal/transport/datagram/session"
)

// lingerTimeout bounds how long a closed connection keeps delivering what was written.
const lingerTimeout = 5 * time.Second

// Conn is a reliable, ordered net.Conn: a session.Session joined to a TCP
// connection, a UDP socket and a timer. It ends when the TCP connection does,
// which is how each end learns at once that the other's process has ended.
type Conn struct {
	endpoint *Endpoint
	stream   net.Conn
	// dialedAddress is empty on the accepting end.
	dialedAddress string
	localIP       netip.Addr
	localHello    hello
	dialStripe    DialFunc
	inbox         inbox

	mutex       sync.Mutex
	session     *session.Session
	remoteHello *hello // nil until it has arrived
	// socket is nil before Authenticate, and on an endpoint that could not open one.
	socket *socket
	target netip.AddrPort
	// portChangeTime is the earliest time at which a dialer whose UDP is blocked tries another port.
	portChangeTime time.Duration
	// timer fires at timerDeadline, which is at or before the session's deadline.
	timer         *eventloop.Timer
	timerDeadline time.Duration
	heartbeat     *time.Timer
	readers       waitQueue
	writers       waitQueue
	// hasFrame wakes the senders on the TCP connections of each session.Role, in turn.
	hasFrame [2]sync.Cond
	stripes  []*frameStream
	// stripeDialTime is the earliest time to dial stripes.
	stripeDialTime time.Duration
	isClosed       bool
	// isCorked delays the send of a Write until the end of a corkedConn's.
	isCorked bool
	// messageHandler is nil until SetMessageHandler.
	messageHandler MessageHandler
	messageBuffer  []byte
	// err is why the session has ended, or nil.
	err error
}

// waitQueue is a condition variable with a deadline.
type waitQueue struct {
	sync.Cond
	deadline time.Time
	timer    *time.Timer
}

func (q *waitQueue) setDeadline(deadline time.Time) error {
	q.L.Lock()
	defer q.L.Unlock()
	if q.timer != nil {
		q.timer.Stop()
	}
	q.deadline = deadline
	if !deadline.IsZero() {
		q.timer = time.AfterFunc(time.Until(deadline), func() {
			q.L.Lock()
			defer q.L.Unlock()
			q.Broadcast()
		})
	}
	return nil
}

func (q *waitQueue) isExpired() bool { return !q.deadline.IsZero() && time.Until(q.deadline) <= 0 }

func getTime() time.Duration { return clock.System{}.GetElapsed() }

func (e *Endpoint) newConn(stream net.Conn, dialedAddress string, localHello hello, remoteHello *hello) *Conn {
	c := &Conn{
		endpoint: e, stream: stream, dialedAddress: dialedAddress, localHello: localHello, remoteHello: remoteHello,
		localIP: getAddrPort(stream.LocalAddr()).Addr(), target: getAddrPort(stream.RemoteAddr()), timerDeadline: session.Never,
	}
	c.session = session.New(session.Options{IsDialer: c.isDialer(), Class: localHello.getClass(), Counters: &e.counters})
	c.readers.L, c.writers.L = &c.mutex, &c.mutex
	c.hasFrame[session.Primary].L, c.hasFrame[session.Stripe].L = &c.mutex, &c.mutex
	c.timer = eventloop.NewTimer(c.handleTimer)
	c.heartbeat = time.AfterFunc(session.Never, c.sendHeartbeat)
	return c
}

func (c *Conn) startPrimary() {
	c.heartbeat.Reset(heartbeatInterval)
	go c.sendFrames(&frameStream{Conn: c.stream, role: session.Primary}, c.localHello[:])
	go func() { c.endSession(c.receivePrimary()) }()
}

func (c *Conn) isDialer() bool { return c.dialedAddress != "" }

func (c *Conn) isBulk() bool { return c.localHello.getClass() == congestion.Bulk }

// Authenticate lets the connection use UDP. Until then it carries only a few kilobytes, for a handshake.
// Both ends pass the secret of that handshake. With an empty one, whoever can read the TCP connection can forge datagrams.
func (c *Conn) Authenticate(secret []byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.remoteHello == nil && c.err == nil {
		c.readers.Wait()
	}
	if c.err != nil {
		return c.err
	}
	dialerHello, acceptorHello := c.localHello, *c.remoteHello
	if !c.isDialer() {
		dialerHello, acceptorHello = acceptorHello, dialerHello
	}
	if err := c.endpoint.registerConn(c, slices.Concat(secret, dialerHello[:], acceptorHello[:])); err != nil {
		return err
	}
	c.flushSession()
	return nil
}

// Read implements net.Conn. It returns io.EOF only after all bytes that the peer has written.
func (c *Conn) Read(buffer []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for {
		switch {
		case c.isClosed:
			return 0, net.ErrClosed
		case c.readers.isExpired():
			return 0, os.ErrDeadlineExceeded
		case c.session.IsReadable():
			size := c.session.ReadBytes(buffer)
			c.wakeWaiters()
			return size, nil
		case c.err != nil:
			return 0, c.err
		}
		c.readers.Wait()
	}
}

// Write implements net.Conn. It sends on the caller's goroutine whatever the pacer lets pass.
func (c *Conn) Write(data []byte) (size int, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for size < len(data) {
		switch {
		case c.isClosed:
			return size, net.ErrClosed
		case c.err == io.EOF: //nolint:errorlint // ErrNoHello may wrap io.EOF, and must be returned.
			return size, io.ErrClosedPipe
		case c.err != nil:
			return size, c.err
		case c.writers.isExpired():
			return size, os.ErrDeadlineExceeded
		case c.session.IsWritable():
			size += c.session.WriteBytes(data[size:])
			if !c.isCorked || !c.session.IsWritable() {
				c.flushSession()
			}
		default:
			c.writers.Wait()
		}
	}
	return size, nil
}

// Close returns at once. The peer reads what was written, and then closes the TCP connection.
func (c *Conn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed {
		c.isClosed = true
		c.session.CloseStream(getTime())
		_ = c.stream.SetDeadline(time.Now().Add(lingerTimeout)) // It fails only if the stream is closed.
		c.wakeWaiters()
	}
	return nil
}

// endSession releases the connection's resources. Bytes that have arrived remain readable.
func (c *Conn) endSession(cause error) {
	c.mutex.Lock()
	c.err = cmp.Or(c.err, cause)
	c.timer.Stop()
	c.heartbeat.Stop()
	c.session.ReleasePath()
	c.closeStripes()
	c.wakeWaiters()
	c.mutex.Unlock()
	c.stream.Close()
	c.endpoint.unregisterConn(c)
}

// wakeWaiters requires mutex.
func (c *Conn) wakeWaiters() {
	hasEnded := c.isClosed || c.err != nil
	if hasEnded || c.session.IsReadable() {
		c.readers.Broadcast()
	}
	if hasEnded || c.session.IsWritable() {
		c.writers.Broadcast()
	}
	if hasEnded || c.session.HasFrame(session.Primary) {
		c.hasFrame[session.Primary].Signal()
	}
	if len(c.stripes) > 0 && c.session.HasFrame(session.Stripe) {
		c.hasFrame[session.Stripe].Signal()
	}
}

// LocalAddr returns that of the TCP connection.
func (c *Conn) LocalAddr() net.Addr { return c.stream.LocalAddr() }

// RemoteAddr returns that of the TCP connection, in a form that GetConn recognizes.
func (c *Conn) RemoteAddr() net.Addr { return remoteAddress{c.stream.RemoteAddr(), c} }

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(deadline time.Time) error { return c.readers.setDeadline(deadline) }

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(deadline time.Time) error { return c.writers.setDeadline(deadline) }
