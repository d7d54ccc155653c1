package vmgeneration

import (
	"context"
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// ErrRestored ends a connection that was opened before the machine was restored, and its calls.
var ErrRestored = errors.New("the machine was restored from a snapshot after the connection was opened")

// GuardListener wraps a TCP listener, whose connections then fail once the generation changes. The
// machine may have executed their calls after the snapshot, so it must neither repeat nor answer them.
func (c Counter) GuardListener(listener net.Listener) net.Listener {
	if c == nil {
		return listener
	}
	return &guardedListener{listener.(*net.TCPListener), c, c.GetGeneration()}
}

// guardedListener is for one accepting goroutine.
type guardedListener struct {
	*net.TCPListener
	counter Counter
	// generation is no later than that in which any connection of the backlog was opened.
	generation uint64
}

func (l *guardedListener) Accept() (net.Conn, error) {
	connection, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	guarded := &guardedConnection{connection, l.counter, l.generation}
	current := l.counter.GetGeneration()
	if current != l.generation && l.isBacklogEmpty() {
		l.generation = current
	}
	return guarded, nil
}

func (l *guardedListener) isBacklogEmpty() (isEmpty bool) {
	socket, _ := l.SyscallConn()                  // It fails only for a nil listener.
	_ = socket.Control(func(descriptor uintptr) { // It fails only for a closed one.
		readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
		isEmpty = readyCount == 0
	})
	return isEmpty
}

type guardedConnection struct {
	net.Conn
	counter    Counter
	generation uint64
}

// guardedAddress carries a connection through the layers that wrap it.
type guardedAddress struct {
	*net.TCPAddr
	connection *guardedConnection
}

func (c *guardedConnection) LocalAddr() net.Addr {
	return guardedAddress{c.Conn.LocalAddr().(*net.TCPAddr), c}
}

// SyscallConn implements syscall.Conn, for socket options.
func (c *guardedConnection) SyscallConn() (syscall.RawConn, error) {
	return c.Conn.(syscall.Conn).SyscallConn()
}

func (c *guardedConnection) isOutdated() bool { return c.counter.GetGeneration() != c.generation }

func (c *guardedConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if c.isOutdated() {
		return 0, ErrRestored
	}
	return size, err
}

func (c *guardedConnection) Write(data []byte) (int, error) {
	if c.isOutdated() {
		return 0, ErrRestored
	}
	return c.Conn.Write(data)
}

type connectionKey struct{}

// WithConnection returns the context of a call whose connection has localAddress, which may be nil.
func WithConnection(ctx context.Context, localAddress any) context.Context {
	if address, isGuarded := localAddress.(guardedAddress); isGuarded {
		return context.WithValue(ctx, connectionKey{}, address.connection)
	}
	return ctx
}

// GetOutdatedCheck returns a function that reports whether the machine has been restored
// since the connection of the call in ctx was opened. It returns nil without a counter.
func GetOutdatedCheck(ctx context.Context) func() bool {
	if connection, isGuarded := ctx.Value(connectionKey{}).(*guardedConnection); isGuarded {
		return connection.isOutdated
	}
	return nil
}
