package datagram

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/dosmark/tidemark/internal/platform/eventloop"
	"github.com/dosmark/tidemark/internal/transport/datagram/session"
)

// One socket holds 184 datagrams, or 10 ms of a busy stream, and the event loop can stall for longer than that. So
// a port has shardCount shards, each with shardSocketCount sockets. A session belongs to one shard,
// and the kernel moves on to the next of its sockets after each 1<<rotationShift of the session's datagrams.
const (
	shardCount       = 4
	rotationShift    = 5
	shardSocketCount = 256 >> rotationShift
	socketCount      = shardCount * shardSocketCount
)

// steeringProgram is classic BPF that returns the index of a datagram's socket.
var steeringProgram = []unix.SockFilter{
	{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 0}, // The first byte of the session's ID.
	{Code: unix.BPF_ALU | unix.BPF_MOD, K: shardCount},
	{Code: unix.BPF_ALU | unix.BPF_MUL, K: shardSocketCount},
	{Code: unix.BPF_MISC | unix.BPF_TAX},
	{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: uint32(len(session.ID{}))}, // The lowest byte of the datagram's number.
	{Code: unix.BPF_ALU | unix.BPF_RSH, K: rotationShift},
	{Code: unix.BPF_ALU | unix.BPF_ADD | unix.BPF_X},
	{Code: unix.BPF_RET | unix.BPF_A},
}

// port is a UDP port that many sessions share. It implements eventloop.Reader.
type port struct {
	sockets []*socket
	// conns maps a session.ID to its *Conn. An endpoint's ephemeral ports share it.
	conns *sync.Map
	// These belong to the goroutine that reads the port.
	received receiveBatch
	handlers []MessageHandler
}

func (e *Endpoint) openPort(address netip.AddrPort, conns *sync.Map) (*port, error) {
	// The first socket is bound exclusively, so that it cannot join the sockets of another process.
	first, err := openSocket(address.String(), false)
	if err != nil {
		return nil, err
	}
	p := &port{sockets: []*socket{first}, conns: conns}
	if e.wrapSocket != nil {
		if wrapped := e.wrapSocket(first.PacketConn); wrapped != first.PacketConn {
			first.PacketConn = wrapped
			go p.readWrapper(wrapped)
			return p, nil
		}
	}
	if err := p.startShards(first); err != nil {
		return nil, errors.Join(err, p.closeSockets())
	}
	return p, nil
}

func (p *port) startShards(first *socket) error {
	first.setOption(unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
	for len(p.sockets) < socketCount {
		added, err := openSocket(first.LocalAddr().String(), true)
		if err != nil {
			return err
		}
		p.sockets = append(p.sockets, added)
	}
	first.useDescriptor(func(descriptor int) {
		program := unix.SockFprog{Len: uint16(len(steeringProgram)), Filter: &steeringProgram[0]}
		_ = unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &program) // Without it, each peer has one socket.
	})
	for index, s := range p.sockets {
		s.setOption(unix.SOL_UDP, unix.UDP_GRO, 1)
		err := s.detachFromPoller()
		if err == nil {
			s.useDescriptor(func(descriptor int) { err = eventloop.AddSocket(descriptor, p, index) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ReadSocket implements eventloop.Reader.
func (p *port) ReadSocket(index int) (hasRoom bool) {
	p.sockets[index].useDescriptor(func(descriptor int) { getPacketReceiver().receivePackets(descriptor, &p.received) })
	return p.received.hasRoom()
}

func (p *port) readWrapper(wrapper net.PacketConn) {
	for buffer := make([]byte, session.MaxDatagramSize); ; {
		size, source, err := wrapper.ReadFrom(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		p.received.addPacket(buffer[:size], size, getAddrPort(source))
		p.HandleInput()
	}
}

// HandleInput implements eventloop.Reader. It gives each session its datagrams in the order in which
// they were sent. One that was left in another socket would look lost.
func (p *port) HandleInput() {
	rest := p.received.datagrams
	slices.SortFunc(rest, func(a, b receivedDatagram) int { return session.CompareDatagrams(a.data, b.data) })
	for len(rest) > 0 {
		id, count := session.ParseID(rest[0].data), 1
		for count < len(rest) && session.ParseID(rest[count].data) == id {
			count++
		}
		if c, exists := p.conns.Load(id); exists {
			p.handlers = append(p.handlers, c.(*Conn).deliverDatagrams(rest[:count]))
		}
		rest = rest[count:]
	}
	p.received.removeDatagrams()
	for _, handler := range p.handlers {
		if handler != nil {
			handler.HandleMessages()
		}
	}
	clear(p.handlers)
	p.handlers = p.handlers[:0]
}

// getSocket returns a socket to send on. All have the same address.
func (p *port) getSocket(index int) *socket { return p.sockets[index%len(p.sockets)] }

func (p *port) closeSockets() (err error) {
	for index, s := range p.sockets {
		s.useDescriptor(func(descriptor int) { eventloop.RemoveSocket(descriptor, p, index) })
		err = errors.Join(err, s.Close())
	}
	return err
}
