package roster

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/store"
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

// K877: a replaced voter boots, and its registration is saved. It then learns that it is retired, which stops its forwarder before the result arrives.
func TestRetiredVoterRemovesARegistrationThatItsStoreLacks(t *testing.T) {
	v := startTestVoter(t, batchtest.NewJournal())
	running, stopForwarder := context.WithCancel(t.Context())
	defer stopForwarder()
	options := v.newAgent(&peerpb.RosterEntry{MemberId: 3, Name: "retired", IsVoter: true}, func(ctx context.Context, request Request) (uint64, error) {
		if running.Err() == nil {
			_, err := v.saveRequest(ctx, request)
			require.NoError(t, err)
			stopForwarder()
		}
		return 0, running.Err()
	}).options
	var err error
	options.Store, err = store.Open(store.Options{FS: faultfs.NewMemory(0), Directory: "store", Clock: &v.clock})
	require.NoError(t, err)
	require.NoError(t, options.Store.Apply(batchtest.NewJournal().Seal(v.store.GetHead().Membership)))
	retired := NewAgent(options)

	retired.KeepRegistered(running)
	require.Equal(t, 1, v.store.GetHead().State.GetRows(clusterstate.Roster).GetCount())
	retired.Deregister(running)
	require.Zero(t, v.store.GetHead().State.GetRows(clusterstate.Roster).GetCount())
}
