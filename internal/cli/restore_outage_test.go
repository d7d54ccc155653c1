package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/lease"
)

func TestRestoreNamesTheOutageThatTheBackupLacks(t *testing.T) {
	for _, testCase := range []struct {
		formatVersion   uint32
		isStale, hasGap bool
		expected        string
	}{
		{batch.FormatVersion3, true, false, "--outage AGE_OF_THE_BACKUP\n"},
		{batch.FormatVersion3, true, true, "could not measure"},
		{batch.FormatVersion3, false, true, "could not measure"},
		{batch.FormatVersion2, false, false, "--outage AGE_OF_THE_BACKUP\n"},
		{batch.FormatVersion2, true, false, "had been stale"},
	} {
		state := new(clusterstate.State).ApplyChanges(lease.Downtime{HasGap: testCase.hasGap}.EncodeRow())
		source := &backup.Backup{
			Summary: backup.Summary{Header: &api.Header{Stale: testCase.isStale}}, HasKeyWithTTL: true,
			Cluster: batch.Cluster{FormatVersion: testCase.formatVersion, State: state},
		}
		require.Contains(t, describeNextSteps(source, identity.Client{}), testCase.expected, "%+v", testCase)
	}
}
