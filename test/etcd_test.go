package test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/client/v3/mirror"
	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// farthestRegion has the longest round trip to the writer.
const farthestRegion = "ap-south"

// TestEtcdClients runs unmodified etcd software against the farthest replica.
func TestEtcdClients(t *testing.T) {
	nodes := startCluster(t, devcluster.Options{}).cluster.GetNodes()
	address := nodes[slices.IndexFunc(nodes, func(node devcluster.NodeSpec) bool {
		return node.Region == farthestRegion && node.Role == devcluster.RoleReplica
	})].Address
	t.Run("etcdctl", func(t *testing.T) { checkEtcdctl(t, address) })
	t.Run("STM", func(t *testing.T) { checkSTM(t, address) })
	t.Run("mirror", func(t *testing.T) { checkMirror(t, address) })
	t.Run("Node.js", func(t *testing.T) { checkNodeClient(t, address) })
	t.Run("Traefik", func(t *testing.T) { checkTraefik(t, address) })
	t.Run("migration", func(t *testing.T) { checkMigration(t, address) })
}

func runProgram(t *testing.T, input, name string, arguments ...string) string {
	t.Helper()
	var errorOutput strings.Builder
	command := exec.CommandContext(testnode.NewContext(t), testnode.FindProgram(t, name), arguments...)
	command.Stdin, command.Stderr = strings.NewReader(input), &errorOutput
	output, err := command.Output()
	require.NoError(t, err, "%s %q: %s%s", name, arguments, output, &errorOutput)
	return string(output)
}

func checkEtcdctl(t *testing.T, address string) {
	runEtcdctl := func(input, arguments string) string {
		return runProgram(t, input, "etcdctl", append(strings.Fields(arguments), "--command-timeout=30s", "--endpoints="+address)...)
	}
	var written writeResult
	runJSON(t, exitSuccess, &written, "put", "ctl/a", "native", "--endpoint", address)
	var shown pb.RangeResponse
	require.NoError(t, json.Unmarshal([]byte(runEtcdctl("", "get ctl/a -w json")), &shown))
	require.EqualValues(t, written.Cursor, shown.Header.Revision)
	require.EqualValues(t, written.Cursor, shown.Kvs[0].ModRevision)

	transaction := fmt.Sprintf("mod(\"ctl/a\") = \"%d\"\n\nput ctl/b etcd\n\nget ctl/b\n\n", written.Cursor+1)
	require.Equal(t, "OK\nctl/a\nnative\n", runEtcdctl("", "put ctl/a second --prev-kv"))
	require.Equal(t, "SUCCESS\n\nOK\n", runEtcdctl(transaction, "txn"))
	var read readResult
	runJSON(t, exitSuccess, &read, "get", "ctl/b", "--endpoint", address)
	require.Equal(t, readResult{Value: "etcd", Version: written.Cursor + 2, Cursor: written.Cursor + 2}, read)

	// The watch runs a command for each event, and ends when that fails.
	watch := exec.CommandContext(testnode.NewContext(t), "etcdctl", "--endpoints="+address,
		"watch", "--prefix", "ctl/", fmt.Sprint("--rev=", written.Cursor), "--", "false")
	events, _ := watch.Output()
	require.Equal(t, "PUT\nctl/a\nnative\nPUT\nctl/a\nsecond\nPUT\nctl/b\netcd\n", string(events))

	for _, step := range [][2]string{
		{fmt.Sprint("get ctl/ --prefix --rev=", written.Cursor), "^ctl/a\nnative\n$"},
		{"get ctl/ --prefix --order=DESCEND --limit=1 --consistency=s", "^ctl/b\netcd\n$"},
		{"del ctl/ --prefix", "^2\n$"},
		{fmt.Sprint("compaction ", written.Cursor), "^compacted revision"},
		{"member list", `(?s)^(\w+, started, \S+-voter-\d, [^\n]+, false\n){6}\w+, started, ap-south-replica-1, [^\n]+, true\n$`},
		{"alarm list", "^$"},
		{"endpoint status -w json", `"version":"3.6.0"`},
		{"endpoint health --cluster -w json", `^\[(\{[^}]+"health":true[^}]+\},?){7}\]`},
	} {
		require.Regexp(t, step[1], runEtcdctl("", step[0]), step[0])
	}
	hashes := listHashes(t, runEtcdctl("", fmt.Sprint("endpoint hashkv --cluster -w json --rev=", written.Cursor)))
	require.Len(t, slices.Compact(hashes), 1)
}

func listHashes(t *testing.T, output string) (hashes []uint32) {
	var endpoints []struct{ HashKV *pb.HashKVResponse }
	require.NoError(t, json.Unmarshal([]byte(output), &endpoints))
	require.Len(t, endpoints, 7)
	for _, endpoint := range endpoints {
		hashes = append(hashes, endpoint.HashKV.Hash)
	}
	return hashes
}

// checkSTM races increments of one counter, at each isolation level that prevents lost updates.
func checkSTM(t *testing.T, address string) {
	client, ctx := testnode.ConnectEtcdClient(t, address), testnode.NewContext(t)
	levels := []concurrency.Isolation{concurrency.SerializableSnapshot, concurrency.Serializable, concurrency.RepeatableReads}
	var increments errgroup.Group
	for _, level := range slices.Repeat(levels, 2) {
		increments.Go(func() error {
			_, err := concurrency.NewSTM(client, func(stm concurrency.STM) error {
				count, _ := strconv.Atoi(stm.Get("stm/counter")) // An absent counter is 0.
				stm.Put("stm/counter", strconv.Itoa(count+1))
				return nil
			}, concurrency.WithIsolation(level), concurrency.WithAbortContext(ctx))
			return err
		})
	}
	require.NoError(t, increments.Wait())
	response, err := client.Get(ctx, "stm/counter")
	require.NoError(t, err)
	require.Equal(t, "6", string(response.Kvs[0].Value))
}

// checkMirror copies several pages at one revision, then the changes made meanwhile.
func checkMirror(t *testing.T, address string) {
	client, ctx := testnode.ConnectEtcdClient(t, address), testnode.NewContext(t)
	expected := putRecords(t, client, "mirror/", 2500)
	syncer := mirror.NewSyncer(client, "mirror/", 0)
	pages, failure := syncer.SyncBase(ctx)
	deletion, err := client.Delete(ctx, "mirror/9", clientv3.WithPrefix())
	require.NoError(t, err)

	copied := map[string]string{}
	for page := range pages {
		for _, record := range page.Kvs {
			copied[string(record.Key)] = string(record.Value)
		}
	}
	require.NoError(t, <-failure)
	require.Equal(t, expected, copied)
	changes := (<-syncer.SyncUpdates(ctx)).Events
	require.Len(t, changes, 111)
	require.Equal(t, deletion.Header.Revision, changes[0].Kv.ModRevision)
}

func putRecords(t *testing.T, client *clientv3.Client, prefix string, count int) map[string]string {
	records := map[string]string{}
	var puts []clientv3.Op
	for i := range count {
		key := fmt.Sprint(prefix, i)
		records[key] = fmt.Sprint("value ", i, strings.Repeat("\xff", i%2))
		puts = append(puts, clientv3.OpPut(key, records[key]))
	}
	var transactions errgroup.Group
	for chunk := range slices.Chunk(puts, 100) {
		transactions.Go(func() error {
			_, err := client.Txn(testnode.NewContext(t)).Then(chunk...).Commit()
			return err
		})
	}
	require.NoError(t, transactions.Wait())
	return records
}

// checkNodeClient needs "npm ci" in nodeclient.
func checkNodeClient(t *testing.T, address string) {
	runProgram(t, "", "nodeclient/node_modules/.bin/tsc", "--project", "nodeclient")
	require.Equal(t, "all checks passed\n", runProgram(t, "", "node", "nodeclient/build/client.js", address))
}

// checkTraefik requires that Traefik loads a route from the store, and follows a change to it.
func checkTraefik(t *testing.T, address string) {
	client, proxyAddress := testnode.ConnectEtcdClient(t, address), testnode.ReserveAddress(t)
	routeTo := func(name string) {
		backend := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, name) }))
		t.Cleanup(backend.Close)
		_, err := client.Txn(testnode.NewContext(t)).Then(
			clientv3.OpPut("traefik/http/routers/main/rule", "PathPrefix(`/`)"),
			clientv3.OpPut("traefik/http/routers/main/service", "main"),
			clientv3.OpPut("traefik/http/services/main/loadBalancer/servers/0/url", backend.URL),
		).Commit()
		require.NoError(t, err)
	}
	waitForRoute := func(name string) {
		testnode.WaitUntil(t, "Traefik routes to "+name, func() bool {
			response, err := http.Get("http://" + proxyAddress)
			if err != nil {
				return false
			}
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			return err == nil && string(body) == name
		})
	}
	routeTo("first backend")
	testnode.StartProgram(t, "traefik", "--global.checknewversion=false", "--global.sendanonymoususage=false",
		"--entrypoints.web.address="+proxyAddress, "--providers.etcd.endpoints="+address, "--providers.providersthrottleduration=10ms")
	waitForRoute("first backend")
	routeTo("second backend")
	waitForRoute("second backend")
}

// checkMigration runs the commands of docs/etcd.md.
func checkMigration(t *testing.T, address string) {
	sourceAddress, ctx := testnode.StartEtcd(t), testnode.NewContext(t)
	source := testnode.ConnectEtcdClient(t, sourceAddress)
	expected := putRecords(t, source, "moved/", 2500)
	lease, err := source.Grant(ctx, 600)
	require.NoError(t, err)
	_, err = source.Put(ctx, "moved/lock", "", clientv3.WithLease(lease.ID))
	require.NoError(t, err)

	records, summary := runCommand(t, exitSuccess, "export-etcd", sourceAddress)
	require.Contains(t, summary, "left out 1 with a lease")
	path := filepath.Join(t.TempDir(), "records.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(records), 0o600))
	runCommand(t, exitSuccess, "import", path, "--endpoint", address)

	response, err := testnode.ConnectEtcdClient(t, address).Get(ctx, "moved/", clientv3.WithPrefix())
	require.NoError(t, err)
	moved := map[string]string{}
	for _, record := range response.Kvs {
		moved[string(record.Key)] = string(record.Value)
	}
	require.Equal(t, expected, moved)
}
