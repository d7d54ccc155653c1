package roster

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func TestForwardedRegistrationRequiresTheClustersOwnFormatVersion(t *testing.T) {
	for name, formatVersion := range map[string]uint32{"version 2": batch.FormatVersion2, "version 3": batch.FormatVersion3} {
		t.Run(name, func(t *testing.T) {
			journal := batchtest.NewJournal()
			journal.Builder = batch.Cluster{FormatVersion: formatVersion}.NewBuilder(batchtest.ClusterID, batch.Genesis, 1)
			var write peerpb.ForwardedWrite
			follower := startTestVoter(t, journal).newAgent(&peerpb.RosterEntry{MemberId: 2, Name: "follower", IsVoter: true}, func(_ context.Context, request Request) (uint64, error) {
				write.Kind = &peerpb.ForwardedWrite_StateUpdate{StateUpdate: request.StateUpdate}
				return 0, nil
			})
			replica := identity.Client{Role: identity.RoleReplica, Name: "fleet"}
			follower.options.Authenticate = func(context.Context) (identity.Client, error) { return replica, nil }
			entry := &peerpb.RosterEntry{MemberId: 3, Owner: peerpb.FormatOwner(replica)}
			registration := peerpb.NewStateUpdate(clusterstate.Change{Table: clusterstate.Roster, Key: "location", Value: entry.Encode()})

			_, err := fleetServer{agent: follower}.ForwardRegistration(t.Context(), &peerpb.ForwardRegistrationRequest{Update: registration, ClusterId: batchtest.ClusterID[:]})
			require.NoError(t, err)
			require.Equal(t, formatVersion, write.GetRequiredFormatVersion())
		})
	}
}
