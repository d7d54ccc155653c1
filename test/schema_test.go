package test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/dev/topology"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

const allowListSchema = `{"type": "object", "required": ["allow"], "properties": {"allow": {"type": "array", "items": {"type": "string"}}}}`

// The violation of invalidPolicy is described by allowListViolation.
const (
	validPolicy, invalidPolicy = `{"allow": ["web"]}`, `{"allow": ["web", 7]}`
	allowListViolation         = `schema of prefix "policy/": field "/allow/1" breaks rule "#/properties/allow/items/type"`
)

func startSchemaCluster(t *testing.T) (*scenario, devcluster.NodeSpec) {
	regions, err := topology.Load("../internal/dev/topology/three-zones.json")
	require.NoError(t, err)
	s := startCluster(t, devcluster.Options{Topology: regions, VoterHistory: testcluster.History})
	return s, s.getNode(s.listNodes(s.listVoters()...)[0])
}

func TestSchemaHoldsThroughEveryAPI(t *testing.T) {
	s, replica := startSchemaCluster(t)
	run := func(expectedStatus int, arguments ...string) string {
		t.Helper()
		stdout, stderr := runCommand(t, expectedStatus, append(arguments, "--endpoint", replica.Address)...)
		return stdout + stderr
	}
	run(exitSuccess, "put", "policy/old", invalidPolicy)
	run(exitSuccess, "put", "policy/fixed", invalidPolicy)
	run(exitSuccess, "put", "policy/fixed", validPolicy)
	schemaFile := writeFile(t, "\ufeff"+allowListSchema+"\r\n")
	require.Contains(t, run(exitFailure, "admin", "schema", "set", "policy/", schemaFile, "--dry-run"), `key "policy/old", `+allowListViolation)
	require.Contains(t, run(exitSuccess, "admin", "schema", "show"), "no schema applies")
	output := run(exitSuccess, "admin", "schema", "set", "policy/", schemaFile)
	require.Contains(t, output, `key "policy/old", `+allowListViolation)
	require.Contains(t, output, "1 of 2 existing values")
	require.JSONEq(t, `{"prefix": "policy/", "schema": `+allowListSchema+`}`, run(exitSuccess, "admin", "schema", "show", "policy/web", "-o", "json"))
	run(exitSuccess, "admin", "schema", "set", "count/", writeFile(t, `{"type": "integer", "minimum": 0, "maximum": 2}`))
	run(exitSuccess, "increment", "count/a", "--by", "2")
	cursor := s.getStatus(replica.Name).Cursor

	var lines strings.Builder
	for i := range 2000 { // These fill two transactions, which precede the invalid value.
		fmt.Fprintf(&lines, `{"key": "policy/%d", "value": %q}`+"\n", i, validPolicy)
	}
	records := writeFile(t, lines.String()+fmt.Sprintf(`{"key": "policy/b", "value": %q}`, invalidPolicy))
	for _, arguments := range [][]string{
		{"put", "policy/a", invalidPolicy}, {"put", "policy/a", invalidPolicy, "--ttl", "1h"},
		{"import", records}, {"import", records, "--atomic"}, {"revert", "policy/", "--to-cursor", "3"},
	} {
		assert.Contains(t, run(exitRefused, arguments...), allowListViolation, arguments)
	}
	assert.Contains(t, run(exitRefused, "put", "policy/a", `{"allow": [web`), `key "policy/a", schema of prefix "policy/": the value is not JSON`)
	assert.Contains(t, run(exitRefused, "increment", "count/a"), `key "count/a", schema of prefix "count/": the result of an increment must be from 0 to 2`)
	assert.Contains(t, run(exitRefused, "increment", "policy/a"), "no increment is allowed")
	requireHTTPRefusal(t, replica)
	etcd := requireEtcdRefusals(t, replica)
	require.Equal(t, cursor, s.getStatus(replica.Name).Cursor, "a refused write has changed data")

	// Only the branch that runs counts.
	_, err := etcd.Txn(s.newContext()).Then(clientv3.OpPut("policy/fixed", "", clientv3.WithIgnoreValue())).Else(clientv3.OpPut("policy/a", invalidPolicy)).Commit()
	require.NoError(t, err)
	run(exitSuccess, "delete", "policy/old")
	require.Contains(t, run(exitRefused, "admin", "schema", "delete", "policy"), `prefix "policy" has no schema`)
	run(exitSuccess, "admin", "schema", "delete", "policy/")
	run(exitSuccess, "put", "policy/a", invalidPolicy)
}

func requireHTTPRefusal(t *testing.T, node devcluster.NodeSpec) {
	body := fmt.Sprintf(`{"key": "policy/a", "value": %q}`, invalidPolicy)
	request, err := http.NewRequestWithContext(testnode.NewContext(t), http.MethodPost, "http://"+node.HTTPAddress+"/v1/put", strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	var result struct{ Outcome, Code, Reason string }
	require.NoError(t, json.Unmarshal(text, &result))
	require.Equal(t, "400 refused schema_violated", fmt.Sprint(response.StatusCode, " ", result.Outcome, " ", result.Code))
	require.Contains(t, result.Reason, allowListViolation)
}

func requireEtcdRefusals(t *testing.T, node devcluster.NodeSpec) *clientv3.Client {
	etcd, err := clientv3.New(clientv3.Config{Endpoints: []string{node.Address}, Logger: zap.NewNop()})
	require.NoError(t, err)
	t.Cleanup(func() { etcd.Close() })
	put, isFalse := clientv3.OpPut("policy/a", invalidPolicy), []clientv3.Cmp{clientv3.Compare(clientv3.Version("absent"), "=", 1)}
	for _, operation := range []clientv3.Op{
		put, clientv3.OpPut("policy/old", "", clientv3.WithIgnoreValue()),
		clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpPut("other", ""), clientv3.OpTxn(isFalse, nil, []clientv3.Op{put})}, nil),
	} {
		_, err := etcd.Do(testnode.NewContext(t), operation)
		require.ErrorContains(t, err, allowListViolation)
		require.Equal(t, codes.InvalidArgument, status.Code(err))
	}
	return etcd
}

// Schema N requires a number of at least N. Each client writes the two numbers around the newest schema that it knows to be saved.
func TestNoWriteEscapesASchemaWhileANodeLagsAndTheWriterFails(t *testing.T) {
	s, replica := startSchemaCluster(t)
	c, err := client.New(client.Options{Endpoints: []string{replica.Address}})
	require.NoError(t, err)
	defer c.Close()
	const schemaCount = 6
	var minimum, roundCount atomic.Int64
	ctx, stopWrites := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stopWrites()
	for range 4 {
		writers.Go(func() {
			for ctx.Err() == nil {
				if known := minimum.Load(); known > 0 {
					_, err := c.Put(ctx, "a", []byte(strconv.FormatInt(known-1, 10)))
					assert.Error(t, err, "a write escaped schema %d", known)
				}
				_, err := c.Put(ctx, "a", []byte(strconv.Itoa(schemaCount)))
				assert.NotContains(t, fmt.Sprint(err), "schema", "a valid write was refused")
				roundCount.Add(1)
			}
		})
	}
	for next := int64(1); next <= schemaCount; next++ {
		s.injectAction(devcluster.ActionPause, replica.Name)
		runCommand(t, exitSuccess, "admin", "schema", "set", "a", writeFile(t, fmt.Sprintf(`{"minimum": %d}`, next)), "--endpoint", s.getNode(s.findWriter()).Address)
		minimum.Store(next)
		if next == schemaCount/2 {
			s.injectAction(devcluster.ActionKill, s.findWriter())
		}
		s.injectAction(devcluster.ActionResume, replica.Name)
		expectedCount := roundCount.Load() + 12
		testnode.WaitUntil(t, "the clients have written under the schema", func() bool { return roundCount.Load() >= expectedCount })
	}
}

func TestSchemaIsAuditedAndSurvivesARestore(t *testing.T) {
	c := startSecuredCluster(t)
	c.authority.GetFiles(auth.RoleClient, "policy-editor")
	setSchema, asEditor := "tidemark admin schema set policy/ "+writeFile(t, allowListSchema), " --tls-cert tls/client-policy-editor.pem --tls-key tls/client-policy-editor-key.pem"
	require.Contains(t, c.runScript(exitFailure, setSchema+asEditor), "may not")
	require.Contains(t, c.runScript(exitSuccess, setSchema+"; tidemark admin permissions audit"), `administrator "ops": set the schema of "policy/" to {"type":"object"`)
	require.Contains(t, c.runScript(exitSuccess, "tidemark admin schema show policy/"+asEditor), `"required"`)

	c.runScript(exitSuccess, "tidemark backup backup")
	c.replica.stopNode()
	c.restoreVoters()
	c.startHosts(c.voters...)
	c.runScript(exitSuccess, "tidemark admin permissions approve; tidemark put policy/a '"+validPolicy+"'")
	require.Contains(t, c.runScript(exitRefused, "tidemark put policy/a '"+invalidPolicy+"'"), allowListViolation)
}
