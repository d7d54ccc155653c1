package cli

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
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
		require.Contains(t, describeNextSteps(source, time.Time{}, identity.Client{}), testCase.expected, "%+v", testCase)
	}
}

func TestRestoreOfAnEarlierStateMeasuresTheOutageFromThatState(t *testing.T) {
	original, url := startTestShell(t), t.TempDir()
	cursor := original.runWrite("put a allow --ttl 1h")
	original.runCommand("backup "+url, "", exitSuccess)
	original.runWrite("put b mistake")
	original.runCommand("backup "+url, "", exitSuccess)
	cluster, err := testcluster.NewCluster(t.TempDir())
	require.NoError(t, err)
	var output strings.Builder
	arguments := []string{"restore", url, "--to-cursor", fmt.Sprint(cursor), "--config", writeVoterConfig(t, cluster.Voters[0])}
	require.Equal(t, exitSuccess, Run(arguments, nil, &output, &output), &output)
	stateTime := regexp.MustCompile(`the state is that of ([^.Z]+)`).FindStringSubmatch(output.String())[1]
	require.Contains(t, output.String(), "OUTAGE is the time from "+stateTime)
}
