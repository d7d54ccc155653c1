package test

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// startSampleDeployment returns a cluster with the grants of deploy/permissions.toml.
func startSampleDeployment(t *testing.T) *securedCluster {
	c := startSecuredCluster(t)
	c.authority.GetFiles(auth.RoleClient, "policy-editor")
	path, err := filepath.Abs("../deploy/permissions.toml")
	require.NoError(t, err)
	c.runScript(exitSuccess, "tidemark admin permissions apply '"+path+"'")
	return c
}

// replaceAddresses substitutes the cluster's addresses for those in script, and fails if script has any other.
func (c *securedCluster) replaceAddresses(script string) string {
	addresses := map[string]string{}
	for _, host := range c.listHosts() {
		addresses[host.settings.Name+".example.com:7460"] = host.settings.Listen
		addresses[host.settings.Name+".example.com:7461"] = host.settings.HTTPListen
	}
	return regexp.MustCompile(`[\w.-]+:\d+`).ReplaceAllStringFunc(script, func(address string) string {
		require.Contains(c.t, addresses, address)
		return addresses[address]
	})
}

// runUntilOutput runs script, and terminates the command in its last line once that has printed expected.
func (c *securedCluster) runUntilOutput(script, expected string) string {
	c.t.Helper()
	script = strings.TrimSpace(script)
	lastLineIndex := strings.LastIndex(script, "\n") + 1
	// With job control, the command has its own process group.
	return c.runScript(exitSuccess, script[:lastLineIndex]+"set -m; : >output; { "+script[lastLineIndex:]+`
		} >output 2>&1 &
		trap 'cat output; kill -- -$!; wait' EXIT
		until grep -qF '`+expected+`' output; do kill -0 $!; ((SECONDS < 25)); sleep 0.05; done`)
}

func TestEtcdExamplesWorkUnderTheSampleGrants(t *testing.T) {
	testnode.FindProgram(t, "etcdctl")
	c := startSampleDeployment(t)
	script := c.replaceAddresses(readRunbook(t, "etcd.md", "Use etcd clients"))
	// The start revision makes the watch print the example's put.
	c.runUntilOutput(strings.TrimSpace(script)+" --rev 2", "allow checkout")

	credentials, _, _ := strings.Cut(script, "\n")
	c.runScript(exitSuccess, "ln -s $(type -P env) deploy.sh")
	output := c.runScript(exitSuccess, credentials+"\n"+c.replaceAddresses(readRunbook(t, "leases.md", "Make keys expire")))
	require.Contains(t, output, "ETCD_LOCK_KEY=policy/")

	put := credentials + "\netcdctl put policy/billing deny --endpoints " + c.replica.settings.Listen
	require.Contains(t, c.runScript(exitFailure, put), "permission denied", "the sample must give no replica a grant")
}

func TestMigrationExampleWorksUnderTheSampleGrants(t *testing.T) {
	c := startSampleDeployment(t)
	source := testnode.StartEtcd(t)
	_, err := testnode.ConnectEtcdClient(t, source).Put(testnode.NewContext(t), editorKey, "migrated")
	require.NoError(t, err)
	script := strings.ReplaceAll(readRunbook(t, "etcd.md", "Moving data in from etcd"), "etcd.example.com:2379", "SOURCE")
	copyCommand, compareCommand, _ := strings.Cut(strings.ReplaceAll(c.replaceAddresses(script), "SOURCE", source), "\n")
	c.runUntilOutput(copyCommand, "revision 2, lag 0")
	c.runScript(exitSuccess, compareCommand)
	require.Contains(t, c.runScript(exitSuccess, "tidemark get --linearizable "+editorKey), "migrated")
}

func TestHTTPExampleWorksUnderTheSampleGrants(t *testing.T) {
	testnode.FindProgram(t, "curl")
	c := startSampleDeployment(t)
	output := c.runUntilOutput(c.replaceAddresses(readRunbook(t, "http.md", "Read and write over HTTP")), `"header"`)
	require.Contains(t, output, `"outcome":"saved"`)
	require.Equal(t, 2, strings.Count(output, `"value":"allow checkout"`), "the get and the list must show the value:\n%s", output)
}
