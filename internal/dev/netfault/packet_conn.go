package netfault

import (
	"bytes"
	"math"
	"net"
	"sync"
	"time"
)

// maxQueuedDatagrams are in flight in each direction of a link: 230 MB/s at 100 ms.
const maxQueuedDatagrams = 1 << 14

type datagram struct {
	data    []byte
	address net.Addr
	dueAt   time.Time
}

// queueKey names one direction of a link. Each has its own queue, so that a datagram never waits for one with a longer delay.
type queueKey struct {
	link       *Link // nil for addresses without a link
	isOutbound bool
}

// packetConn applies links to both directions of a socket.
type packetConn struct {
	net.PacketConn
	findLink func(net.Addr) *Link
	// arrived holds the inbound datagrams that are due.
	arrived chan *datagram
	closed  chan struct{}

	mutex sync.Mutex
	// queues is nil after Close.
	queues     map[queueKey]chan *datagram
	forwarders sync.WaitGroup
}

// WrapPacketConn applies to each datagram the link that findLink returns for its remote address, if any.
// The datagrams of one link stay in order. The result does not support deadlines.
func WrapPacketConn(socket net.PacketConn, findLink func(net.Addr) *Link) net.PacketConn {
	c := &packetConn{
		PacketConn: socket, findLink: findLink, queues: map[queueKey]chan *datagram{},
		arrived: make(chan *datagram, maxQueuedDatagrams), closed: make(chan struct{}),
	}
	go c.receiveDatagrams()
	return c
}

// offerDatagram drops next if queue is full, as a network would.
func offerDatagram(queue chan<- *datagram, next *datagram) {
	select {
	case queue <- next:
	default:
	}
}

func (c *packetConn) queueDatagram(data []byte, address net.Addr, isOutbound bool) error {
	key, dueAt, isDelivered := queueKey{c.findLink(address), isOutbound}, time.Time{}, true
	if key.link != nil {
		direction := key.link.inbound
		if isOutbound {
			direction = key.link.outbound
		}
		dueAt, isDelivered = direction.scheduleDatagram(len(data))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	queue, err := c.getQueue(key)
	if err == nil && isDelivered {
		offerDatagram(queue, &datagram{bytes.Clone(data), address, dueAt})
	}
	return err
}

// getQueue starts the queue of key on its first use. It requires mutex.
func (c *packetConn) getQueue(key queueKey) (chan<- *datagram, error) {
	if c.queues == nil {
		return nil, net.ErrClosed
	}
	if c.queues[key] == nil {
		timer, err := newPreciseTimer()
		if err != nil {
			return nil, err
		}
		queue := make(chan *datagram, maxQueuedDatagrams)
		c.queues[key] = queue
		c.forwarders.Go(func() { c.forwardDatagrams(queue, timer, key.isOutbound) })
	}
	return c.queues[key], nil
}

func (c *packetConn) forwardDatagrams(queue <-chan *datagram, timer *preciseTimer, isOutbound bool) {
	defer timer.closeDescriptor()
	for next := range queue {
		if timer.sleepUntil(next.dueAt) != nil {
			continue
		}
		if isOutbound {
			_, _ = c.PacketConn.WriteTo(next.data, next.address) // An error is a lost datagram.
		} else {
			offerDatagram(c.arrived, next)
		}
	}
}

func (c *packetConn) WriteTo(data []byte, address net.Addr) (int, error) {
	if err := c.queueDatagram(data, address, true); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (c *packetConn) receiveDatagrams() {
	for buffer := make([]byte, math.MaxUint16); ; {
		size, address, err := c.PacketConn.ReadFrom(buffer)
		if err != nil {
			return
		}
		_ = c.queueDatagram(buffer[:size], address, false) // An error is a lost datagram.
	}
}

func (c *packetConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	select {
	case next := <-c.arrived:
		return copy(buffer, next.data), next.address, nil
	case <-c.closed:
		return 0, nil, net.ErrClosed
	}
}

// Close closes the socket once the queued datagrams have arrived.
func (c *packetConn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.queues == nil {
		return nil
	}
	for _, queue := range c.queues {
		close(queue)
	}
	c.queues = nil
	close(c.closed)
	go func() {
		c.forwarders.Wait()
		c.PacketConn.Close()
	}()
	return nil
}
