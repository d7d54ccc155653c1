package datagram

import "sync"

// inbox passes the datagrams of a session to a goroutine of its own, so that the event loop never waits for the session's
// sender. A bulk session always uses it, because the bursts that its acks release would delay every other session.
type inbox struct {
	mutex     sync.Mutex
	received  receiveBatch
	isRunning bool
	// taken belongs to the goroutine.
	taken receiveBatch
}

// deliverDatagrams never blocks. It returns the result of receiveDatagrams, or nil if it has queued the datagrams.
func (c *Conn) deliverDatagrams(datagrams []receivedDatagram) MessageHandler {
	c.inbox.mutex.Lock()
	if !c.inbox.isRunning && !c.isBulk() && c.mutex.TryLock() {
		c.inbox.mutex.Unlock()
		defer c.mutex.Unlock()
		return c.receiveDatagrams(datagrams)
	}
	defer c.inbox.mutex.Unlock()
	for _, datagram := range datagrams {
		if c.inbox.received.hasRoom() { // A full socket would drop the rest too.
			c.inbox.received.addPacket(datagram.data, len(datagram.data), datagram.source)
		}
	}
	if !c.inbox.isRunning {
		c.inbox.isRunning = true
		go c.runInbox()
	}
	return nil
}

func (c *Conn) runInbox() {
	for c.inbox.takeDatagrams() {
		c.mutex.Lock()
		handler := c.receiveDatagrams(c.inbox.taken.datagrams)
		c.mutex.Unlock()
		if handler != nil {
			handler.HandleMessages()
		}
	}
}

// takeDatagrams moves the received datagrams to taken. If there are none, it returns false, and the goroutine must end.
func (i *inbox) takeDatagrams() bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.taken.removeDatagrams()
	i.received, i.taken = i.taken, i.received
	i.isRunning = len(i.taken.datagrams) > 0
	return i.isRunning
}
