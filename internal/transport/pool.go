package transport

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/dosmark/tidemark/internal/transport/rpc"
)

const (
	maxIdleConnections = 64
	idleTimeout        = 5 * time.Second
)

// Pool lends each connection to one caller at a time, so that a probe never
// queues behind bulk data, and keeps returned connections briefly for reuse.
type Pool struct {
	network Network

	mutex    sync.Mutex
	idle     []*idleConnection // Least recently used first.
	isClosed bool

	lookups poolLookups
}

type pooledConnection struct {
	*grpc.ClientConn
	// progress is nil while the connection is idle.
	progress atomic.Pointer[Progress]
}

type idleConnection struct {
	target     Target
	connection *pooledConnection
	expiry     *time.Timer
}

// NewPool returns an empty pool.
func NewPool(network Network) *Pool { return &Pool{network: network} }

// UseConnection is UseTarget over TCP, for a single call or a node of an unknown region.
func (p *Pool) UseConnection(address string, use func(*grpc.ClientConn) error) error {
	return p.UseTarget(Target{Address: address}, use)
}

// UseTarget calls use with a connection to target. If use returns an
// error, the connection is closed: it may be broken, or full of unread data.
func (p *Pool) UseTarget(target Target, use func(*grpc.ClientConn) error) error {
	return p.UseTargetWithProgress(target, nil, use)
}

// UseTargetWithProgress is UseTarget, and records in progress what the connection receives meanwhile.
func (p *Pool) UseTargetWithProgress(target Target, progress *Progress, use func(*grpc.ClientConn) error) error {
	connection := p.takeIdle(func(entry *idleConnection) bool { return entry.target == target })
	if connection == nil {
		var err error
		connection, err = p.openConnection(target)
		if err != nil {
			return err
		}
	}
	connection.progress.Store(progress)
	err := use(connection.ClientConn)
	connection.progress.Store(nil)
	if err != nil {
		connection.Close()
		p.ReportFailure(target.Address)
		return err
	}
	if evicted := p.addIdle(target, connection); evicted != nil {
		evicted.Close()
	}
	return nil
}

// ReportFailure makes the next use of address reach another node, if its host has several IP addresses.
func (p *Pool) ReportFailure(address string) {
	if !p.network.ReportFailure(address) {
		return
	}
	hasAddress := func(entry *idleConnection) bool { return entry.target.Address == address }
	for connection := p.takeIdle(hasAddress); connection != nil; connection = p.takeIdle(hasAddress) {
		connection.Close()
	}
}

// TryEachIP is rpc.Dialer.TryEachIP. It calls attempt once if the network has another dialer.
func (p *Pool) TryEachIP(ctx context.Context, address string, attempt func() error) error {
	if dialer, resolvesHosts := p.network.Dialer.(*rpc.Dialer); resolvesHosts {
		return dialer.TryEachIP(ctx, address, attempt)
	}
	return attempt()
}

func (p *Pool) openConnection(target Target) (_ *pooledConnection, err error) {
	connection, network := new(pooledConnection), p.network
	network.WrapCredentials = func(security credentials.TransportCredentials) credentials.TransportCredentials {
		if p.network.WrapCredentials != nil {
			security = p.network.WrapCredentials(security)
		}
		return rpc.ObserveReads(security, func(size int) {
			if progress := connection.progress.Load(); progress != nil {
				progress.recordRead(int64(size))
			}
		})
	}
	connection.ClientConn, err = network.ConnectTarget(target)
	return connection, err
}

// Close closes the idle connections, and the others as they are returned.
func (p *Pool) Close() {
	p.mutex.Lock()
	idle := p.idle
	p.idle, p.isClosed = nil, true
	p.mutex.Unlock()
	for _, entry := range idle {
		entry.expiry.Stop()
		entry.connection.Close()
	}
}

// takeIdle removes the most recently used connection that matches. It returns nil if there is none.
func (p *Pool) takeIdle(matches func(*idleConnection) bool) *pooledConnection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, entry := range slices.Backward(p.idle) {
		if matches(entry) {
			entry.expiry.Stop()
			p.idle = slices.Delete(p.idle, index, index+1)
			return entry.connection
		}
	}
	return nil
}

// addIdle returns the connection that no longer fits in the pool, or nil.
func (p *Pool) addIdle(target Target, connection *pooledConnection) *pooledConnection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		return connection
	}
	added := &idleConnection{target: target, connection: connection}
	added.expiry = time.AfterFunc(idleTimeout, func() {
		if expired := p.takeIdle(func(entry *idleConnection) bool { return entry == added }); expired != nil {
			expired.Close()
		}
	})
	p.idle = append(p.idle, added)
	if len(p.idle) <= maxIdleConnections {
		return nil
	}
	oldest := p.idle[0]
	oldest.expiry.Stop()
	p.idle = slices.Delete(p.idle, 0, 1)
	return oldest.connection
}
