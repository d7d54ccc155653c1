// Package netfault adds delay, loss, bandwidth limits and partitions to the
// sockets of a process, without privileges.
//
// The process that dials applies both directions of a Link, so the listener needs
// no wrapper and there is no proxy hop. A blocked link drops datagrams, and holds
// the bytes of a stream until it is unblocked, as TCP retransmission would.
//
// The kernel's TCP sees none of this. Measurements use package packetnet, which applies a Path to IP packets.
package netfault

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/platform/clock"
)

// Link is the network path from this process to one destination. All
// connections that are dialed through it share its delay and its partitions.
type Link struct {
	delay             time.Duration
	outbound, inbound *direction
}

// NewLink returns a link that delays each direction by oneWayDelay.
func NewLink(oneWayDelay time.Duration) *Link {
	return &Link{delay: oneWayDelay, outbound: newDirection(oneWayDelay), inbound: newDirection(oneWayDelay)}
}

// SetConditions sets the loss and the bandwidth limit of each direction. They do not apply to the streams of a link without delay.
func (l *Link) SetConditions(conditions Conditions) {
	l.outbound.setConditions(conditions)
	l.inbound.setConditions(conditions)
}

// SetBlocked blocks or unblocks each direction, on existing connections too.
// Outbound is from this process to the destination.
func (l *Link) SetBlocked(outbound, inbound bool) {
	l.outbound.setBlocked(outbound)
	l.inbound.setBlocked(inbound)
}

// DialContext connects over the link. Like a TCP handshake, it takes one round
// trip and waits while either direction is blocked.
func (l *Link) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if !l.outbound.waitUntilOpen(ctx.Done()) || !l.inbound.waitUntilOpen(ctx.Done()) || !clock.Sleep(ctx, 2*l.delay) {
		return nil, ctx.Err()
	}
	socket, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return newConn(socket, l)
}

// copyAndClose reports an error in the only way that a network can: it closes
// the destination.
func copyAndClose(destination io.WriteCloser, source io.Reader) {
	defer destination.Close()
	buffer := make([]byte, copyBufferSize)
	// The wrappers hide ReadFrom and WriteTo, which would ignore buffer.
	_, _ = io.CopyBuffer(struct{ io.Writer }{destination}, struct{ io.Reader }{source}, buffer)
}

// gate blocks one direction of a link. The zero value is open.
type gate struct {
	// opened is nil while the gate is open; otherwise opening closes it.
	opened atomic.Pointer[chan struct{}]
}

func (g *gate) setBlocked(blocked bool) {
	if blocked {
		g.opened.CompareAndSwap(nil, new(make(chan struct{})))
	} else if opened := g.opened.Swap(nil); opened != nil {
		close(*opened)
	}
}

func (g *gate) isOpen() bool {
	return g.opened.Load() == nil
}

// waitUntilOpen returns false if cancel is closed while the gate is blocked.
func (g *gate) waitUntilOpen(cancel <-chan struct{}) bool {
	opened := g.opened.Load()
	if opened == nil {
		return true
	}
	select {
	case <-*opened:
		return true
	case <-cancel:
		return false
	}
}
