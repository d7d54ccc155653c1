package test

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// runAdmin runs an admin command against a cluster with TLS, and returns all its output.
func (s *scenario) runAdmin(expectedStatus int, arguments ...string) string {
	s.t.Helper()
	files, _ := s.cluster.GetCertificateFiles()
	stdout, stderr := runCommand(s.t, expectedStatus, slices.Concat([]string{"admin"}, arguments, []string{
		"--endpoint", s.cluster.GetNodes()[0].Address, "--tls-ca", files.CAFile, "--tls-cert", files.CertificateFile, "--tls-key", files.KeyFile,
	})...)
	return stdout + stderr
}

// The replica still reaches the writer, but receives no batch, so only the writer can refuse its clients.
func TestPartitionedReplicaSavesNoWriteAfterARevocation(t *testing.T) {
	s := startCluster(t, devcluster.Options{UsesTLS: true})
	files, _ := s.cluster.GetCertificateFiles()
	authority, replica, writer := testtls.NewAuthority(filepath.Dir(files.CAFile), editorGrants), s.getNode("us-west-replica-1"), s.getNode(s.findWriter())
	const leakedGrants = "[[grants]]\nclient = 'leaked'\nread = ['']\nwrite = ['']\n"
	s.runAdmin(exitSuccess, "permissions", "apply", writeFile(t, editorGrants+leakedGrants))
	connectAPIs(t, replica.Address, replica.HTTPAddress, replica.TLS).requireAllowed(editorKey) // The replica now has the grants.
	clientsByDenial := map[string]apiClients{
		"permission denied": connectAPIs(t, replica.Address, replica.HTTPAddress, authority.NewClientConfig(auth.RoleClient, "policy-editor")),
		"is revoked":        connectAPIs(t, replica.Address, replica.HTTPAddress, authority.NewClientConfig(auth.RoleClient, "leaked")),
	}
	for _, clients := range clientsByDenial {
		clients.requireAllowed(editorKey)
	}

	s.injectAction(devcluster.ActionBlockInbound, replica.Name)
	changes := [][]string{
		{"permissions", "apply", writeFile(t, replicaGrants+leakedGrants)}, {"revoke", authority.GetFiles(auth.RoleClient, "leaked").CertificateFile},
	}
	for _, change := range changes { // The puts must follow while the replica's connection to the writer is still open.
		s.runAdmin(exitSuccess, append(change, "--wait-fleet=false")...)
	}
	cursor := s.getStatus(writer.Name).Cursor
	var puts sync.WaitGroup
	for _, clients := range clientsByDenial {
		for _, client := range clients.apis {
			puts.Go(func() { assert.Error(t, client.putKey(t.Context(), editorKey), client.name) })
		}
	}
	testnode.WaitUntil(t, "the writer has denied each put", func() bool { return s.countInLog(writer.Name, "denied a call") >= 6 })
	s.healFaults()
	puts.Wait()
	require.Equal(t, cursor, s.getStatus(writer.Name).Cursor)

	// The nodes' permissions file grants the editor its keys.
	s.restartNodes(s.injectAction(devcluster.ActionKill, s.listNodes()...)...)
	for denial, clients := range clientsByDenial {
		clients.requireDenied(editorKey, denial)
	}

	s.injectAction(devcluster.ActionPause, replica.Name)
	for _, change := range [][]string{
		{"permissions", "apply", writeFile(t, replicaGrants)}, {"revoke", authority.GetFiles(auth.RoleClient, "policy-editor").CertificateFile},
	} {
		require.Regexp(t, "(?s)saved.*unconfirmed: .*"+replica.Name, s.runAdmin(exitUnconfirmed, append(change, "--timeout", "2s")...))
	}
	s.injectAction(devcluster.ActionResume, replica.Name)
}

func TestOnlyTheCommandChangesPermissions(t *testing.T) {
	c := startSecuredCluster(t)
	editor := c.connectEditor(c.replica)
	requireWatchesEnded := editor.openWatches(editorKey)
	require.NoError(t, os.WriteFile(c.voters[0].settings.PermissionsFile, []byte(replicaGrants), 0o600))
	require.NoError(t, os.WriteFile(c.replica.settings.PermissionsFile, []byte(replicaGrants+"wirte = []"), 0o600))
	c.waitForMetric(c.voters[0], "tidemark_permissions_file_ignored 1")
	c.waitForMetric(c.replica, "tidemark_security_reload_failed 1")
	require.Contains(t, c.runScript(exitSuccess, "tidemark status"), "has no effect")
	require.Contains(t, c.readLog(c.voters[0]), "has no effect")
	require.Contains(t, c.runScript(exitFailure, "tidemark admin permissions apply "+c.replica.settings.PermissionsFile), "permissions.toml:4: unknown setting")
	require.Contains(t, c.runScript(exitFailure, "tidemark admin permissions apply "+writeFile(t, "")), "is empty")
	editor.requireAllowed(editorKey)

	apply := "tidemark admin permissions apply " + c.voters[0].settings.PermissionsFile
	require.Contains(t, c.runScript(exitFailure, apply+" --tls-cert tls/replica-fleet.pem --tls-key tls/replica-fleet-key.pem"), "may not call")
	c.runScript(exitSuccess, apply)
	requireWatchesEnded(time.Now())
	editor.requireDenied(editorKey, "permission denied")
	c.waitForMetric(c.voters[0], "tidemark_permissions_file_ignored 0")
	c.waitForMetric(c.replica, "tidemark_denied_calls_total 12") // For each API: the open watch, a put, a get and a new watch.
	c.waitForMetric(c.replica, "tidemark_permission_changes_total 1")
	require.Contains(t, c.readLog(c.replica), `msg="denied a call" node=replica-1 role=client name=policy-editor`)
	require.Regexp(t, `administrator applies permissions.* name=ops`, c.readLog(c.voters[0]))
}

func TestExpiryEndsOpenConnections(t *testing.T) {
	c := startSecuredCluster(t)
	files := c.authority.IssueFiles(auth.RoleAdministrator, "visitor", 5*time.Second)
	credentials, err := auth.LoadCredentials(files)
	require.NoError(t, err)
	visitor := c.connectAPIs(c.replica, files)
	visitor.openWatches(editorKey)(credentials.GetExpiry())
	visitor.requireDenied(editorKey, "expired certificate")
}

func TestRemovalOfACAEndsOpenConnections(t *testing.T) {
	c := startSecuredCluster(t)
	files := testtls.NewAuthority(t.TempDir(), "").GetFiles(auth.RoleAdministrator, "visitor")
	c.runScript(exitSuccess, "cat "+files.CAFile+" >> "+c.replica.settings.TLS.CAFile)
	c.runScript(exitSuccess, "cat tls/ca.pem >> "+files.CAFile)
	visitor, editor := c.connectAPIs(c.replica, files), c.connectEditor(c.replica)
	testnode.WaitUntil(t, "the replica trusts the second CA", func() bool { return visitor.apis[0].getKey(t.Context(), editorKey) == nil })
	visitor.requireAllowed(editorKey)
	requireWatchesEnded := visitor.openWatches(editorKey)

	c.runScript(exitSuccess, "cp tls/ca.pem "+c.replica.settings.TLS.CAFile)
	requireWatchesEnded(time.Now())
	visitor.requireDenied(editorKey, "unknown certificate authority")
	editor.requireAllowed(editorKey)
}

func TestVoterCertificateCountsOnlyInTheMembership(t *testing.T) {
	c := startSecuredCluster(t)
	replaced, joiner := c.voters[2], c.newHost(auth.RoleVoter, "sa-east-1", "sa-east-1")
	c.slots[2] = config.Slot{Name: "sa-east-1", Region: "sa-east", Address: joiner.settings.Listen}
	c.startNode(joiner)
	for _, host := range []*securedHost{c.voters[0], c.replica} {
		c.connectAPIs(host, joiner.settings.TLS).requireDenied(editorKey, "not in the cluster's membership")
	}
	former := c.connectAPIs(c.voters[1], replaced.settings.TLS)
	former.requireAllowed(editorKey)
	requireWatchesEnded := former.openWatches(editorKey)

	c.runScript(exitSuccess, "tidemark admin replace-voter eu-west-1 sa-east-1 sa-east "+joiner.settings.Listen)
	requireWatchesEnded(time.Now())
	former.requireDenied(editorKey, "not in the cluster's membership")
	replaced.expectedError = consensus.ErrRetired
	testnode.WaitUntil(t, "the replaced voter learns it", func() bool { return replaced.node.GetService().CheckServing() != nil })
	c.waitUntilLive(joiner)
	c.connectEditor(joiner).requireAllowed(editorKey)
}

func TestRevocationLocksOutNeitherTheAdministratorNorTheQuorum(t *testing.T) {
	c := startSecuredCluster(t)
	require.Contains(t, c.runScript(exitRefused, "tidemark admin revoke tls/administrator-ops.pem"), "runs with that certificate's key")
	require.Contains(t, c.runScript(exitRefused, "tidemark admin revoke tls/ca.pem"), "remove it from every node's CA file")
	require.Contains(t, c.runScript(exitFailure, "tidemark admin revoke tls/ca-key.pem"), "no PEM certificate")

	// Both nodes still use their certificates, and the voter is the preferred writer.
	c.runScript(exitSuccess, "for name in replica-fleet voter-us-east-1; do tidemark admin revoke tls/$name.pem --wait-fleet=false --endpoint "+c.slots[1].Address+"; done")
	time.Sleep(revocationBound)
	c.waitUntilLive(c.voters[1:]...)
	c.connectEditor(c.voters[1]).requireAllowed(editorKey)
	require.Contains(t, c.runScript(exitRefused, "tidemark admin revoke tls/voter-eu-west-1.pem --endpoint "+c.slots[1].Address), "only 1 of 3 voters would remain")
	for _, revoked := range []*securedHost{c.replica, c.voters[0]} {
		testnode.WaitUntil(t, "the revoked node is stale", func() bool { return revoked.node.GetService().GetHeader().IsStale() })
		testnode.WaitUntil(t, "the revoked node refuses calls", func() bool { return revoked.node.GetService().CheckServing() != nil })
		require.Equal(t, http.StatusServiceUnavailable, c.getReadiness(revoked))
		require.EqualValues(t, 1, revoked.node.GetService().GetHeader().Cursor, "%s received a later write", revoked.settings.Name)
	}

	c.runScript(exitSuccess, "tidemark certs tls --voter us-east-1; cp tls/voter-us-east-1.pem "+c.voters[0].settings.TLS.CertificateFile+
		"; cp tls/voter-us-east-1-key.pem "+c.voters[0].settings.TLS.KeyFile)
	c.waitUntilLive(c.voters[0])
}

// The replica is erased by hand, which works as well as the runbook's fleet rejoin.
func TestRestoreRunbookKeepsGrantsAndRevocations(t *testing.T) {
	c := startSecuredCluster(t)
	earlier := c.connectAPIs(c.voters[0], c.authority.GetFiles(auth.RoleAdministrator, "earlier"))
	later := c.connectAPIs(c.voters[0], c.authority.GetFiles(auth.RoleAdministrator, "later"))
	c.runScript(exitSuccess, "tidemark admin revoke tls/administrator-earlier.pem; tidemark admin permissions apply "+writeFile(t, "grants = []"))
	c.runScript(exitSuccess, "tidemark backup - > backup; tidemark admin revoke tls/administrator-later.pem; cp tls/administrator-later.pem leaked.pem")
	c.restoreVoters()
	c.startHosts(c.voters...)
	earlier.requireDenied(editorKey, "is revoked")
	later.requireDenied(editorKey, "admits only its reviewer")
	testnode.WaitUntil(t, "the old replica refuses reads", func() bool { return c.replica.node.GetService().CheckServing() != nil })
	c.replica.stopNode()
	require.NoError(t, os.RemoveAll(c.replica.settings.DataDirectory))

	c.runScript(exitSuccess, readRunbook(t, "backup.md", "Review access after a restore"))
	c.replica = &securedHost{settings: c.replica.settings}
	c.startHosts(c.replica)
	later.requireDenied(editorKey, "is revoked")
	c.connectEditor(c.replica).requireDenied(editorKey, "may not|etcdserver: permission denied")
}

func TestConversionMovesThePermissionsFileIntoTheJournal(t *testing.T) {
	s, installThisRelease := startReleaseCluster(t, firstReleaseCommit)
	files, _ := s.cluster.GetCertificateFiles()
	authority, replica := testtls.NewAuthority(filepath.Dir(files.CAFile), editorGrants), s.getNode("us-east-replica-1")
	installThisRelease()
	s.restartNodes(s.injectAction(devcluster.ActionKill, s.listNodes()...)...)

	editor := connectAPIs(t, replica.Address, replica.HTTPAddress, authority.NewClientConfig(auth.RoleClient, "policy-editor"))
	editor.waitUntilWritable(editorKey)
	revoke := []string{"revoke", authority.GetFiles(auth.RoleClient, "policy-editor").CertificateFile}

	s.runAdmin(exitSuccess, "upgrade")
	require.Contains(t, s.runAdmin(exitSuccess, "permissions", "show"), "policy-editor")
	editor.waitUntilWritable(editorKey)
	requireWatchesEnded := editor.openWatches(editorKey)
	s.runAdmin(exitSuccess, revoke...)
	requireWatchesEnded(time.Now())
	editor.requireDenied(editorKey, "is revoked")
}

func TestRenewedCertificatesExpireWithoutAFailover(t *testing.T) {
	if !*isFullSize {
		t.Skip("needs -full")
	}
	s := startCluster(t, devcluster.Options{UsesTLS: true})
	s.startWorkload(getDefaultWorkload())
	files, _ := s.cluster.GetCertificateFiles()
	authority := testtls.NewAuthority(filepath.Dir(files.CAFile), replicaGrants)
	const renewalInterval = 12 * time.Second
	for _, lifetime := range []time.Duration{2 * renewalInterval, time.Hour, time.Hour} {
		authority.IssueFiles(auth.RoleReplica, "dev", lifetime)
		for _, name := range s.listVoters() {
			authority.IssueFiles(auth.RoleVoter, name, lifetime)
		}
		time.Sleep(renewalInterval)
	}
	require.Positive(t, s.countInLog(s.findWriter(), "has a new certificate"))
	require.Zero(t, s.checkPromises().Writes["refused: writer_changed"])
}

// readRunbook returns the first script after a heading of a page of the manual.
func readRunbook(t *testing.T, pageName, heading string) string {
	page, err := os.ReadFile("../docs/" + pageName)
	require.NoError(t, err)
	match := regexp.MustCompile("(?s)# " + heading + "\n.*?```sh\n(.*?)```").FindSubmatch(page)
	require.NotNil(t, match, heading)
	return string(match[1])
}

func TestSecurityRunbooksWorkAsWritten(t *testing.T) {
	c := startSecuredCluster(t)
	c.runScript(exitSuccess, readRunbook(t, "security.md", "Add a team"))
	c.connectEditor(c.replica).requireAllowed(editorKey)
	for _, runbook := range [][2]string{
		{"A client's", "client-billing"}, {"An administrator's", "administrator-ops"}, {"A replica's", "replica-fleet"}, {"A voter's", "voter-us-east-1"},
	} {
		path := filepath.Join(c.directory, "tls", runbook[1])
		files := config.TLS{CAFile: c.replica.settings.TLS.CAFile, CertificateFile: path + ".pem", KeyFile: path + "-key.pem"}
		leaked := c.connectAPIs(c.voters[1], files)
		leaked.requireAllowed("billing/key")
		requireWatchesEnded := leaked.openWatches("billing/key")

		// The operator no longer has the leaked certificate, because it was renewed since.
		role, name, _ := strings.Cut(runbook[1], "-")
		c.runScript(exitSuccess, "tidemark certs tls --"+role+" "+name)

		c.runScript(exitSuccess, readRunbook(t, "security.md", runbook[0]+" key has leaked"))
		requireWatchesEnded(time.Now())
		leaked.requireDenied("billing/key", "is revoked")
		for _, host := range c.listHosts() {
			renewed := c.connectAPIs(host, files).apis[0]
			testnode.WaitUntil(t, "the new certificate writes through "+host.settings.Name, func() bool { return renewed.putKey(t.Context(), "billing/key") == nil })
		}
		c.waitUntilLive(c.listHosts()...)
	}
	require.Regexp(t, "(# Revoked: .*\n){8}", c.runScript(exitSuccess, "tidemark admin permissions show"))
}
