package service_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestBackupCountsTheTimeSinceTheLastBatchForTTLs(t *testing.T) {
	const silence = grantTTL / 2
	n := startTTLNode(t)
	ctx := auth.WithIdentity(testnode.NewContext(t), auth.Identity{Role: auth.RoleAdministrator})
	exportTTLClock := func() lease.Milliseconds {
		_, uptime, encoded, err := n.Service.ExportClusterState(ctx, service.ReadOptions{})
		require.NoError(t, err)
		changes, err := clusterstate.ParseChanges(encoded)
		require.NoError(t, err)
		return lease.GetDowntime(new(clusterstate.State).ApplyChanges(changes...)).ReadClock(uptime).Time
	}
	before := exportTTLClock()
	n.clock.Advance(silence)
	var err error
	if elapsed := exportTTLClock() - before; elapsed < lease.RoundDown(silence) {
		err = fmt.Errorf("the exported TTL clock advanced by %d ms in %v", elapsed, silence)
	}
	knownbug.ExpectFailure(t, "K233", err, "the exported TTL clock advanced by")
}
