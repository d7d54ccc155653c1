package rpc

import (
	"context"
	"net"

	"google.golang.org/grpc/credentials"
)

// ObserveReads returns client credentials whose connections call onRead with the size of each read that returns data.
// A wrapper in the dialer would keep gRPC from setting the options of the socket.
func ObserveReads(security credentials.TransportCredentials, onRead func(size int)) credentials.TransportCredentials {
	return observingCredentials{security, func(secured net.Conn) net.Conn {
		return observedConnection{secured, func(data []byte) { onRead(len(data)) }}
	}}
}

type observingCredentials struct {
	credentials.TransportCredentials
	wrapConnection func(secured net.Conn) net.Conn
}

func (c observingCredentials) Clone() credentials.TransportCredentials { return c }

func (c observingCredentials) ClientHandshake(ctx context.Context, authority string, stream net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured, info, err := c.TransportCredentials.ClientHandshake(ctx, authority, stream)
	if err != nil {
		return nil, nil, err
	}
	return c.wrapConnection(secured), info, nil
}

type observedConnection struct {
	net.Conn
	onRead func(data []byte)
}

func (c observedConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if size > 0 {
		c.onRead(buffer[:size])
	}
	return size, err
}
