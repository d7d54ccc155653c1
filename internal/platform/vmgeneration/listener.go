package vmgeneration

import (
	"errors"
	"net"
	"syscall"
)

// ErrRestored ends a connection that was accepted before the machine was restored.
var ErrRestored = errors.New("the machine was restored from a snapshot after it accepted the connection")

// GuardListener wraps a listener of sockets, whose connections then fail once the generation changes. The machine
// may have executed their calls after the snapshot, so no answer that it computes now is reliable.
func (c Counter) GuardListener(listener net.Listener) net.Listener {
	if c == nil {
		return listener
	}
	return guardedListener{listener, c}
}

type guardedListener struct {
	net.Listener
	counter Counter
}

func (l guardedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &guardedConnection{connection, l.counter, l.counter.GetGeneration()}, nil
}

type guardedConnection struct {
	net.Conn
	counter    Counter
	generation uint64
}

// SyscallConn implements syscall.Conn, for socket options.
func (c *guardedConnection) SyscallConn() (syscall.RawConn, error) {
	return c.Conn.(syscall.Conn).SyscallConn()
}

func (c *guardedConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if c.counter.GetGeneration() != c.generation {
		return 0, ErrRestored
	}
	return size, err
}

func (c *guardedConnection) Write(data []byte) (int, error) {
	if c.counter.GetGeneration() != c.generation {
		return 0, ErrRestored
	}
	return c.Conn.Write(data)
}
