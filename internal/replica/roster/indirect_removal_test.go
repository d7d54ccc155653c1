package roster

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// otherVoter lists each requested member with silenceNanos.
type otherVoter struct {
	peerpb.UnimplementedFleetServer
	silenceNanos atomic.Int64
}

func (o *otherVoter) ListMembers(_ context.Context, request *peerpb.ListMembersRequest) (*peerpb.ListMembersResponse, error) {
	response := new(peerpb.ListMembersResponse)
	for _, id := range request.MemberIds {
		response.Members = append(response.Members, &peerpb.FleetMember{Entry: &peerpb.RosterEntry{MemberId: id}, ConfirmedCursor: 1, SilenceNanos: o.silenceNanos.Load()})
	}
	return response, nil
}

func TestMemberThatReportsOnlyToAnotherVoterIsNotRemoved(t *testing.T) {
	v, other := startTestVoter(t, batchtest.NewJournal()), new(otherVoter)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := transport.NewServer(nil)
	peerpb.RegisterFleetServer(server, other)
	go func() { _ = server.Serve(listener) }() // It ends with Stop.
	defer server.Stop()
	require.NoError(t, v.store.Apply(v.journal.Seal(&batch.Membership{Voters: []batch.Voter{
		{Name: "voter", Region: testRegion, Address: v.address}, {Name: "other", Region: "west", Address: listener.Addr().String()},
	}})))
	v.addReplica(clusterstate.Roster)

	require.ErrorContains(t, v.removeReplica(func() {}), "is running")
	other.silenceNanos.Store(int64(time.Hour))
	require.NoError(t, v.removeReplica(func() {}))
	require.Empty(t, v.admin.agent.ListMembers().Members)
}
