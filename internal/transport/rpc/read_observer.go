package rpc

import (
	"context"
	"net"

	"google.golang.org/grpc/credentials"
)

// ObserveReads returns client credentials whose connections call onRead with the size of each read that returns data.
// A wrapper in the dialer would keep gRPC from setting the options of the socket.
func ObserveReads(security credentials.TransportCredentials, onRead func(size int)) credentials.TransportCredentials {
	return observingCredentials{security, onRead}
}

type observingCredentials struct {
	credentials.TransportCredentials
	onRead func(size int)
}

func (c observingCredentials) Clone() credentials.TransportCredentials { return c }

func (c observingCredentials) ClientHandshake(ctx context.Context, authority string, stream net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured, info, err := c.TransportCredentials.ClientHandshake(ctx, authority, stream)
	if err != nil {
		return nil, nil, err
	}
	return ObserveConnection(secured, c.onRead), info, nil
}

// ObserveConnection returns a connection that calls onRead after each read of data.
func ObserveConnection(connection net.Conn, onRead func(size int)) net.Conn {
	return observedConnection{connection, onRead}
}

type observedConnection struct {
	net.Conn
	onRead func(size int)
}

func (c observedConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if size > 0 {
		c.onRead(size)
	}
	return size, err
}
