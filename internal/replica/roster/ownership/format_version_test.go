package ownership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func TestProcessThatCannotReadTheFormatDoesNotRegister(t *testing.T) {
	checkEntry := func(formatVersion uint32, entry *peerpb.RosterEntry) error {
		return CheckFormatVersions(batch.Cluster{FormatVersion: formatVersion}, []clusterstate.Change{{Table: clusterstate.Roster, Key: "a", Value: entry.Encode()}})
	}
	require.ErrorContains(t, checkEntry(batch.FormatVersion5, &peerpb.RosterEntry{MemberId: 3}), "cannot read format version 5")
	require.NoError(t, checkEntry(batch.FormatVersion5, &peerpb.RosterEntry{MemberId: 3, MaxFormatVersion: batch.FormatVersion5}))
	require.NoError(t, checkEntry(batch.FormatVersion5, &peerpb.RosterEntry{MemberId: 2, EvictionId: 1}), "an eviction")
	require.NoError(t, checkEntry(batch.FormatVersion5, nil), "a removal")
	require.NoError(t, checkEntry(batch.FormatVersion4, &peerpb.RosterEntry{MemberId: 3}), "release 0.4.0 states no version")
}
