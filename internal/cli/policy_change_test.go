package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
)

func TestFencedNodeDoesNotConfirmTheRevocationOfAnAdministrator(t *testing.T) {
	shell, cluster := startSecuredShell(t)
	tryCommand := func(shell testShell, commandLine string) (status int, _ string) {
		var output strings.Builder
		return Run(shell.buildArguments(commandLine), strings.NewReader(""), &output, &output), output.String()
	}
	shell.runCommand("admin set max-staleness 2s", "", exitSuccess)
	former := issueCopy(t, auth.RoleAdministrator, "former")
	settings := config.Replica{Common: config.Common{Name: "absent", DataDirectory: t.TempDir(), ServeStale: true, TLS: issueCopy(t, auth.RoleReplica, "absent")}}
	replica, stop := runReplica(t, cluster, settings)
	waitUntilServing(t, replica)
	testnode.WaitUntil(t, "the replica has every value", func() bool { return replica.GetService().GetStatus().IsComplete })
	stop()

	// The replica is listed as fenced for some seconds, and then leaves the roster.
	testnode.WaitUntil(t, "the revocation is confirmed", func() bool {
		status, output := tryCommand(shell, "admin revoke "+former.CertificateFile)
		require.False(t, status == exitSuccess && strings.Contains(output, "fenced"), output)
		return status == exitSuccess
	})

	require.NoError(t, cluster.Stop())
	replica, _ = runReplica(t, cluster, settings)
	shell.endpoint = replica.GetService().GetStatus().Address
	commandLine := "backup --allow-stale " + filepath.Join(t.TempDir(), "backup") + " --tls-cert " + former.CertificateFile + " --tls-key " + former.KeyFile
	shell.runCommand(commandLine+" --timeout 1s", "", exitFailure)

	// The recovery file admits the key that it lists, and no other.
	current := issueCopy(t, auth.RoleAdministrator, "current")
	require.NoError(t, os.Symlink(current.CertificateFile, filepath.Join(settings.DataDirectory, node.RecoveryFileName)))
	shell.runAs(current, "backup --allow-stale "+filepath.Join(t.TempDir(), "backup"), exitSuccess)
	require.Contains(t, shell.runCommand(commandLine, "", exitFailure), node.RecoveryFileName)
}

func TestCertificateOfAnotherCARevokesNoName(t *testing.T) {
	shell, _ := startSecuredShell(t)
	own := testtls.Current.GetFiles(auth.RoleClient, "test")
	foreign := testtls.NewAuthority(t.TempDir(), "").GetFiles(auth.RoleClient, "test")
	require.Contains(t, shell.runCommand("admin revoke "+foreign.CertificateFile, "", exitRefused), "no CA of this cluster")
	shell.runAs(own, "get a", exitSuccess)
}
