package admin

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter"
)

func TestChangeOfVotersWithoutAnExpectedVersionIsInvalid(t *testing.T) {
	_, err := (&Server{Voter: new(voter.Voter)}).ChangeVoters(t.Context(), new(peerpb.ChangeVotersRequest))
	require.Equal(t, codes.InvalidArgument, status.Code(err))
}
