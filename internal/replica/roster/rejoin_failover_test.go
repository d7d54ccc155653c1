package roster

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// K462.
func TestRejoinThatAFailoverRefusesCanBeRepeated(t *testing.T) {
	for cause, expectedCode := range map[error]codes.Code{ErrFailover: codes.Unavailable, ErrUnreachable: codes.Unavailable, nil: codes.FailedPrecondition} {
		agent := new(Agent)
		agent.options.Authenticate = func(context.Context) (identity.Client, error) { return identity.Client{}, nil }
		agent.options.SaveRequest = func(context.Context, Request) (uint64, error) { return 0, errors.Join(ErrRefused, cause) }
		require.Equal(t, expectedCode, status.Code(adminServer{agent: agent}.saveUpdate(t.Context(), new(peerpb.StateUpdate))), cause)
	}
}
