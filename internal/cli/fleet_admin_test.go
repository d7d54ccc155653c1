package cli

import (
	"context"
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// fakeFleetVoter answers each call of FleetAdmin with its own name.
type fakeFleetVoter struct {
	peerpb.UnimplementedFleetAdminServer
	peerpb.UnimplementedInspectionServer
	status *peerpb.NodeStatus
}

func (v fakeFleetVoter) Probe(context.Context, *peerpb.ProbeRequest) (*peerpb.NodeStatus, error) {
	return v.status, nil
}

// ListProcessIDs answers as an older release does, except for the name "restarted" or a silence of 7 s.
func (v fakeFleetVoter) ListProcessIDs(ctx context.Context, request *peerpb.ListProcessIDsRequest) (*peerpb.ProcessIDs, error) {
	if len(request.Names) == 1 && request.Names[0] == "restarted" || request.SilentForNanos == 7e9 {
		return new(peerpb.ProcessIDs), nil
	}
	return v.UnimplementedFleetAdminServer.ListProcessIDs(ctx, request)
}

func TestFleetRemoveSendsTheExpectedProcesses(t *testing.T) {
	t.Parallel()
	endpoint := serveFleetVoters(t, batch.FormatVersion3)
	require.NotContains(t, runWithoutTLS(t, exitSuccess, "fleet", "remove", "restarted", "--endpoint", endpoint), "voter-0")
	require.NotContains(t, runWithoutTLS(t, exitSuccess, "fleet", "remove", "--silent-for", "7s", "--endpoint", endpoint), "voter-0")
}

func (v fakeFleetVoter) RemoveMembers(_ context.Context, request *peerpb.RemoveMembersRequest) (*peerpb.RemoveMembersResponse, error) {
	if request.ExpectedProcesses != nil {
		return new(peerpb.RemoveMembersResponse), nil
	}
	return &peerpb.RemoveMembersResponse{RemovedNames: []string{v.status.Peer.Name}}, nil
}

func (v fakeFleetVoter) SetMaxStaleness(context.Context, *peerpb.SetMaxStalenessRequest) (*peerpb.SetMaxStalenessResponse, error) {
	return &peerpb.SetMaxStalenessResponse{PendingNames: []string{v.status.Peer.Name}}, nil
}

// serveFleetVoters returns the address of the first voter.
func serveFleetVoters(t *testing.T, maxFormatVersions ...uint32) string {
	var peers []*peerpb.Peer
	for index := range maxFormatVersions {
		peers = append(peers, &peerpb.Peer{Name: fmt.Sprint("voter-", index), Address: testnode.ReserveAddress(t)})
	}
	for index, peer := range peers {
		listener, err := net.Listen("tcp", peer.Address)
		require.NoError(t, err)
		voter := fakeFleetVoter{status: &peerpb.NodeStatus{Peer: peer, IsVoter: true, Voters: peers, MaxFormatVersion: maxFormatVersions[index]}}
		server := grpc.NewServer()
		peerpb.RegisterFleetAdminServer(server, voter)
		peerpb.RegisterInspectionServer(server, voter)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
	}
	return peers[0].Address
}
