package node_test

import (
	"encoding/hex"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func TestExpiredRelayRegistersAgainWithoutAPathToTheWriter(t *testing.T) {
	t.Parallel()
	c, partition := startRestartableCluster(t, 3), &outboundPartition{}
	c.environment.Dialer = partition
	c.environment.WrapPacketConn = func(socket net.PacketConn) net.PacketConn { return partitionedSocket{socket, partition} }
	settings := c.newStaleReplicaSettings() // The only replica of a region is its relay.
	relay := c.runNode(node.OpenReplica(settings, c.environment))
	waitUntilServing(t, relay)
	fleet := peerpb.NewFleetClient(c.connectWith(c.issueFiles(auth.RoleAdministrator, "ops"), c.voters[0].Listen))
	isExpired := func() bool {
		listed, err := fleet.ListMembers(testnode.NewContext(t), &peerpb.ListMembersRequest{})
		require.NoError(t, err)
		return len(listed.Expired) > 0
	}
	partition.blocksAll.Store(true)
	testnode.WaitUntil(t, "the relay has expired", isExpired)

	voterClient := c.connectClient("billing", c.voters[0].Listen)
	testnode.WaitUntil(t, "the relay is live", func() bool {
		voterStatus, err := voterClient.GetStatus(testnode.NewContext(t))
		require.NoError(t, err)
		for _, voter := range c.voters { // The partition follows a change of the writer.
			if voter.Name == voterStatus.Writer {
				partition.blockedAddress.Store(voter.Listen)
				partition.blocksAll.Store(false)
			}
		}
		return !isExpired() && !relay.GetService().GetHeader().IsStale()
	})
}

func TestVoterForwardsOnlyTheCallersOwnRegistration(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	clusterID, err := hex.DecodeString(c.replicaNode.GetService().GetHeader().ClusterID)
	require.NoError(t, err)
	forwardRow := func(name string, clusterID []byte, row clusterstate.Change) codes.Code {
		fleet := peerpb.NewFleetClient(c.connectWith(c.issueFiles(auth.RoleReplica, name), c.voters[1].Listen))
		_, err := fleet.ForwardRegistration(testnode.NewContext(t), &peerpb.ForwardRegistrationRequest{Update: peerpb.NewStateUpdate(row), ClusterId: clusterID})
		return status.Code(err)
	}
	registration := clusterstate.Change{Table: clusterstate.Roster, Key: "location", Value: (&peerpb.RosterEntry{MemberId: 1, Owner: "replica own", MaxFormatVersion: batch.LatestFormatVersion}).Encode()}
	require.Equal(t, codes.PermissionDenied, forwardRow("other", clusterID, registration))
	require.Equal(t, codes.FailedPrecondition, forwardRow("own", slices.Repeat([]byte{1}, len(clusterID)), registration))
	require.Equal(t, codes.InvalidArgument, forwardRow("own", clusterID, clusterstate.Change{Table: clusterstate.Revocations, Key: "key"}))
	testnode.WaitUntil(t, "the registration is saved", func() bool { return forwardRow("own", clusterID, registration) == codes.OK })
	require.Equal(t, codes.PermissionDenied, forwardRow("other", clusterID, clusterstate.Change{Table: clusterstate.Roster, Key: "location"}))
}
