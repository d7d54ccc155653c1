package roster

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func TestNodeWhoseStoreHasStoppedLeavesTheRoster(t *testing.T) {
	v := startTestVoter(t, batchtest.NewJournal())
	saveRequest := v.saveRequest
	member := v.newAgent(&peerpb.RosterEntry{MemberId: 3, Name: "member"}, func(ctx context.Context, request Request) (uint64, error) {
		return saveRequest(ctx, request)
	})
	require.NoError(t, member.submitRegistration(t.Context()))
	saveRequest = func(ctx context.Context, request Request) (uint64, error) {
		if clock.Sleep(ctx, (liveness.SilenceTimeout+deregistrationTimeout)/2); ctx.Err() != nil {
			return 0, ctx.Err()
		}
		saved, err := v.orderRequest(request) // The store applies nothing.
		return saved.GetIndex(), err
	}
	member.Deregister(t.Context())
	var err error
	if v.journal.GetCluster().State.GetRows(clusterstate.Roster).GetCount() > 0 {
		err = errors.New("the entry stays")
	}
	knownbug.ExpectFailure(t, "K897", err, "the entry stays")
}
