package etcd

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// leaderTimeout is the length of an outage from which on a node has "no leader". It outlasts
// a failover, which ends no watch in etcd either, and is within the 2 s of I9.
const leaderTimeout = 1750 * time.Millisecond

// errNotServing answers a transaction that a starting or stopping node has not begun. etcd accepts no
// connection then, but a node must, for other nodes. This exact status is the only one on which
// clientv3 sends a transaction to its next endpoint; it does so with a read on any Unavailable.
var errNotServing = status.Error(codes.Unavailable, "there is no connection available")

// isLeaderRequired reports whether the client used etcd's require-leader option.
func isLeaderRequired(ctx context.Context) bool {
	return slices.Contains(metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataRequireLeaderKey), rpctypes.MetadataHasLeader)
}

// lacksRequiredLeader is false on a node that is not serving, whose own error makes the client try another.
func (a *adapter) lacksRequiredLeader(ctx context.Context) bool {
	return a.service.GetOutageDuration() >= leaderTimeout && isLeaderRequired(ctx) && a.service.CheckServing() == nil
}

// checkLeader returns the error that ends the stream after leaderTimeout. Until then it sets leaderTimer.
func (s *watchStream) checkLeader() error {
	switch duration := s.service.GetOutageDuration(); {
	case duration >= leaderTimeout:
		return rpctypes.ErrGRPCNoLeader
	case duration > 0:
		s.leaderTimer = time.After(leaderTimeout - duration)
	}
	return nil
}
