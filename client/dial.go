package client

import (
	"math"
	"net"

	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/transport"
)

// dialEndpoint returns a connection that opens on first use. The node limits the size of a response.
func (c *Client) dialEndpoint(endpoint string) (*grpc.ClientConn, error) {
	return transport.Network{Dialer: &net.Dialer{}, TLS: c.options.TLS}.Connect(endpoint, grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
}
