// Package loopback reserves TCP ports on 127.0.0.1 for servers that bind them later.
//
// A reservation is a socket that is bound but does not listen. The kernel gives
// its port to no other socket that asks for any port, and refuses connections to
// it. A listener that names the port and sets SO_REUSEADDR, as every Go listener
// does, can still bind it, any number of times.
package loopback

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"os"
	"syscall"
)

// Reservation holds a port until Release. The garbage collector releases an unreachable one.
type Reservation struct {
	// Address has the form host:port.
	Address string
	socket  *os.File
}

// GetAddress returns the loopback address with the given port.
func GetAddress(port uint16) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), port)
}

// ReserveAnyPort prefers a port above Linux's default ephemeral range. A node binds the same port
// for UDP, which no reservation can hold, and within that range the kernel may assign it to any socket.
func ReserveAnyPort() (*Reservation, error) {
	const firstPort, maxAttemptCount = 61_000, 100
	for range maxAttemptCount {
		if reservation, err := ReserveUnusedPort(firstPort + rand.N[uint16](math.MaxUint16-firstPort)); !errors.Is(err, syscall.EADDRINUSE) {
			return reservation, err
		}
	}
	return ReserveUnusedPort(0)
}

// ReserveUnusedPort fails with syscall.EADDRINUSE if any socket has port, another reservation included.
func ReserveUnusedPort(port uint16) (*Reservation, error) {
	return bindSocket(GetAddress(port), false)
}

// ReserveSavedAddress reserves the Address of an earlier reservation. It fails if
// a server listens there, but ignores the last server's connections in TIME_WAIT.
func ReserveSavedAddress(address string) (*Reservation, error) {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil || parsed != GetAddress(parsed.Port()) {
		return nil, fmt.Errorf("address %q does not have the form 127.0.0.1:PORT", address)
	}
	return bindSocket(parsed, true)
}

// Release frees the port.
func (r *Reservation) Release() {
	r.socket.Close()
}

// bindSocket sets SO_REUSEADDR after the bind, for the later listener. With
// allowsSharing it is set before too, so that only a listener conflicts.
func bindSocket(address netip.AddrPort, allowsSharing bool) (*Reservation, error) {
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("reserve address %s: %w", address, err)
	}
	socket := os.NewFile(uintptr(descriptor), address.String())
	allowReuse := func() error { return syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1) }
	if allowsSharing {
		err = allowReuse()
	}
	bindError := syscall.Bind(descriptor, &syscall.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())})
	bound, nameError := syscall.Getsockname(descriptor)
	if err := errors.Join(err, bindError, nameError, allowReuse()); err != nil {
		socket.Close()
		return nil, fmt.Errorf("reserve address %s: %w", address, err)
	}
	return &Reservation{Address: GetAddress(uint16(bound.(*syscall.SockaddrInet4).Port)).String(), socket: socket}, nil
}
