package datagram

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/dosmark/tidemark/internal/transport/datagram/session"
)

const (
	// socketBufferSize is the most that an untuned host grants, so all hosts behave alike.
	socketBufferSize = 208 << 10
	// A GSO batch is consecutive datagrams of one size, of which the last may be shorter.
	// Generic segmentation offload passes it through the kernel as one packet of less than maxPacketSize.
	maxBatchLength = 52
	maxBatchSize   = maxBatchLength * session.DatagramSize
	maxPacketSize  = 64 << 10
)

// socket sends and receives batches of datagrams. It ignores errors, which to a session are packet loss.
type socket struct {
	net.PacketConn
	// udp and raw are nil if the PacketConn is a wrapper, which takes one datagram at a time.
	udp *net.UDPConn
	raw syscall.RawConn
}

func openSocket(address string, sharesPort bool) (*socket, error) {
	opened := &socket{}
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		opened.raw = raw
		if sharesPort {
			opened.setOption(unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
		}
		return nil
	}}
	bound, err := config.ListenPacket(context.Background(), "udp", address)
	if err != nil {
		return nil, err
	}
	opened.PacketConn, opened.udp = bound, bound.(*net.UDPConn)
	opened.setOption(unix.SOL_SOCKET, unix.SO_RCVBUF, socketBufferSize)
	opened.setOption(unix.SOL_SOCKET, unix.SO_SNDBUF, socketBufferSize)
	// Never fragment, and ignore ICMP, which anyone can forge: every datagram fits the least MTU of IPv6.
	opened.setOption(unix.SOL_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
	opened.setOption(unix.SOL_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE)
	return opened, nil
}

// useDescriptor does nothing if the socket is closed.
func (s *socket) useDescriptor(use func(descriptor int)) {
	_ = s.raw.Control(func(descriptor uintptr) { use(int(descriptor)) })
}

// setOption ignores an option that the kernel or the address family lacks.
func (s *socket) setOption(level, option, value int) {
	s.useDescriptor(func(descriptor int) { _ = unix.SetsockoptInt(descriptor, level, option, value) })
}

// sendBatch sends batch in datagrams of datagramSize. The source matters on a socket that is bound to all addresses of its host.
//
// It never blocks, since its caller may be the reader of other sessions. A full send buffer drops the datagrams, as a full queue would.
func (s *socket) sendBatch(batch []byte, datagramSize int, source netip.Addr, target netip.AddrPort) {
	if s.udp == nil {
		for datagram := range slices.Chunk(batch, datagramSize) {
			_, _ = s.WriteTo(datagram, net.UDPAddrFromAddrPort(target))
		}
		return
	}
	control, address := encodeSource(source), encodeSocketAddress(target)
	s.useDescriptor(func(descriptor int) {
		if len(batch) > datagramSize {
			err := unix.Sendmsg(descriptor, batch, append(encodeSegmentSize(datagramSize), control...), address, unix.MSG_DONTWAIT)
			if err == nil || errors.Is(err, unix.EAGAIN) { // A device without checksum offload refuses a GSO batch.
				return
			}
		}
		for datagram := range slices.Chunk(batch, datagramSize) {
			_ = unix.Sendmsg(descriptor, datagram, control, address, unix.MSG_DONTWAIT)
		}
	})
}

// encodeSocketAddress returns an IPv4 address unmapped, which Linux accepts on an IPv6 socket too.
func encodeSocketAddress(address netip.AddrPort) unix.Sockaddr {
	if address.Addr().Is4() {
		return &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}
	}
	return &unix.SockaddrInet6{Addr: address.Addr().As16(), Port: int(address.Port())}
}

func encodeSource(source netip.Addr) []byte {
	if source.Is4() {
		return unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: source.As4()})
	}
	return unix.PktInfo6(&unix.Inet6Pktinfo{Addr: source.As16()})
}

func encodeSegmentSize(size int) []byte {
	message := make([]byte, unix.CmsgSpace(2))
	header := (*unix.Cmsghdr)(unsafe.Pointer(&message[0]))
	header.Level, header.Type = unix.SOL_UDP, unix.UDP_SEGMENT
	header.SetLen(unix.CmsgLen(2))
	binary.NativeEndian.PutUint16(message[unix.CmsgLen(0):], uint16(size))
	return message
}

// receiveBatch holds datagrams that were received together.
type receiveBatch struct {
	buffer    []byte
	datagrams []receivedDatagram
	control   [32]byte
}

type receivedDatagram struct {
	data   []byte
	source netip.AddrPort
}

// receivePacket adds a datagram or a GSO batch from a socket, and reports whether one was waiting.
func (i *receiveBatch) receivePacket(descriptor int) bool {
	if cap(i.buffer)-len(i.buffer) < maxPacketSize {
		i.buffer = make([]byte, 0, min(2*cap(i.buffer)+maxPacketSize, 8*maxPacketSize))
	}
	free := i.buffer[len(i.buffer):cap(i.buffer)]
	// unix.Recvmsg would call getsockopt for each packet, to decode the address.
	size, controlSize, _, address, err := syscall.Recvmsg(descriptor, free, i.control[:], 0)
	if err != nil {
		return false
	}
	datagramSize := max(size, 1)
	if controlSize > 0 { // UDP_GRO is the only control message that is enabled.
		datagramSize = int(binary.NativeEndian.Uint32(i.control[unix.CmsgLen(0):]))
	}
	i.buffer = i.buffer[:len(i.buffer)+size]
	for data := range slices.Chunk(free[:size], datagramSize) {
		i.datagrams = append(i.datagrams, receivedDatagram{data, decodeSocketAddress(address)})
	}
	return true
}

func decodeSocketAddress(address syscall.Sockaddr) netip.AddrPort {
	switch address := address.(type) {
	case *syscall.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(address.Addr), uint16(address.Port))
	case *syscall.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(address.Addr).Unmap(), uint16(address.Port))
	}
	return netip.AddrPort{}
}

// getAddrPort converts a TCP or UDP address.
func getAddrPort(address net.Addr) (converted netip.AddrPort) {
	if ip, isIP := address.(interface{ AddrPort() netip.AddrPort }); isIP {
		converted = ip.AddrPort()
	}
	return netip.AddrPortFrom(converted.Addr().Unmap(), converted.Port())
}
