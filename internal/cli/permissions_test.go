package cli

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/replica"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const everyClientGrants = `grants = [{client = "*", read = [""], write = [""]}]`

func startSecuredShell(t *testing.T) (testShell, *testcluster.Cluster) {
	if testtls.Current == nil {
		t.Skip("needs TLS")
	}
	t.Parallel()
	cluster, err := testcluster.StartCluster(t.TempDir())
	require.NoError(t, err)
	shell := newTestShell(t, cluster)
	shell.runWrite("put a allow")
	return shell, cluster
}

func (s testShell) applyGrants(text string, expectedStatus int) string {
	s.t.Helper()
	path := filepath.Join(s.t.TempDir(), "permissions.toml")
	require.NoError(s.t, os.WriteFile(path, []byte(text), 0o600))
	return s.runCommand("admin permissions apply "+path, "", expectedStatus)
}

// issueCopy renews the certificate of an identity, and returns copies of its files, which the next renewal leaves alone.
func issueCopy(t *testing.T, role auth.Role, name string) config.TLS {
	files, directory := testtls.Current.IssueFiles(role, name, time.Hour), t.TempDir()
	for _, path := range []*string{&files.CertificateFile, &files.KeyFile} {
		content, err := os.ReadFile(*path)
		require.NoError(t, err)
		*path = filepath.Join(directory, filepath.Base(*path))
		require.NoError(t, os.WriteFile(*path, content, 0o600))
	}
	return files
}

// runAs is runCommand with the certificate of files.
func (s testShell) runAs(files config.TLS, commandLine string, expectedStatus int) string {
	s.t.Helper()
	return s.runCommand(fmt.Sprintf("%s --tls-cert %s --tls-key %s", commandLine, files.CertificateFile, files.KeyFile), "", expectedStatus)
}

func TestApplyRefusesAnEditOfOutdatedGrants(t *testing.T) {
	shell, _ := startSecuredShell(t)
	const addedGrant = "[[grants]]\nclient = 'maps'\nread = ['maps/']\n"
	outdated := shell.runCommand("admin permissions show", "", exitSuccess)
	require.Contains(t, outdated, "'test'")
	shell.applyGrants("grants = []", exitSuccess)
	require.Contains(t, shell.applyGrants(outdated+addedGrant, exitRefused), "have since changed")

	edited := shell.runCommand("admin permissions show", "", exitSuccess) + addedGrant
	shell.applyGrants(edited, exitSuccess)
	require.Contains(t, shell.applyGrants(edited, exitSuccess), "3 of 3 nodes confirmed", "a repetition changes nothing")
	shown := shell.runCommand("admin permissions show", "", exitSuccess)
	require.Contains(t, shown, "'maps'")
	require.NotContains(t, shown, "'test'")
}

func TestOnlyOneOfConcurrentEditsIsApplied(t *testing.T) {
	shell, _ := startSecuredShell(t)
	checkConcurrentEdits(t, shell)
}

func checkConcurrentEdits(t *testing.T, shell testShell) {
	base := shell.runCommand("admin permissions show", "", exitSuccess)
	var commandLines []string
	for i := range 16 {
		path := filepath.Join(t.TempDir(), "permissions.toml")
		require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "%s[[grants]]\nclient = 'team-%d'\nread = ['a']\n", base, i), 0o600))
		commandLines = append(commandLines, "admin permissions apply "+path)
	}
	require.Equal(t, map[int]int{exitSuccess: 1, exitRefused: len(commandLines) - 1}, shell.runConcurrently(commandLines))
}

func TestConcurrentFilesWithoutABaseVersionAreAllApplied(t *testing.T) {
	shell, _ := startSecuredShell(t)
	path := filepath.Join(t.TempDir(), "permissions.toml")
	require.NoError(t, os.WriteFile(path, []byte(everyClientGrants), 0o600))
	commandLines := slices.Repeat([]string{"admin permissions apply " + path}, 3)
	require.Equal(t, map[int]int{exitSuccess: len(commandLines)}, shell.runConcurrently(commandLines))
}

// runConcurrently returns the number of commands with each exit status.
func (s testShell) runConcurrently(commandLines []string) map[int]int {
	statuses, countsByStatus := make(chan int), map[int]int{}
	for _, commandLine := range commandLines {
		go func() { statuses <- Run(s.buildArguments(commandLine), nil, io.Discard, io.Discard) }()
	}
	for range commandLines {
		countsByStatus[<-statuses]++
	}
	return countsByStatus
}

func TestConcurrentRevocationsLeaveAQuorum(t *testing.T) {
	shell, cluster := startSecuredShell(t)
	waitUntilServing(t, cluster.Nodes...)
	testnode.WaitUntil(t, "every voter is admitted", func() bool {
		return strings.Count(shell.runCommand("admin voters", "", exitSuccess), "admitted") == len(cluster.Voters)
	})
	// The writer keeps its certificate, so that no failover hides the outcome.
	var commandLines []string
	for i, voter := range cluster.Nodes {
		status := voter.GetService().GetStatus()
		if status.Membership.GetWriter().Name == status.Name {
			shell.endpoint = status.Address
		} else {
			commandLines = append(commandLines, "admin revoke --wait-fleet=false "+cluster.Voters[i].TLS.CertificateFile)
		}
	}
	require.Equal(t, map[int]int{exitSuccess: 1, exitRefused: 1}, shell.runConcurrently(commandLines))
}

func TestRevocationCoversTheEarlierCertificatesOfItsName(t *testing.T) {
	shell, _ := startSecuredShell(t)
	shell.applyGrants(everyClientGrants, exitSuccess)
	var billing []config.TLS
	for range 4 {
		billing = append(billing, issueCopy(t, auth.RoleClient, "billing"))
	}
	shell.runCommand("admin revoke --key-only "+billing[1].CertificateFile, "", exitSuccess)
	shell.runAs(billing[0], "get a", exitSuccess)
	require.Contains(t, shell.runAs(billing[1], "get a", exitFailure), "is revoked")

	others := []config.TLS{billing[3], issueCopy(t, auth.RoleClient, "billin"), issueCopy(t, auth.RoleAdministrator, "billing")}
	output := shell.runCommand("admin revoke -o json "+billing[2].CertificateFile, "", exitSuccess)
	require.Regexp(t, `^{"outcome":"saved",.*"confirmed_count":3,.*"revoked":"client \\"billing\\""}`, output)
	for _, files := range billing[:3] {
		require.Contains(t, shell.runAs(files, "get a", exitFailure), "is revoked")
	}
	for _, files := range others {
		shell.runAs(files, "put b 1", exitSuccess)
	}

	earlier, later := issueCopy(t, auth.RoleAdministrator, "renewed"), issueCopy(t, auth.RoleAdministrator, "renewed")
	require.Contains(t, shell.runAs(earlier, "admin revoke "+later.CertificateFile, exitRefused), "an earlier certificate of that name")
}

func TestNodeWithARevokedCertificateStopsServing(t *testing.T) {
	shell, cluster := startSecuredShell(t)
	connected := config.Replica{Common: config.Common{DataDirectory: t.TempDir(), TLS: issueCopy(t, auth.RoleReplica, "revoked")}}
	absent := config.Replica{Common: config.Common{DataDirectory: t.TempDir(), TLS: connected.TLS}}
	running, _ := runReplica(t, cluster, connected)
	stopped, stop := runReplica(t, cluster, absent)
	waitUntilServing(t, running, stopped)
	stop()

	shell.runCommand("admin revoke --wait-fleet=false "+connected.TLS.CertificateFile, "", exitSuccess)
	restarted, _ := runReplica(t, cluster, absent)
	for _, revoked := range []*node.Node{running, restarted} {
		testnode.WaitUntil(t, "the replica refuses calls", func() bool {
			return strings.Contains(fmt.Sprint(revoked.GetService().CheckServing()), "own certificate")
		})
	}

	renewed := issueCopy(t, auth.RoleReplica, "revoked")
	require.NoError(t, os.Rename(renewed.KeyFile, connected.TLS.KeyFile))
	require.NoError(t, os.Rename(renewed.CertificateFile, connected.TLS.CertificateFile))
	waitUntilServing(t, running, restarted)
}

func TestRestoredClusterAdmitsOnlyItsReviewerUntilTheApproval(t *testing.T) {
	original, _ := startSecuredShell(t)
	original.applyGrants(everyClientGrants, exitSuccess)
	leaked, honest := issueCopy(t, auth.RoleAdministrator, "leaked"), issueCopy(t, auth.RoleClient, "honest")
	others := []config.TLS{leaked, honest, issueCopy(t, auth.RoleReplica, "honest")}
	backupPath := filepath.Join(t.TempDir(), "backup")
	original.runCommand("backup "+backupPath, "", exitSuccess)

	restored := startRestoredShell(t, backupPath)
	restored.runCommand("get a", "", exitSuccess)
	for _, files := range others {
		require.Contains(t, restored.runAs(files, "get a", exitFailure), "admits only its reviewer")
	}
	oldReplica := transport.NewPool(transport.Network{Dialer: new(net.Dialer), TLS: testtls.LoadClientConfig(others[2])})
	defer oldReplica.Close()
	_, err := replica.ProbeAddress(t.Context(), oldReplica, strings.Split(restored.endpoint, ",")[0], &peerpb.ProbeRequest{})
	require.NoError(t, err, "an old replica cannot learn of the restore")
	require.Contains(t, restored.runAs(leaked, "admin permissions approve", exitFailure), "admits only its reviewer")
	require.Contains(t, restored.runCommand("admin permissions show", "", exitSuccess), "# This cluster was restored")
	output := restored.runCommand("admin revoke --timeout 2s "+leaked.CertificateFile, "", exitUnconfirmed)
	require.Regexp(t, "(?s)saved.*unconfirmed: "+peerpb.RestorePlaceholderName, output)

	require.Contains(t, restored.runCommand("fleet remove "+peerpb.RestorePlaceholderName, "", exitRefused), "cannot register before")
	restored.runCommand("admin permissions approve", "", exitSuccess)
	restored.runCommand("fleet remove "+peerpb.RestorePlaceholderName, "", exitSuccess)
	restored.runCommand("fleet wait", "", exitSuccess)
	restored.runAs(honest, "put a deny", exitSuccess)
	require.Contains(t, restored.runAs(leaked, "get a", exitFailure), "is revoked")

	restored.runCommand("backup "+backupPath, "", exitSuccess)
	cluster, err := testcluster.NewCluster(t.TempDir())
	require.NoError(t, err)
	newTestShell(t, cluster)
	for path, expected := range map[string]string{"": "pass --reviewer", honest.CertificateFile: "that of an administrator", leaked.CertificateFile: "is revoked in the backup"} {
		_, stderr := runRestore(t, backupPath, cluster.Voters[0], "--reviewer", path)
		require.Contains(t, stderr, expected)
		require.NoDirExists(t, cluster.Voters[0].DataDirectory)
	}
}
