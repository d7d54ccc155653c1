package client

import (
	"context"
	"math"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/dosmark/tidemark/internal/transport/rpc"
)

// dialer is shared, so that all clients of a process have the result of each lookup.
var dialer rpc.Dialer

// dialEndpoint returns a connection that opens on first use, and calls onDial before each dial. The node limits the size of a response.
func (c *Client) dialEndpoint(endpoint string, security credentials.TransportCredentials, onDial func(), options ...grpc.DialOption) (*grpc.ClientConn, error) {
	options = append(options, grpc.WithTransportCredentials(security), rpc.WithSilenceTimeout(readSilenceTimeout))
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		onDial()
		return dialer.DialContext(ctx, network, address)
	}
	return rpc.NewClient(endpoint, dial, math.MaxInt32, options...)
}
