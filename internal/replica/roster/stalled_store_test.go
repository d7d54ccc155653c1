package roster

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func TestNodeWhoseStoreHasStoppedLeavesTheRoster(t *testing.T) {
	v := startTestVoter(t, batchtest.NewJournal())
	saveRequest := v.saveRequest
	member := v.newAgent(&peerpb.RosterEntry{MemberId: 3, Name: "member"}, func(ctx context.Context, request Request) (uint64, error) {
		return saveRequest(ctx, request)
	})
	require.NoError(t, member.submitRegistration(t.Context()))
	saveRequest = func(ctx context.Context, _ Request) (uint64, error) {
		<-ctx.Done() // The store has stopped, so it shows no result.
		return 0, ctx.Err()
	}
	member.Deregister(t.Context())
	require.Zero(t, v.store.GetHead().State.GetRows(clusterstate.Roster).GetCount())
}
