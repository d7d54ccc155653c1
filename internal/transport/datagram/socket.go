package datagram

import (
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"os"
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
// Its system calls never block, so they are raw ones, which do not wake the runtime's monitor thread.
type socket struct {
	// PacketConn is nil after detachFromPoller. One that remains is a wrapper, which takes one datagram at a time.
	net.PacketConn
	file *os.File
	raw  syscall.RawConn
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
	opened.PacketConn = bound
	opened.setOption(unix.SOL_SOCKET, unix.SO_RCVBUF, socketBufferSize)
	opened.setOption(unix.SOL_SOCKET, unix.SO_SNDBUF, socketBufferSize)
	// Never fragment, and ignore ICMP, which anyone can forge: every datagram fits the least MTU of IPv6.
	opened.setOption(unix.SOL_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
	opened.setOption(unix.SOL_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE)
	return opened, nil
}

// detachFromPoller replaces the PacketConn by a file. The runtime's poller would wake a thread for each datagram, even one that is sent.
func (s *socket) detachFromPoller() (err error) {
	var duplicate int
	s.useDescriptor(func(descriptor int) { duplicate, err = unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0) })
	if err != nil {
		return os.NewSyscallError("fcntl", err)
	}
	_ = s.PacketConn.Close()               // It fails only if the socket is closed.
	_ = unix.SetNonblock(duplicate, false) // NewFile adds only a nonblocking descriptor to the poller.
	s.PacketConn, s.file = nil, os.NewFile(uintptr(duplicate), "udp")
	s.raw, err = s.file.SyscallConn()
	return err
}

func (s *socket) Close() error {
	if s.file == nil {
		return s.PacketConn.Close()
	}
	return s.file.Close()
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
// It never blocks, since its caller may be the event loop. A full send buffer drops the datagrams, as a full queue would.
func (s *socket) sendBatch(batch []byte, datagramSize int, source netip.Addr, target netip.AddrPort) {
	if s.file == nil {
		for datagram := range slices.Chunk(batch, datagramSize) {
			_, _ = s.WriteTo(datagram, net.UDPAddrFromAddrPort(target))
		}
		return
	}
	s.useDescriptor(func(descriptor int) {
		errno := sendPacket(descriptor, batch, datagramSize, source, target)
		if errno == 0 || errno == unix.EAGAIN || len(batch) <= datagramSize {
			return
		}
		for datagram := range slices.Chunk(batch, datagramSize) { // A device without checksum offload refuses a GSO batch.
			_ = sendPacket(descriptor, datagram, datagramSize, source, target)
		}
	})
}

// sendPacket sends a datagram or a GSO batch.
func sendPacket(descriptor int, packet []byte, datagramSize int, source netip.Addr, target netip.AddrPort) unix.Errno {
	var storage [8]uint64 // A control message is aligned.
	control := unsafe.Slice((*byte)(unsafe.Pointer(&storage)), unsafe.Sizeof(storage))[:0]
	if source.Is4() {
		control = appendControlMessage(control, unix.SOL_IP, unix.IP_PKTINFO, unix.Inet4Pktinfo{Spec_dst: source.As4()})
	} else {
		control = appendControlMessage(control, unix.SOL_IPV6, unix.IPV6_PKTINFO, unix.Inet6Pktinfo{Addr: source.As16()})
	}
	if len(packet) > datagramSize {
		control = appendControlMessage(control, unix.SOL_UDP, unix.UDP_SEGMENT, uint16(datagramSize))
	}
	address, vector := encodeSocketAddress(target), unix.Iovec{Base: unsafe.SliceData(packet)}
	vector.SetLen(len(packet))
	header := unix.Msghdr{Name: &address[0], Namelen: uint32(len(address)), Iov: &vector, Iovlen: 1, Control: &control[0]}
	header.SetControllen(len(control))
	_, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&header)), unix.MSG_DONTWAIT)
	return errno
}

// appendControlMessage requires the capacity for it.
func appendControlMessage[T any](control []byte, level, kind int32, data T) []byte {
	start, size := len(control), int(unsafe.Sizeof(data))
	control = control[:start+unix.CmsgSpace(size)]
	header := (*unix.Cmsghdr)(unsafe.Pointer(&control[start]))
	header.Level, header.Type = level, kind
	header.SetLen(unix.CmsgLen(size))
	*(*T)(unsafe.Pointer(&control[start+unix.CmsgLen(0)])) = data
	return control
}

// socketAddress is a sockaddr_in or a sockaddr_in6.
type socketAddress [unix.SizeofSockaddrInet6]byte

const (
	portOffset = unsafe.Offsetof(unix.RawSockaddrInet6{}.Port)
	ipv4Offset = unsafe.Offsetof(unix.RawSockaddrInet4{}.Addr)
	ipv6Offset = unsafe.Offsetof(unix.RawSockaddrInet6{}.Addr)
)

// encodeSocketAddress returns an IPv4 address unmapped, which Linux accepts on an IPv6 socket too.
func encodeSocketAddress(address netip.AddrPort) (encoded socketAddress) {
	binary.BigEndian.PutUint16(encoded[portOffset:], address.Port())
	if address.Addr().Is4() {
		binary.NativeEndian.PutUint16(encoded[:], unix.AF_INET)
		*(*[4]byte)(encoded[ipv4Offset:]) = address.Addr().As4()
	} else {
		binary.NativeEndian.PutUint16(encoded[:], unix.AF_INET6)
		*(*[16]byte)(encoded[ipv6Offset:]) = address.Addr().As16()
	}
	return encoded
}

func decodeSocketAddress(encoded *socketAddress) netip.AddrPort {
	ip := netip.AddrFrom16([16]byte(encoded[ipv6Offset:])).Unmap()
	if binary.NativeEndian.Uint16(encoded[:]) == unix.AF_INET {
		ip = netip.AddrFrom4([4]byte(encoded[ipv4Offset:]))
	}
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(encoded[portOffset:]))
}

// getAddrPort converts a TCP or UDP address.
func getAddrPort(address net.Addr) (converted netip.AddrPort) {
	if ip, isIP := address.(interface{ AddrPort() netip.AddrPort }); isIP {
		converted = ip.AddrPort()
	}
	return netip.AddrPortFrom(converted.Addr().Unmap(), converted.Port())
}
