package cli

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/replica"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func TestOnlyTheEndpointOfNoMemberIsToBeDropped(t *testing.T) {
	expired := replica.FleetNode{Peer: &peerpb.Peer{Address: "expired:1"}, Member: &peerpb.FleetMember{IsExpired: true}}
	errUnreachable := errors.New("unreachable")
	fleet := appendEndpoints([]replica.FleetNode{expired}, []replica.FleetNode{
		{Peer: expired.Peer, Err: errUnreachable}, {Peer: &peerpb.Peer{Address: "other:1"}, Err: errUnreachable},
	})
	require.Len(t, fleet, 3)
	require.Equal(t, errUnreachable, fleet[1].Err)
	require.ErrorContains(t, fleet[2].Err, "no member has this address, so drop it from --endpoint")
}
