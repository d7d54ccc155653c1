package etcd

import (
	"cmp"
	"context"
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// minTTLSeconds is that of an etcd with default timeouts.
	minTTLSeconds = 2
	second        = int64(lease.Second)
)

func newLeaseRequest(action peerpb.LeaseAction, id int64) service.WriteRequest {
	return service.WriteRequest{Request: forward.Request{Lease: &peerpb.LeaseRequest{Action: action, Id: id}}}
}

func (a *adapter) LeaseGrant(ctx context.Context, request *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	if request.TTL > int64(lease.MaxTTL)/second {
		return nil, rpctypes.ErrGRPCLeaseTTLTooLarge
	}
	grant, ttlSeconds := newLeaseRequest(peerpb.LeaseAction_LEASE_ACTION_GRANT, request.ID), max(request.TTL, minTTLSeconds)
	grant.Lease.TtlMs = ttlSeconds * second
	result, err := a.saveRequest(ctx, grant)
	if err != nil {
		return nil, err
	}
	return &pb.LeaseGrantResponse{Header: a.convertHeader(a.getHeaderAt(result.Cursor)), ID: result.Numbers[0], TTL: ttlSeconds}, nil
}

// LeaseRevoke may be the repeat of a saved revocation, since clientv3 sends it again after any Unavailable.
func (a *adapter) LeaseRevoke(ctx context.Context, request *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	waitFleet, err := parseFleetOptions(ctx)
	if err != nil {
		return nil, err
	}
	revocation := newLeaseRequest(peerpb.LeaseAction_LEASE_ACTION_REVOKE, request.ID)
	revocation.WaitFleet = waitFleet
	result, err := a.saveRequest(ctx, revocation)
	header := a.service.GetHeader()
	switch {
	case errors.Is(result.Err, forward.ErrLeaseNotFound):
		return nil, cmp.Or(a.confirmStateChange(ctx, header.Cursor, waitFleet), err)
	case status.Code(err) == codes.Aborted:
		return nil, convertRepeatableError(result.Err)
	case err != nil:
		return nil, err
	}
	return &pb.LeaseRevokeResponse{Header: a.convertHeader(header)}, a.confirmStateChange(ctx, header.Cursor, waitFleet)
}

// LeaseTimeToLive asks the writer, since only it knows when the lease was last renewed.
func (a *adapter) LeaseTimeToLive(ctx context.Context, request *pb.LeaseTimeToLiveRequest) (*pb.LeaseTimeToLiveResponse, error) {
	if err := a.checkMetadata(ctx); err != nil {
		return nil, err
	}
	result := a.service.Write(ctx, newLeaseRequest(peerpb.LeaseAction_LEASE_ACTION_INSPECT, request.ID))
	response := &pb.LeaseTimeToLiveResponse{Header: a.convertHeader(a.getHeaderAt(result.Cursor)), ID: request.ID, TTL: -1}
	if errors.Is(result.Err, forward.ErrLeaseNotFound) {
		return response, nil
	} else if result.Err != nil {
		return nil, convertRepeatableError(result.Err)
	}
	if response.TTL, response.GrantedTTL = result.Numbers[0]/second, result.Numbers[1]/second; !request.Keys {
		return response, nil
	}
	_, err := a.readState(ctx, true, func(view service.View) (err error) {
		response.Keys, err = view.ListLeasedKeys(request.ID)
		return err
	})
	return response, err
}

func (a *adapter) LeaseLeases(ctx context.Context, _ *pb.LeaseLeasesRequest) (*pb.LeaseLeasesResponse, error) {
	var leases []lease.Lease
	header, err := a.readState(ctx, false, func(view service.View) (err error) {
		leases, err = view.ListLeases()
		return err
	})
	slices.SortStableFunc(leases, func(a, b lease.Lease) int { return cmp.Compare(a.MaxDeadline, b.MaxDeadline) })
	response := &pb.LeaseLeasesResponse{Header: a.convertHeader(header)}
	for _, granted := range leases {
		response.Leases = append(response.Leases, &pb.LeaseStatus{ID: granted.ID})
	}
	return response, err
}
