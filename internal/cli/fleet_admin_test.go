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

func (v fakeFleetVoter) SetMaxStaleness(context.Context, *peerpb.SetMaxStalenessRequest) (*peerpb.SetMaxStalenessResponse, error) {
	return &peerpb.SetMaxStalenessResponse{PendingNames: []string{v.status.Peer.Name}}, nil
}

func TestCommandIsNotSentToAVoterThatWouldIgnoreItsHeader(t *testing.T) {
	t.Parallel()
	endpoint := serveFleetVoters(t, batch.FormatVersion3)
	require.Contains(t, runWithoutTLS(t, exitFailure, "admin", "set", "max-staleness", "0s", "--endpoint", endpoint), "upgrade one voter")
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
