package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/node/voternode"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testtls"
)

func TestNewClusterThatWaitsForAVoterAdvisesNoUpgrade(t *testing.T) {
	if testtls.Current == nil {
		t.Skip("needs TLS")
	}
	t.Parallel()
	cluster, err := testcluster.NewCluster(t.TempDir())
	require.NoError(t, err)
	cluster.Voters, cluster.Endpoints = cluster.Voters[:2], cluster.Endpoints[:2]
	for _, settings := range cluster.Voters {
		require.NoError(t, voternode.FormatVoter(settings))
	}
	require.NoError(t, cluster.Start())
	shell, grantsPath := newTestShell(t, cluster), filepath.Join(t.TempDir(), "grants.toml")
	require.NoError(t, os.WriteFile(grantsPath, []byte(`grants = [{client = "billing", read = ["billing/"]}]`), 0o600))
	for _, commandLine := range []string{"admin permissions apply " + grantsPath, "admin revoke " + testtls.Current.GetFiles(auth.RoleClient, "billing").CertificateFile} {
		var output strings.Builder
		require.NotEqual(t, exitSuccess, Run(shell.buildArguments(commandLine), nil, &output, &output))
		require.NotContains(t, output.String(), "admin upgrade")
		require.Contains(t, output.String(), "voter-3")
	}
}
