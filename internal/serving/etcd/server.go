// Package etcd serves the etcd v3 API. A revision is a cursor, and a key's
// mod_revision is its version. docs/etcd.md lists the differences from etcd.
package etcd

import (
	"context"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/serving/service"
)

// minCursorKey is the gRPC metadata key that asks for at least a given cursor.
const minCursorKey = "min-cursor"

// adapter implements the KV, Watch, Lease, Cluster and Maintenance services.
type adapter struct {
	pb.UnimplementedKVServer
	pb.UnimplementedWatchServer
	pb.UnimplementedLeaseServer
	pb.UnimplementedClusterServer
	pb.UnimplementedMaintenanceServer
	service  *service.Service
	memberID uint64
	// renewalLatency is the time in nanoseconds that the latest saved renewal took.
	renewalLatency atomic.Int64
}

// Register adds the etcd services of backend to registrar.
func Register(registrar grpc.ServiceRegistrar, backend *service.Service) {
	adapter := &adapter{service: backend, memberID: computeID(backend.GetStatus().Name)}
	registrar.RegisterService(adapter.describeKVService(), adapter)
	pb.RegisterWatchServer(registrar, adapter)
	pb.RegisterLeaseServer(registrar, adapter)
	pb.RegisterClusterServer(registrar, adapter)
	pb.RegisterMaintenanceServer(registrar, adapter)
	registerUnsupported(registrar, pb.Auth_ServiceDesc, "Tidemark does not support etcd's Auth service; it identifies clients by their TLS certificates")
}

// registerUnsupported makes every method of a service fail with reason.
func registerUnsupported(registrar grpc.ServiceRegistrar, description grpc.ServiceDesc, reason string) {
	streams := slices.Clone(description.Streams)
	for _, method := range description.Methods {
		streams = append(streams, grpc.StreamDesc{StreamName: method.MethodName})
	}
	for i := range streams {
		streams[i].Handler = func(any, grpc.ServerStream) error { return status.Error(codes.Unimplemented, reason) }
	}
	registrar.RegisterService(&grpc.ServiceDesc{ServiceName: description.ServiceName, Streams: streams}, nil)
}

// computeID maps a node name or a cluster ID to one of etcd's numeric IDs.
func computeID(name string) uint64 { return xxh3.HashString(name) }

func (a *adapter) convertHeader(header service.Header) *pb.ResponseHeader {
	return &pb.ResponseHeader{
		ClusterId: computeID(header.ClusterID),
		MemberId:  a.memberID,
		Revision:  int64(header.Cursor),
		RaftTerm:  header.Epoch,
	}
}

// getHeaderAt returns the header of a response at cursor.
func (a *adapter) getHeaderAt(cursor uint64) service.Header {
	header := a.service.GetHeader()
	header.Cursor = cursor
	return header
}

// parseMinCursor returns 0 if the call asks for no cursor.
func parseMinCursor(ctx context.Context) (minCursor uint64, _ error) {
	for _, text := range metadata.ValueFromIncomingContext(ctx, minCursorKey) {
		cursor, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return 0, status.Errorf(codes.InvalidArgument, "metadata %s is %q, expected a decimal cursor", minCursorKey, text)
		}
		minCursor = max(minCursor, cursor)
	}
	return minCursor, nil
}

// readState runs readView with the options of the call's metadata, and returns a gRPC status on failure.
func (a *adapter) readState(ctx context.Context, isSerializable bool, readView func(service.View) error) (service.Header, error) {
	minCursor, err := parseMinCursor(ctx)
	if err != nil {
		return service.Header{}, err
	}
	if err := a.waitForLeader(ctx, !isSerializable); err != nil {
		return service.Header{}, err
	}
	header, err := a.service.Read(ctx, service.ReadOptions{MinCursor: minCursor, Linearizable: !isSerializable}, readView)
	if err != nil {
		return service.Header{}, convertReadError(err)
	}
	markStale(ctx, header)
	return header, nil
}

// checkMetadata applies hasleader and min-cursor to a call that reads nothing before it is sent to the writer.
func (a *adapter) checkMetadata(ctx context.Context) error {
	minCursor, err := parseMinCursor(ctx)
	if err != nil {
		return err
	}
	if minCursor > a.service.GetHeader().Cursor {
		_, err = a.readState(ctx, true, func(service.View) error { return nil })
		return err
	}
	const usesWriter = true
	return a.waitForLeader(ctx, usesWriter)
}
