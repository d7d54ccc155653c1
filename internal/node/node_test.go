package node_test

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/node/voternode"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// testCluster is three voters and one replica in this process, with TLS.
type testCluster struct {
	t           *testing.T
	directory   string
	authority   *auth.Authority
	voters      []*config.Voter
	replica     *config.Replica
	replicaNode *node.Node
	environment node.Environment
}

var nodeRoles = []auth.Role{auth.RoleVoter, auth.RoleReplica}

const testGrants = `grants = [
	{client = "billing", read = [""], write = ["billing/", "direct/"]},
	{replica = "edge", write = ["billing/"]},
]`

func startTestCluster(t *testing.T) *testCluster { return startLimitedCluster(t, 0) }

// newEmptyCluster returns a cluster with a CA and a permissions file, but no node.
func newEmptyCluster(t *testing.T) *testCluster {
	c := &testCluster{t: t, directory: t.TempDir(), environment: node.Environment{Logger: slog.New(slog.NewTextHandler(t.Output(), nil))}}
	c.environment.ProfileHandler = http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
	var err error
	c.authority, err = auth.OpenAuthority(filepath.Join(c.directory, "tls"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(c.getGrantsPath(), []byte(testGrants), 0o600))
	return c
}

func startLimitedCluster(t *testing.T, maxConnections int) *testCluster {
	c := newEmptyCluster(t)
	cluster, err := testcluster.NewCluster(c.directory)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, cluster.Stop()) })
	c.voters, cluster.Logger = cluster.Voters, c.environment.Logger
	for _, settings := range c.voters {
		settings.Common = c.newSettings(auth.RoleVoter, settings.Name, settings.Listen)
		settings.MaxConnections = maxConnections
		require.NoError(t, voternode.FormatVoter(settings))
	}
	require.NoError(t, cluster.Start())
	c.replica = &config.Replica{Common: c.newSettings(auth.RoleReplica, "edge", testnode.ReserveAddress(t)), Region: "south", Join: cluster.Endpoints[:1]}
	c.replicaNode = c.runNode(node.OpenReplica(c.replica, c.environment))
	for _, n := range append(cluster.Nodes, c.replicaNode) {
		testnode.WaitUntil(t, "every node serves", func() bool { return n.GetService().CheckServing() == nil })
	}
	return c
}

func (c *testCluster) getGrantsPath() string { return filepath.Join(c.directory, "permissions.toml") }

func (c *testCluster) issueFiles(role auth.Role, name string) config.TLS {
	files, err := c.authority.IssueCertificate(auth.Identity{Name: name, Role: role}, nil, time.Hour)
	require.NoError(c.t, err)
	return files
}

func (c *testCluster) issueCredentials(role auth.Role, name string) *auth.Credentials {
	credentials, err := auth.LoadCredentials(c.issueFiles(role, name))
	require.NoError(c.t, err)
	return credentials
}

func (c *testCluster) newSettings(role auth.Role, name, address string) config.Common {
	return config.Common{
		Name: name, DataDirectory: filepath.Join(c.directory, name), Listen: address, HTTPListen: testnode.ReserveAddress(c.t),
		TLS: c.issueFiles(role, name), PermissionsFile: c.getGrantsPath(),
	}
}

func (c *testCluster) runNode(n *node.Node, err error) *node.Node {
	require.NoError(c.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- n.Run(ctx) }()
	context.AfterFunc(c.t.Context(), cancel)
	c.t.Cleanup(func() { assert.NoError(c.t, <-result) })
	return n
}

func (c *testCluster) connectClient(name, address string) *client.Client {
	connected, err := client.New(client.Options{Endpoints: []string{address}, TLS: c.issueCredentials(auth.RoleClient, name).NewClientConfig(nodeRoles...)})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { assert.NoError(c.t, connected.Close()) })
	return connected
}

func TestOpenNamesAMistakeInTheSettings(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	newReplica := func(change func(*config.Replica)) error {
		settings := &config.Replica{Common: c.newSettings(auth.RoleReplica, "second", "127.0.0.1:0"), Region: "south", Join: c.replica.Join}
		change(settings)
		_, err := node.OpenReplica(settings, c.environment)
		return err
	}
	for expected, change := range map[string]func(*config.Replica){
		"in use by another process":  func(r *config.Replica) { r.DataDirectory = c.replica.DataDirectory },
		"belongs to a voter":         func(r *config.Replica) { r.DataDirectory = c.voters[0].DataDirectory },
		"address already in use":     func(r *config.Replica) { r.HTTPListen = c.replica.Listen },
		"but this node is a replica": func(r *config.Replica) { r.TLS = c.issueFiles(auth.RoleClient, "billing") },
		"no such file":               func(r *config.Replica) { r.PermissionsFile += ".absent" },
		"not loopback and TLS is off": func(r *config.Replica) {
			r.TLS, r.PermissionsFile, r.Listen = config.TLS{}, "", ":7460"
		},
	} {
		require.ErrorContains(t, newReplica(change), expected)
		require.NoDirExists(t, filepath.Join(c.directory, "second"), expected)
	}
	require.ErrorContains(t, voternode.FormatVoter(c.voters[0]), "in use by another process")
}
