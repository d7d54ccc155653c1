package admission

import (
	"context"
	"net"
	"time"
)

const (
	// Each CPU admits handshakesPerCPU handshakes in each handshakeInterval, which take about half of its time. See journal/mirror-latency.md.
	handshakesPerCPU  = 2
	handshakeInterval = 4 * time.Millisecond
	// maxHandshakeDelay refuses a handshake that could not finish before its socket is closed, 5 s after it was accepted.
	maxHandshakeDelay = 4 * time.Second
)

// AdmitHandshake waits for the turn of the host at address. Call it before the key exchange and the signature.
//
// It limits the rate of handshakes, and not their number in progress, since a client decides when each further step runs.
// If isAbandoned then reports that the client has closed its socket, the turn passes to the next handshake at once.
func (c *Controller) AdmitHandshake(ctx context.Context, address net.Addr, isAbandoned func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, maxHandshakeDelay)
	defer cancel()
	host, _, _ := net.SplitHostPort(address.String()) // Addresses without a port count as one host.
	grant, err := c.handshakes.Acquire(ctx, Client(host), 1)
	if err == nil && isAbandoned() {
		grant.Release()
		return net.ErrClosed
	}
	time.AfterFunc(handshakeInterval, grant.Release)
	return err
}
