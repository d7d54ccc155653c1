package sequencer

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/lease"
)

func TestLeasesOfALongNameTakeMoreOfTheCapacity(t *testing.T) {
	const nameSize = 2048
	writer, owner := newSecuredWriter(t), identity.Client{Role: identity.RoleClient, Name: strings.Repeat("x", nameSize)}
	granted := lease.Lease{TTL: lease.RoundUp(time.Hour), Owner: owner}
	for granted.ID = 1000; granted.ID < 1000+batch.MaxClusterStateSize/2/nameSize; granted.ID++ {
		writer.leases.addLease(granted, granted.TTL)
	}
	require.Equal(t, batch.OutcomeTooManyLeases, writer.forwardWrites(member, administrator, newGrantWrite(time.Hour))[0].Outcome)
	for granted.ID--; granted.ID >= 1000; granted.ID-- {
		writer.leases.removeLease(granted)
	}
	require.Zero(t, writer.leases.totalCount)
	require.Equal(t, batch.OutcomeApplied, writer.forwardWrites(member, administrator, newGrantWrite(time.Hour))[0].Outcome)
}
