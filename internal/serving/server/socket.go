package server

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// isSendBufferFull reports whether a write of writeBufferSize to connection may wait for the link or the reader. Such a
// write must hold no slot of bulk work, which limits the use of CPUs. It is false if connection has no socket.
func isSendBufferFull(connection net.Conn) (isFull bool) {
	switch connection := connection.(type) {
	case interface{ NetConn() net.Conn }: // TLS, or a connection of transport.NewListener.
		return isSendBufferFull(connection.NetConn())
	case secureConnection:
		return isSendBufferFull(connection.Conn)
	case bufferedConnection:
		return isSendBufferFull(connection.socket)
	case syscall.Conn:
		// Each of these calls fails only if the socket is closed, or is not writable yet.
		if socket, err := connection.SyscallConn(); err == nil {
			_ = socket.Control(func(descriptor uintptr) {
				readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLOUT}}, 0)
				isFull = readyCount <= 0
			})
		}
	}
	return isFull
}
