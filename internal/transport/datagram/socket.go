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
	// A train is consecutive datagrams of one size, of which the last may be shorter.
	// Segmentation offload passes it through the kernel as one packet of less than 64 KiB.
	maxTrainLength = 44
	maxTrainSize   = maxTrainLength * session.MaxDatagramSize
)

// socket sends and receives trains of datagrams. It ignores errors, which to a session are packet loss.
type socket struct {
	net.PacketConn
	// udp is nil if the PacketConn is a wrapper, which takes one datagram at a time.
	udp *net.UDPConn
}

// openSocket binds a UDP socket. Sockets that are bound to the same port, other than 0, share its traffic by flow.
func (e *Endpoint) openSocket(address netip.AddrPort) (*socket, error) {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) {
			for _, option := range [...][3]int{
				{unix.SOL_SOCKET, unix.SO_REUSEPORT, min(int(address.Port()), 1)},
				{unix.SOL_SOCKET, unix.SO_RCVBUF, socketBufferSize},
				{unix.SOL_SOCKET, unix.SO_SNDBUF, socketBufferSize},
				// Never fragment, and ignore ICMP, which anyone can forge: sessions probe the path's MTU.
				{unix.SOL_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE},
				{unix.SOL_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE},
			} {
				_ = unix.SetsockoptInt(int(descriptor), option[0], option[1], option[2]) // The socket works without each.
			}
			if e.wrapSocket == nil {
				_ = unix.SetsockoptInt(int(descriptor), unix.SOL_UDP, unix.UDP_GRO, 1)
			}
		})
	}}
	opened, err := config.ListenPacket(context.Background(), "udp", address.String())
	if err != nil {
		return nil, err
	}
	if e.wrapSocket != nil {
		opened = e.wrapSocket(opened)
	}
	udp, _ := opened.(*net.UDPConn)
	return &socket{opened, udp}, nil
}

// sendTrain sends train in datagrams of datagramSize. The source matters on a socket that is bound to all addresses of its host.
func (s *socket) sendTrain(train []byte, datagramSize int, source netip.Addr, target netip.AddrPort) {
	control := encodeSource(source)
	if s.udp != nil && len(train) > datagramSize {
		// A device without checksum offload refuses this.
		if _, _, err := s.udp.WriteMsgUDPAddrPort(train, append(encodeSegmentSize(datagramSize), control...), target); err == nil {
			return
		}
	}
	for datagram := range slices.Chunk(train, datagramSize) {
		if s.udp != nil {
			_, _, _ = s.udp.WriteMsgUDPAddrPort(datagram, control, target)
		} else {
			_, _ = s.WriteTo(datagram, net.UDPAddrFromAddrPort(target))
		}
	}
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

// receiveTrains calls handle for each train, until the socket is closed. handle must not retain the train.
func (s *socket) receiveTrains(handle func(train []byte, datagramSize int, source netip.AddrPort)) {
	buffer, control := make([]byte, 64<<10), make([]byte, unix.CmsgSpace(4))
	for {
		size, datagramSize, source, err := s.receiveTrain(buffer, control)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil && size > 0 {
			handle(buffer[:size], datagramSize, source)
		}
	}
}

func (s *socket) receiveTrain(buffer, control []byte) (size, datagramSize int, source netip.AddrPort, err error) {
	if s.udp == nil {
		size, address, err := s.ReadFrom(buffer)
		return size, size, getAddrPort(address), err
	}
	size, controlSize, _, source, err := s.udp.ReadMsgUDPAddrPort(buffer, control)
	if datagramSize = size; controlSize > 0 { // UDP_GRO is the only control message that is enabled.
		datagramSize = int(binary.NativeEndian.Uint32(control[unix.CmsgLen(0):]))
	}
	return size, datagramSize, source, err
}

// getAddrPort converts a TCP or UDP address.
func getAddrPort(address net.Addr) (converted netip.AddrPort) {
	if ip, isIP := address.(interface{ AddrPort() netip.AddrPort }); isIP {
		converted = ip.AddrPort()
	}
	return netip.AddrPortFrom(converted.Addr().Unmap(), converted.Port())
}
