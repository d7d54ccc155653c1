// Package losstest makes real TCP connections lose packets, without privileges.
package losstest

import (
	"context"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// outageDuration exceeds TCP's retransmission timeout on loopback, and is too short to break a connection.
	outageDuration = 300 * time.Millisecond
	// gapDuration is too short for the sender to stop, so later packets arrive before the lost ones.
	gapDuration = 20 * time.Millisecond
	// recoveryDuration covers the next retransmission, so that repeated calls do not add up to a partition.
	recoveryDuration = 2 * outageDuration
)

// Dialer is a transport.Dialer that remembers its connections. The zero value is ready to use.
type Dialer struct {
	connections sync.Map
}

// DialContext implements transport.Dialer.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err == nil {
		d.connections.Store(connection, nil)
	}
	return connection, err
}

// DropPackets discards for a while the packets that the open connections receive, which
// includes the acknowledgements of whatever send writes. It returns when they work again.
func (d *Dialer) DropPackets(send func()) {
	d.dropPacketsDuring(func() {
		send()
		time.Sleep(outageDuration)
	})
}

// DropPacketsBriefly leaves a gap in each connection that receives a steady stream.
func (d *Dialer) DropPacketsBriefly() { d.dropPacketsDuring(func() { time.Sleep(gapDuration) }) }

func (d *Dialer) dropPacketsDuring(wait func()) {
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	d.visitSockets(func(socket int) error {
		return unix.SetsockoptSockFprog(socket, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	})
	wait()
	d.visitSockets(func(socket int) error { return unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) })
	time.Sleep(recoveryDuration)
}

// visitSockets ignores errors: a connection may be closed, or newer than the filter.
func (d *Dialer) visitSockets(visit func(socket int) error) {
	for connection := range d.connections.Range {
		if socket, err := connection.(*net.TCPConn).SyscallConn(); err == nil {
			_ = socket.Control(func(descriptor uintptr) { _ = visit(int(descriptor)) })
		}
	}
}
