package netfault

import (
	"bytes"
	"math"
	"net"
	"sync"
	"time"
)

// maxQueuedDatagrams are in flight in each direction of a socket: 230 MB/s at 100 ms.
const maxQueuedDatagrams = 1 << 14

type datagram struct {
	data    []byte
	address net.Addr
	dueAt   time.Time
}

// packetConn applies links to both directions of a socket.
type packetConn struct {
	net.PacketConn
	findLink func(net.Addr) *Link
	// Datagrams pass from inbound to arrived when they are due.
	outbound, inbound, arrived chan *datagram
	closed                     chan struct{}
	closeOnce                  sync.Once
}

// WrapPacketConn applies to each datagram the link that findLink returns for its remote address, if any.
// Datagrams stay in order, so a socket should have one peer. The result does not support deadlines.
func WrapPacketConn(socket net.PacketConn, findLink func(net.Addr) *Link) (net.PacketConn, error) {
	sendTimer, err := newPreciseTimer()
	if err != nil {
		return nil, err
	}
	receiveTimer, err := newPreciseTimer()
	if err != nil {
		sendTimer.closeDescriptor()
		return nil, err
	}
	c := &packetConn{PacketConn: socket, findLink: findLink, closed: make(chan struct{})}
	for _, queue := range []*chan *datagram{&c.outbound, &c.inbound, &c.arrived} {
		*queue = make(chan *datagram, maxQueuedDatagrams)
	}
	go c.sendDatagrams(sendTimer)
	go c.receiveDatagrams()
	go c.deliverDatagrams(receiveTimer)
	return c, nil
}

// offerDatagram drops next if queue is full, as a network would.
func offerDatagram(queue chan<- *datagram, next *datagram) {
	select {
	case queue <- next:
	default:
	}
}

func (c *packetConn) queueDatagram(queue chan *datagram, data []byte, address net.Addr) {
	var dueAt time.Time
	if link := c.findLink(address); link != nil {
		var isDelivered bool
		direction := link.inbound
		if queue == c.outbound {
			direction = link.outbound
		}
		if dueAt, isDelivered = direction.scheduleDatagram(len(data)); !isDelivered {
			return
		}
	}
	offerDatagram(queue, &datagram{bytes.Clone(data), address, dueAt})
}

func (c *packetConn) WriteTo(data []byte, address net.Addr) (int, error) {
	select {
	case <-c.closed:
		return 0, net.ErrClosed
	default:
		c.queueDatagram(c.outbound, data, address)
		return len(data), nil
	}
}

// sendDatagrams closes the socket once the datagrams from before Close have arrived.
func (c *packetConn) sendDatagrams(timer *preciseTimer) {
	defer timer.closeDescriptor()
	defer c.PacketConn.Close()
	for {
		select {
		case next := <-c.outbound:
			if timer.sleepUntil(next.dueAt) == nil {
				_, _ = c.PacketConn.WriteTo(next.data, next.address) // An error is a lost datagram.
			}
		case <-c.closed:
			if len(c.outbound) == 0 {
				return
			}
		}
	}
}

func (c *packetConn) receiveDatagrams() {
	defer close(c.inbound)
	for buffer := make([]byte, math.MaxUint16); ; {
		size, address, err := c.PacketConn.ReadFrom(buffer)
		if err != nil {
			return
		}
		c.queueDatagram(c.inbound, buffer[:size], address)
	}
}

func (c *packetConn) deliverDatagrams(timer *preciseTimer) {
	defer timer.closeDescriptor()
	for next := range c.inbound {
		if timer.sleepUntil(next.dueAt) == nil {
			offerDatagram(c.arrived, next)
		}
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

func (c *packetConn) Close() error {
	c.closeOnce.Do(func() { close(c.closed) })
	return nil
}
