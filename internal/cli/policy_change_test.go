package cli

import (
	"context"
	"net"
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

// linkDialer closes all its connections once cut is closed.
type linkDialer struct{ cut <-chan struct{} }

func (d linkDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	select {
	case <-d.cut:
		return nil, net.ErrClosed
	default:
	}
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err == nil {
		go func() {
			<-d.cut
			_ = connection.Close()
		}()
	}
	return connection, err
}

func TestFencedNodeDoesNotConfirmTheRevocationOfAnAdministrator(t *testing.T) {
	shell, cluster := startSecuredShell(t)
	tryCommand := func(shell testShell, commandLine string) (status int, _ string) {
		var output strings.Builder
		return Run(shell.buildArguments(commandLine), strings.NewReader(""), &output, &output), output.String()
	}
	shell.runCommand("admin set max-staleness 2s", "", exitSuccess)
	former := issueCopy(t, auth.RoleAdministrator, "former")
	settings := config.Replica{Common: config.Common{Name: "absent", DataDirectory: t.TempDir(), TLS: issueCopy(t, auth.RoleReplica, "absent")}}
	link, cutLink := context.WithCancel(t.Context())
	replica, stop := runReplicaWithDialer(t, cluster, settings, linkDialer{link.Done()})
	waitUntilServing(t, replica)
	testnode.WaitUntil(t, "the replica has every value", func() bool { return replica.GetService().GetStatus().IsComplete })
	cutLink()

	// The replica is listed as fenced for some seconds, and then leaves the roster.
	testnode.WaitUntil(t, "the revocation is confirmed", func() bool {
		status, output := tryCommand(shell, "admin revoke "+former.CertificateFile)
		require.False(t, status == exitSuccess && strings.Contains(output, "fenced"), output)
		return status == exitSuccess
	})
	stop()

	replica, _ = runReplica(t, cluster, settings)
	waitUntilServing(t, replica)
	testnode.WaitUntil(t, "the replica has every value", func() bool { return replica.GetService().GetStatus().IsComplete })
	require.NoError(t, cluster.Stop())
	testnode.WaitUntil(t, "the replica exceeds its bound", func() bool { return replica.GetService().GetServingState().ExceedsStalenessBound })
	unlisted := issueCopy(t, auth.RoleAdministrator, "unlisted") // The replica cannot know whether it is revoked.
	shell.endpoint = replica.GetService().GetStatus().Address
	commandLine := "backup --allow-stale " + filepath.Join(t.TempDir(), "backup") + " --tls-cert " + unlisted.CertificateFile + " --tls-key " + unlisted.KeyFile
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
