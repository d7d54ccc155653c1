package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testtls"
)

func TestStaleBackupRecoversAVoterThatRestartedWithoutAMajority(t *testing.T) {
	original, cluster := startSecuredShell(t)
	original.runWrite("put a saved")
	testShell{t: t, endpoint: cluster.Endpoints[0]}.runCommand("get a --linearizable", "", exitSuccess)
	require.NoError(t, cluster.Stop())
	restarted, err := testcluster.NewCluster(filepath.Dir(cluster.Voters[0].DataDirectory))
	require.NoError(t, err)
	restarted.Voters, restarted.Endpoints = restarted.Voters[:1], restarted.Endpoints[:1]
	require.NoError(t, restarted.Start())
	defer func() { require.NoError(t, restarted.Stop()) }()

	survivor, path := testShell{t: t, endpoint: restarted.Endpoints[0]}, filepath.Join(t.TempDir(), "backup")
	administrator, commandLine := issueCopy(t, auth.RoleAdministrator, "recovery"), "backup --timeout 3s -o json "+path
	require.Contains(t, survivor.runAs(administrator, commandLine+" --allow-stale", exitFailure), node.RecoveryFileName)
	client := testtls.Current.GetFiles(auth.RoleClient, "test")
	recoveryPath := filepath.Join(restarted.Voters[0].DataDirectory, node.RecoveryFileName)
	require.NoError(t, os.Symlink(administrator.CertificateFile, recoveryPath))
	survivor.runAs(client, commandLine+" --allow-stale", exitFailure)
	survivor.runAs(administrator, commandLine, exitFailure)
	survivor.runAs(administrator, "get a --timeout 300ms", exitFailure)
	require.Contains(t, survivor.runAs(administrator, commandLine+" --allow-stale", exitSuccess), `"stale":true`)
	require.Contains(t, startRestoredShell(t, path).runCommand("get a --linearizable", "", exitSuccess), "saved")
}
