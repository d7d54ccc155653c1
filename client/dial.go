package client

import (
	"math"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/dosmark/tidemark/internal/transport/rpc"
)

// dialer is shared, so that all clients of a process have the result of each lookup.
var dialer rpc.Dialer

// dialEndpoint returns a connection that opens on first use. The node limits the size of a response.
func (c *Client) dialEndpoint(endpoint string, security credentials.TransportCredentials, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	options = append(options, grpc.WithTransportCredentials(security), rpc.WithSilenceTimeout(readSilenceTimeout))
	return rpc.NewClient(endpoint, dialer.DialContext, math.MaxInt32, options...)
}
