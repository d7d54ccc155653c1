package node_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/metadata"

	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestWriteWithoutANewCursorIsNotConfirmedBesideAStoppedNode(t *testing.T) {
	t.Parallel()
	c, partition := startRestartableCluster(t, 3), &outboundPartition{}
	c.environment.Dialer = partition
	c.environment.WrapPacketConn = func(socket net.PacketConn) net.PacketConn { return partitionedSocket{socket, partition} }
	replica, stopReplica := c.startOpenedNode(node.OpenReplica(c.newStaleReplicaSettings(), c.environment))
	waitUntilServing(t, replica)
	connection := c.connectWith(c.issueFiles(auth.RoleAdministrator, "ops"), c.voters[0].Listen)
	keys, leases := pb.NewKVClient(connection), pb.NewLeaseClient(connection)
	newContext := func(timeout time.Duration) context.Context {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		t.Cleanup(cancel)
		return metadata.AppendToOutgoingContext(ctx, "wait-fleet", "true")
	}
	var put *pb.PutResponse
	var granted *pb.LeaseGrantResponse
	testnode.WaitUntil(t, "the fleet has confirmed the last cursor", func() bool {
		var grantErr, putErr error
		granted, grantErr = leases.LeaseGrant(testnode.NewContext(t), &pb.LeaseGrantRequest{TTL: 3600})
		put, putErr = keys.Put(newContext(testnode.Timeout), &pb.PutRequest{Key: []byte("key")})
		return grantErr == nil && putErr == nil
	})
	partition.blocksAll.Store(true) // The replica cannot remove its entry.
	require.NoError(t, stopReplica())

	_, err := keys.Compact(newContext(4*time.Second), &pb.CompactionRequest{Revision: put.Header.Revision})
	require.ErrorContains(t, err, "edge")
	_, err = leases.LeaseRevoke(newContext(4*time.Second), &pb.LeaseRevokeRequest{ID: granted.ID})
	require.ErrorContains(t, err, "edge")
}
