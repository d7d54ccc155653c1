package test

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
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
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/node/voternode"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
)

const (
	editorKey     = "policy/key"
	replicaGrants = "[[grants]]\nreplica = '*'\nwrite = ['']\n"
	editorGrants  = replicaGrants + "[[grants]]\nclient = 'policy-editor'\nread = ['policy/']\nwrite = ['policy/']\n"
)

// securedCluster is three voters and a replica in this process, laid out as docs/operations.md
// says. Its directory has tls, and a subdirectory for each host that stands for its file system.
type securedCluster struct {
	t         *testing.T
	directory string
	authority *testtls.Authority
	slots     []config.Slot
	voters    []*securedHost
	replica   *securedHost
}

type securedHost struct {
	settings config.Common
	node     *node.Node
	stopNode func()
	// expectedError is what the node must have stopped with.
	expectedError error
}

func startSecuredCluster(t *testing.T) *securedCluster {
	t.Parallel()
	startWatchdog(t)
	c := &securedCluster{t: t, directory: t.TempDir()}
	c.authority = testtls.NewAuthority(filepath.Join(c.directory, "tls"), editorGrants)
	c.authority.GetFiles(auth.RoleAdministrator, "ops")
	for _, region := range []string{"us-east", "us-west", "eu-west"} {
		voter := c.newHost(auth.RoleVoter, region+"-1", region+"-1")
		c.voters, c.slots = append(c.voters, voter), append(c.slots, config.Slot{Name: voter.settings.Name, Region: region, Address: voter.settings.Listen})
	}
	c.replica = c.newHost(auth.RoleReplica, "fleet", "replica-1")
	for _, voter := range c.voters {
		require.NoError(t, voternode.FormatVoter(c.getVoterSettings(voter)))
	}
	c.startHosts(c.listHosts()...)
	return c
}

func (c *securedCluster) listHosts() []*securedHost {
	return append([]*securedHost{c.replica}, c.voters...)
}

func (c *securedCluster) newHost(role auth.Role, certificateName, name string) *securedHost {
	c.authority.GetFiles(role, certificateName)
	root := filepath.Join(c.directory, name+".example.com")
	directory := root + "/etc/tidemark/"
	c.runScript(exitSuccess, fmt.Sprintf("mkdir -p %[1]s; cd tls; cp ca.pem permissions.toml %[1]s; cp %[2]s-%[3]s.pem %[1]snode.pem; cp %[2]s-%[3]s-key.pem %[1]snode-key.pem",
		directory, role, certificateName))
	return &securedHost{settings: config.Common{
		Name: name, DataDirectory: root + "/data", Listen: testnode.ReserveAddress(c.t), HTTPListen: testnode.ReserveAddress(c.t),
		TLS:             config.TLS{CAFile: directory + "ca.pem", CertificateFile: directory + "node.pem", KeyFile: directory + "node-key.pem"},
		PermissionsFile: directory + "permissions.toml",
	}}
}

func (c *securedCluster) getVoterSettings(voter *securedHost) *config.Voter {
	return &config.Voter{Cluster: "test", Common: voter.settings, Voters: slices.Clone(c.slots), PreferredWriterRegion: "us-east"}
}

func (c *securedCluster) startHosts(hosts ...*securedHost) {
	for _, host := range hosts {
		c.startNode(host)
	}
	c.waitUntilLive(hosts...)
}

func (c *securedCluster) startNode(host *securedHost) {
	logFile, err := os.Create(c.getLogPath(host))
	require.NoError(c.t, err)
	environment := node.Environment{Logger: slog.New(slog.NewTextHandler(logFile, nil))}
	if host == c.replica {
		host.node, err = node.OpenReplica(&config.Replica{Common: host.settings, Region: "sa-east", Join: []string{c.slots[0].Address}}, environment)
	} else {
		host.node, err = voternode.OpenVoter(c.getVoterSettings(host), environment)
	}
	require.NoError(c.t, err)
	ctx, cancel := context.WithCancel(c.t.Context())
	var run sync.WaitGroup
	run.Go(func() {
		err := host.node.Run(ctx)
		<-ctx.Done()
		assert.ErrorIs(c.t, err, host.expectedError)
	})
	host.stopNode = func() {
		cancel()
		run.Wait()
		logFile.Close()
	}
	c.t.Cleanup(host.stopNode)
}

func (c *securedCluster) waitUntilLive(hosts ...*securedHost) {
	c.t.Helper()
	for _, host := range hosts {
		testnode.WaitUntil(c.t, host.settings.Name+" is live", func() bool {
			status := host.node.GetService().GetStatus()
			return status.IsServing && !status.IsStale() && status.IsAdmitted == status.IsVoter
		})
	}
}

func (c *securedCluster) getLogPath(host *securedHost) string {
	return filepath.Join(c.t.ArtifactDir(), host.settings.Name+".log")
}

func (c *securedCluster) readLog(host *securedHost) string {
	text, err := os.ReadFile(c.getLogPath(host))
	require.NoError(c.t, err)
	return string(text)
}

// runScript runs script in the administrator's shell, where scp copies to the hosts' directories.
func (c *securedCluster) runScript(expectedStatus int, script string) string {
	c.t.Helper()
	command := exec.CommandContext(testnode.NewContext(c.t), "bash", "-euc", `scp() { cp "$1" "${2/:/}"; }; tidemark() { "$TIDEMARK" "$@"; }; `+script)
	var endpoints []string
	for _, slot := range c.slots {
		endpoints = append(endpoints, slot.Address)
	}
	command.Dir, command.Env = c.directory, []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + c.directory, "TIDEMARK=" + executable, "TIDEMARK_ENDPOINT=" + strings.Join(endpoints, ","),
		"TIDEMARK_TLS_CA=tls/ca.pem", "TIDEMARK_TLS_CERT=tls/administrator-ops.pem", "TIDEMARK_TLS_KEY=tls/administrator-ops-key.pem",
	}
	output, err := command.CombinedOutput()
	require.Equal(c.t, expectedStatus, command.ProcessState.ExitCode(), "%s: %v\n%s", script, err, output)
	return string(output)
}

func (c *securedCluster) connectAPIs(host *securedHost, files config.TLS) apiClients {
	return connectAPIs(c.t, host.settings.Listen, host.settings.HTTPListen, testtls.LoadClientConfig(files))
}

func (c *securedCluster) connectEditor(host *securedHost) apiClients {
	return c.connectAPIs(host, c.authority.GetFiles(auth.RoleClient, "policy-editor"))
}

// waitForMetric waits until a line of the host's metrics matches pattern.
func (c *securedCluster) waitForMetric(host *securedHost, pattern string) {
	c.t.Helper()
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: c.authority.NewClientConfig(auth.RoleClient, "prometheus")}}
	defer client.CloseIdleConnections()
	require.Eventually(c.t, func() bool {
		text, _ := readBody(sendHTTP(c.t.Context(), client, http.MethodGet, "https://"+host.settings.HTTPListen+"/metrics", ""))
		return regexp.MustCompile("(?m)^" + pattern + "$").MatchString(text)
	}, progressTimeout, 50*time.Millisecond, pattern)
}

func (c *securedCluster) getReadiness(host *securedHost) (statusCode int) {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: c.authority.NewClientConfig(auth.RoleClient, "prometheus"), DisableKeepAlives: true}}
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, "https://"+host.settings.HTTPListen+"/readyz", nil)
	require.NoError(c.t, err)
	response, err := client.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	return response.StatusCode
}
