package node_test

import (
	"encoding/hex"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

func TestRunningVoterThatIsReplacedLeavesTheRoster(t *testing.T) {
	t.Parallel()
	c := startRestartableCluster(t, 3)
	name := c.slots[2].Name
	c.replaceSlot(2)
	testnode.WaitUntil(t, "the replaced voter stops", func() bool { return c.nodes[2].GetService().CheckServing() != nil })
	require.ErrorIs(t, c.stops[2](), consensus.ErrRetired)
	fleet := peerpb.NewFleetClient(c.connectWith(c.voters[1].TLS, c.voters[0].Listen))
	listed, err := fleet.ListMembers(testnode.NewContext(t), &peerpb.ListMembersRequest{})
	require.NoError(t, err)
	for _, member := range slices.Concat(listed.Members, listed.Expired) {
		require.NotEqual(t, name, member.Entry.Name)
	}
}

func TestVoterThatMissedAChangeAcceptsTheNewVoterOfItsFile(t *testing.T) {
	t.Parallel()
	c := startRestartableCluster(t, 3)
	require.NoError(t, errors.Join(c.stops[0](), c.stops[1](), c.stops[2]()))
	c.voters[0].Voters[2].Name = "added"
	c.startVoter(0)
	testnode.WaitUntil(t, "the voter has resumed", func() bool { return c.nodes[0].GetService().GetStatus().IsAdmitted })
	probed, err := peerpb.NewInspectionClient(c.connectWith(c.voters[1].TLS, c.voters[0].Listen)).Probe(testnode.NewContext(t), &peerpb.ProbeRequest{})
	require.NoError(t, err)
	for range 3 { // The report is malformed, which the voter notices only if it accepts the sender.
		err = c.sendReport(c.issueFiles(auth.RoleVoter, "added"), &peerpb.VoterReport{Name: "added", ClusterId: probed.ClusterId, ReplacementCount: 7})
	}
	require.Equal(t, codes.InvalidArgument, status.Code(err))
}

func TestVoterDeregistersOnlyTheCallersOwnProcess(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	clusterID, err := hex.DecodeString(c.replicaNode.GetService().GetHeader().ClusterID)
	require.NoError(t, err)
	connectAs := func(role auth.Role, name string) peerpb.FleetClient {
		return peerpb.NewFleetClient(c.connectWith(c.issueFiles(role, name), c.voters[1].Listen))
	}
	own, entry := connectAs(auth.RoleReplica, "own"), &peerpb.RosterEntry{MemberId: 1, Owner: "replica own", MaxFormatVersion: batch.LatestFormatVersion}
	registration := peerpb.NewStateUpdate(clusterstate.Change{Table: clusterstate.Roster, Key: "location", Value: entry.Encode()})
	testnode.WaitUntil(t, "the registration is saved", func() bool {
		_, err := own.ForwardRegistration(testnode.NewContext(t), &peerpb.ForwardRegistrationRequest{Update: registration, ClusterId: clusterID})
		return err == nil
	})
	isListedAfterCall := func(caller peerpb.FleetClient, memberID uint64) bool {
		testnode.WaitUntil(t, "the call succeeds", func() bool {
			_, err := caller.Deregister(testnode.NewContext(t), &peerpb.DeregisterRequest{ClusterId: clusterID, MemberId: memberID})
			return err == nil
		})
		listed, err := own.ListMembers(testnode.NewContext(t), &peerpb.ListMembersRequest{})
		require.NoError(t, err)
		return slices.ContainsFunc(slices.Concat(listed.Members, listed.Expired), func(member *peerpb.FleetMember) bool { return member.Entry.Owner == entry.Owner })
	}
	require.True(t, isListedAfterCall(connectAs(auth.RoleReplica, "other"), 1))
	require.True(t, isListedAfterCall(connectAs(auth.RoleVoter, "removed"), 1))
	require.True(t, isListedAfterCall(own, 3))
	_, err = own.Deregister(testnode.NewContext(t), &peerpb.DeregisterRequest{ClusterId: make([]byte, len(clusterID)), MemberId: 1})
	require.Equal(t, codes.FailedPrecondition, status.Code(err))
	require.False(t, isListedAfterCall(own, 1))
}
