package checker

import (
	"context"

	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
)

// Driver is one way to reach a cluster. It speaks in the native API's messages
// and gRPC status codes; a driver for another API translates them.
type Driver interface {
	// Write returns an error if the outcome is unknown. A driver that generates
	// its own request ID stores it in request.Options, for the retries.
	Write(ctx context.Context, request *api.TransactRequest) (*api.WriteResponse, error)
	ReadKeys(ctx context.Context, request *api.MultiGetRequest) (*api.MultiGetResponse, error)
	// ReadPage may ignore request.Limit.
	ReadPage(ctx context.Context, request *api.ListRequest) (*api.ListResponse, error)
	// Watch passes each response to handle until the watch fails or ctx ends.
	// Its error has code OutOfRange if the history is trimmed.
	Watch(ctx context.Context, request *api.WatchRequest, handle func(*api.WatchResponse)) error
}

// Endpoint is a driver whose reads must never go back to an older cursor: one
// node, or one client that fails over between nodes.
type Endpoint struct {
	Name   string
	Driver Driver
	// IgnoresRequestIDs is set for an API on which a retry is a new write.
	IgnoresRequestIDs bool
	// LacksStaleNotices is set for an API that cannot mark a response stale.
	LacksStaleNotices bool
	// MirrorOptions, if set, opens the mirrors of this endpoint once it has prefixes.
	MirrorOptions *client.MirrorOptions
}

// NewNodeEndpoint calls one node directly. It adds no retry and no minimum
// cursor, which could hide that node's faults.
func NewNodeEndpoint(name string, connection grpc.ClientConnInterface) Endpoint {
	return Endpoint{Name: name, Driver: nodeDriver{api.NewTidemarkClient(connection)}}
}

type nodeDriver struct {
	node api.TidemarkClient
}

func (d nodeDriver) Write(ctx context.Context, request *api.TransactRequest) (*api.WriteResponse, error) {
	return d.node.Transact(ctx, request)
}

func (d nodeDriver) ReadKeys(ctx context.Context, request *api.MultiGetRequest) (*api.MultiGetResponse, error) {
	if len(request.Keys) > 1 {
		return d.node.MultiGet(ctx, request)
	}
	response, err := d.node.Get(ctx, &api.GetRequest{Key: request.Keys[0], Options: request.Options})
	return &api.MultiGetResponse{Header: response.GetHeader(), Records: []*api.Record{response.GetRecord()}}, err
}

func (d nodeDriver) ReadPage(ctx context.Context, request *api.ListRequest) (*api.ListResponse, error) {
	return d.node.List(ctx, request)
}

func (d nodeDriver) Watch(ctx context.Context, request *api.WatchRequest, handle func(*api.WatchResponse)) error {
	stream, err := d.node.Watch(ctx, request)
	if err != nil {
		return err
	}
	for {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		handle(response)
	}
}
