package server

import (
	"context"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// AdmitHandshake is admission.Controller.AdmitHandshake for the client of socket.
func (l *Limiter) AdmitHandshake(ctx context.Context, socket net.Conn) error {
	return l.controller.AdmitHandshake(ctx, socket.RemoteAddr(), func() bool {
		isClosedByClient, _ := pollSocket(socket, unix.POLLRDHUP)
		return isClosedByClient
	})
}

// isSendBufferFull reports whether a write of writeBufferSize to connection may wait for the link or the reader. Such a
// write must hold no slot of bulk work, which limits the use of CPUs. It is false if connection has no socket.
func isSendBufferFull(connection net.Conn) bool {
	isWritable, hasSocket := pollSocket(connection, unix.POLLOUT)
	return hasSocket && !isWritable
}

// pollSocket reports, without waiting, whether the socket of connection has one of events or has failed.
func pollSocket(connection net.Conn, events int16) (isReady, hasSocket bool) {
	switch connection := connection.(type) {
	case interface{ NetConn() net.Conn }: // TLS, or a connection of transport.NewListener.
		return pollSocket(connection.NetConn(), events)
	case secureConnection:
		return pollSocket(connection.Conn, events)
	case bufferedConnection:
		return pollSocket(connection.socket, events)
	case syscall.Conn:
		// Each of these calls fails only if the socket is closed, or has none of events yet.
		if socket, err := connection.SyscallConn(); err == nil {
			_ = socket.Control(func(descriptor uintptr) {
				readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: events}}, 0)
				isReady, hasSocket = readyCount > 0, true
			})
		}
	}
	return isReady, hasSocket
}
