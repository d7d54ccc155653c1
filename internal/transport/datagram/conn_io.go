package datagram

import (
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/transport/datagram/session"
)

const (
	// heartbeatInterval keeps the TCP connection from idling for the 15 s after which the kernel sends a keepalive
	// probe. With TCP_USER_TIMEOUT, the loss of one probe ends the connection, whereas a frame is retransmitted.
	heartbeatInterval = 10 * time.Second
	// portChangeInterval leaves each port time for several probes in each direction.
	portChangeInterval = 2 * time.Second
)

// batchBuffer has room for a GSO batch, and for the datagram that begins the next.
type batchBuffer [maxBatchSize + session.DatagramSize]byte

var batchBuffers = sync.Pool{New: func() any { return new(batchBuffer) }}

// flushSession does what an input to the session has made due. It requires mutex.
func (c *Conn) flushSession() {
	if c.socket != nil && c.err == nil {
		now := getTime()
		if c.isDialer() && c.session.IsUDPBlocked() && now >= c.portChangeTime {
			c.portChangeTime = now + portChangeInterval
			c.endpoint.changePort(c)
		}
		if now >= c.session.GetDeadline() {
			c.sendDatagrams()
		}
		// A timer that fires early costs less than resetting it for each datagram.
		if deadline := c.session.GetDeadline(); deadline < c.timerDeadline {
			c.timerDeadline = deadline
			c.timer.Reset(deadline - now)
		}
	}
	c.openStripes()
	c.failSession(c.session.CheckInvariants())
	c.wakeWaiters()
}

// failSession ends the session, unless cause is nil. It requires mutex.
func (c *Conn) failSession(cause error) {
	if cause != nil && c.err == nil {
		c.err = cause
		c.stream.Close()
	}
}

// handleTimer leaves the same sessions to a goroutine as deliverDatagrams does.
func (c *Conn) handleTimer() {
	flushAndUnlock := func() {
		defer c.mutex.Unlock()
		c.timerDeadline = session.Never
		c.flushSession()
	}
	if !c.isBulk() && c.mutex.TryLock() {
		flushAndUnlock()
		return
	}
	go func() {
		c.mutex.Lock()
		flushAndUnlock()
	}()
}

func (c *Conn) sendHeartbeat() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err == nil {
		c.session.QueueHeartbeat()
		if getTime() > c.session.GetLastDataFrameTime()+heartbeatInterval {
			c.closeStripes()
		}
		c.wakeWaiters()
		c.heartbeat.Reset(heartbeatInterval)
	}
}

// sendDatagrams sends all datagrams that are due, in as few GSO batches as their sizes allow.
func (c *Conn) sendDatagrams() {
	buffer, now := batchBuffers.Get().(*batchBuffer), getTime()
	defer batchBuffers.Put(buffer)
	for pending := c.session.AppendDatagram(buffer[:0], now); len(pending) > 0; {
		datagramSize, batchSize := len(pending), len(pending)
		for {
			pending = c.session.AppendDatagram(pending, now)
			addedSize := len(pending) - batchSize
			if addedSize == 0 || addedSize > datagramSize || batchSize%datagramSize != 0 || batchSize == maxBatchLength*datagramSize {
				break
			}
			batchSize += addedSize
		}
		c.socket.sendBatch(pending[:batchSize], datagramSize, c.localIP, c.target)
		pending = append(buffer[:0], pending[batchSize:]...)
	}
}

// receiveDatagrams returns the handler of the messages among datagrams, or nil if there were none. It requires mutex.
func (c *Conn) receiveDatagrams(datagrams []receivedDatagram) (notified MessageHandler) {
	if c.err != nil {
		return nil
	}
	now := getTime()
	for _, datagram := range datagrams {
		verdict, err := c.session.ReceiveDatagram(datagram.data, now)
		c.failSession(err)
		// The dialer, or a NAT, may change the dialer's port.
		if verdict == session.AcceptedWithSource && !c.isDialer() {
			c.target = datagram.source
		}
		if verdict == session.AcceptedMessage && c.messageHandler != nil && !c.isClosed {
			c.messageHandler.AddMessage(c.session.GetMessage())
			notified = c.messageHandler
		}
	}
	c.flushSession()
	return notified
}
