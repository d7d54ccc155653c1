package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/transport/datagram"
	"github.com/dosmark/tidemark/internal/transport/datagram/congestion"
)

func TestDetourUsesTheNearestVoterOfAThirdRegionWhileThePathFlaps(t *testing.T) {
	membership := &batch.Membership{Voters: []batch.Voter{
		{Address: "writer", Region: "a"}, {Address: "beside-writer", Region: "a"},
		{Address: "far", Region: "b"}, {Address: "near", Region: "c"}, {Address: "local", Region: "home"},
	}}
	var paths []datagram.PathStatus
	for index, roundTrip := range []time.Duration{10, 10, 30, 20} {
		paths = append(paths, datagram.PathStatus{Address: membership.Voters[index].Address, Status: congestion.Status{RoundTrip: roundTrip}})
	}
	require.Zero(t, chooseDetour(membership, paths))
	paths[0].IsFlapping = true
	require.Equal(t, "near", chooseDetour(membership, paths).Address)
}
