package netfault

import (
	"errors"
	"net"
	"sync"
	"time"
)

const (
	copyBufferSize = 256 << 10
	// lingerTimeout bounds how long a closed connection keeps delivering.
	lingerTimeout = 10 * time.Second
)

// conn applies a link to a socket.
type conn struct {
	net.Conn
	link *Link

	// outbound and inbound are nil until they are needed. A link without
	// delay uses the socket directly, so that it costs nothing until it is
	// blocked; from then on it queues writes, as a kernel would.
	mutex    sync.Mutex
	outbound *delayQueue
	inbound  *delayQueue

	closed    chan struct{}
	closeOnce sync.Once
}

func newConn(socket net.Conn, link *Link) (net.Conn, error) {
	c := &conn{Conn: socket, link: link, closed: make(chan struct{})}
	if link.delay == 0 {
		return c, nil
	}
	inbound, err := newDelayQueue(link.inbound, c.closed)
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	c.inbound = inbound
	go copyAndClose(inbound, socket)
	if _, err := c.getOutboundQueue(); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// getOutboundQueue returns nil if writes go directly to the socket.
func (c *conn) getOutboundQueue() (*delayQueue, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	select {
	case <-c.closed:
		return nil, net.ErrClosed
	default:
	}
	if c.outbound != nil || (c.link.delay == 0 && c.link.outbound.isOpen()) {
		return c.outbound, nil
	}
	outbound, err := newDelayQueue(c.link.outbound, c.closed)
	if err != nil {
		return nil, err
	}
	c.outbound = outbound
	go func() {
		copyAndClose(c.Conn, outbound)
		outbound.abortCalls()
	}()
	return outbound, nil
}

func (c *conn) Write(data []byte) (int, error) {
	outbound, err := c.getOutboundQueue()
	switch {
	case err != nil:
		return 0, err
	case outbound == nil:
		return c.Conn.Write(data)
	}
	return outbound.Write(data)
}

func (c *conn) Read(buffer []byte) (int, error) {
	if c.inbound != nil {
		return c.inbound.Read(buffer)
	}
	size, err := c.Conn.Read(buffer)
	if !c.link.inbound.waitUntilOpen(c.closed) {
		return 0, net.ErrClosed
	}
	return size, err
}

// Close returns at once. Queued bytes are still delivered, unless the link is
// blocked, and the peer sees the end of the stream after the link's delay.
func (c *conn) Close() (err error) {
	c.closeOnce.Do(func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		close(c.closed)
		if c.inbound != nil {
			c.inbound.abortCalls()
		}
		if c.outbound == nil {
			err = c.Conn.Close()
			return
		}
		// This fails only if the socket is already closed.
		_ = c.Conn.SetWriteDeadline(time.Now().Add(c.link.delay + lingerTimeout))
		err = c.outbound.Close()
	})
	return err
}

func (c *conn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	if c.inbound == nil {
		return c.Conn.SetReadDeadline(deadline)
	}
	c.inbound.setDeadline(&c.inbound.readDeadline, deadline)
	return nil
}

func (c *conn) SetWriteDeadline(deadline time.Time) error {
	outbound, err := c.getOutboundQueue()
	switch {
	case err != nil:
		return err
	case outbound == nil:
		return c.Conn.SetWriteDeadline(deadline)
	}
	outbound.setDeadline(&outbound.writeDeadline, deadline)
	return nil
}
