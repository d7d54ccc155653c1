package roster

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/transport"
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

func TestDeregistrationThroughVotersUsesAnEarlierCertificate(t *testing.T) {
	v := startTestVoter(t, batchtest.NewJournal())
	// The test's voter has no TLS, so it takes all callers for the earlier owner once that one's network is in use.
	var usesFormerNetwork atomic.Bool
	earlier, renamed := identity.Client{Role: identity.RoleReplica, Name: "earlier"}, identity.Client{Role: identity.RoleReplica, Name: "renamed"}
	v.admin.agent.options.AuthenticateWithoutSlot = func(context.Context) (identity.Client, error) {
		if usesFormerNetwork.Load() {
			return earlier, nil
		}
		return renamed, nil
	}
	saveRequest, owner := v.saveRequest, earlier
	options := v.newAgent(&peerpb.RosterEntry{MemberId: 3, Name: "member"}, func(ctx context.Context, request Request) (uint64, error) {
		return saveRequest(ctx, request)
	}).options
	options.GetOwner = func() string { return peerpb.FormatOwner(owner) }
	options.NewFormerNetwork = func(formerOwner string) (transport.Network, error) {
		usesFormerNetwork.Store(formerOwner == peerpb.FormatOwner(earlier))
		return options.Network, nil
	}
	member := NewAgent(options)
	require.NoError(t, member.submitRegistration(t.Context()))
	owner = renamed
	saveRequest = func(context.Context, Request) (uint64, error) { return 0, ErrUnreachable }
	member.Deregister(t.Context())
	require.Zero(t, v.store.GetHead().State.GetRows(clusterstate.Roster).GetCount())
}
