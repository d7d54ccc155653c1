// Package compatibility checks that the data of every release still opens.
//
// testdata has one archive for each release, which must never change. To add one, or to replace
// that of a version which is not released yet, run:
//
//	go test ./test/compatibility -run Record -record VERSION
package compatibility

import (
	"archive/zip"
	"bytes"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli"
	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

var recordedVersion = flag.String("record", "", "write the archive of this `version` to testdata")

const (
	replicaDirectoryName = "replica"
	backupFileName       = "backup"
)

var (
	// largeValue is too large to be compressed.
	largeValue = bytes.Repeat([]byte("policy "), 20_000)
	// In format version 1, policyValue is compressed with the dictionary that buildSamplePuts leads to.
	policyValue = []byte(`{"principal":"spiffe://example.org/checkout","effect":"allow","methods":["GET"]}`)
)

func buildSamplePuts() (puts []client.Operation) {
	for number := range 1000 {
		puts = append(puts, client.NewPut(fmt.Sprint("sample/", number), policyValue))
	}
	return puts
}

// transactions are the history of every archive. Transaction i has cursor i + 2.
var transactions = []client.Transaction{
	{Operations: []client.Operation{client.NewPut("a/1", []byte("one")), client.NewPut("a/2", []byte("two")), client.NewPut("b", []byte("old"))}},
	{Operations: []client.Operation{client.NewPut("large", largeValue), client.NewPut("binary\xff", []byte{0, 0xff})}, RequestID: "remembered"},
	{Operations: []client.Operation{client.NewDeletePrefix("a/")}},
	{Operations: []client.Operation{client.NewPut("a/2", []byte("again"))}, Conditions: []client.Condition{{Key: "a/2"}}},
	{Operations: []client.Operation{client.NewPut("b", []byte("new"))}},
	{Operations: buildSamplePuts()},
	{Operations: []client.Operation{client.NewDeletePrefix("sample/"), client.NewPut("policy", policyValue)}},
}

var expectedRecords = []client.Record{
	{Key: "a/2", Value: []byte("again"), Version: 5},
	{Key: "b", Value: []byte("new"), Version: 6},
	{Key: "binary\xff", Value: []byte{0, 0xff}, Version: 3},
	{Key: "large", Value: largeValue, Version: 3},
	{Key: "policy", Value: policyValue, Version: 8},
}

func connectClient(t *testing.T, endpoints []string) *client.Client {
	connected, err := client.New(client.Options{Endpoints: endpoints})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connected.Close()) })
	return connected
}

func TestRecordArchive(t *testing.T) {
	if *recordedVersion == "" {
		t.Skip("-record is not set")
	}
	directory, ctx := t.TempDir(), testnode.NewContext(t)
	cluster, err := testcluster.StartCluster(directory)
	require.NoError(t, err)
	writer := connectClient(t, cluster.Endpoints)
	stopFollower := startFollower(t, cluster.Endpoints[0], filepath.Join(directory, continuousDirectoryName))
	for _, transaction := range transactions {
		_, err := writer.Transact(ctx, transaction)
		require.NoError(t, err)
	}
	require.Zero(t, cli.Run([]string{"admin", "set", "max-staleness", "1h", "--endpoint", cluster.Endpoints[0]}, nil, t.Output(), t.Output()))
	stopFollower(uint64(len(transactions) + 1))
	backupArguments := []string{"backup", filepath.Join(directory, backupFileName), "--endpoint", cluster.Endpoints[0]}
	require.Zero(t, cli.Run(backupArguments, nil, t.Output(), t.Output()))

	// A replica that joins last gets a checkpoint and a values segment, which the voters lack.
	settings := &config.Replica{Common: config.Common{DataDirectory: filepath.Join(directory, replicaDirectoryName)}, Region: "edge", Join: cluster.Endpoints}
	replica, err := node.OpenReplica(settings, node.Environment{Logger: slog.Default()})
	require.NoError(t, err)
	replicaContext, stopReplica := context.WithCancel(ctx)
	replicaErr := make(chan error)
	go func() { replicaErr <- replica.Run(replicaContext) }()
	testnode.WaitUntil(t, "the replica is complete", func() bool { return replica.GetService().GetStatus().IsComplete })
	stopReplica()
	require.NoError(t, <-replicaErr)
	require.NoError(t, cluster.Stop())

	var archive bytes.Buffer
	archiveWriter := zip.NewWriter(&archive)
	require.NoError(t, archiveWriter.AddFS(os.DirFS(directory)))
	require.NoError(t, archiveWriter.Close())
	require.NoError(t, os.WriteFile(filepath.Join("testdata", *recordedVersion+".zip"), archive.Bytes(), 0o644))
}

// runOnEachRelease calls test with a fresh copy of each archive.
func runOnEachRelease(t *testing.T, test func(t *testing.T, directory string)) {
	paths, err := filepath.Glob("testdata/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".zip"), func(t *testing.T) {
			archive, err := zip.OpenReader(path)
			require.NoError(t, err)
			defer archive.Close()
			directory := t.TempDir()
			require.NoError(t, os.CopyFS(directory, archive))
			test(t, directory)
		})
	}
}

func convertRecord(record kv.Record) client.Record {
	return client.Record{Key: string(record.Key), Value: bytes.Clone(record.Value), Version: record.Version}
}

// Each store is opened alone, so that no peer can repair what fails to load.
func TestStoresOpenWhole(t *testing.T) {
	runOnEachRelease(t, func(t *testing.T, directory string) {
		for _, name := range []string{"voter-1", replicaDirectoryName} {
			opened, err := store.Open(store.Options{FS: vfs.OS{}, Clock: clock.System{}, Directory: filepath.Join(directory, name, node.StoreDirectoryName)})
			require.NoError(t, err)
			var records []client.Record
			require.NoError(t, opened.Scan(kv.NewPrefixRange(nil), store.ScanOptions{WithValues: true}, func(record kv.Record) bool {
				records = append(records, convertRecord(record))
				return true
			}))
			require.Equal(t, expectedRecords, records, name)
			if head := opened.GetHead(); head.FormatVersion == batch.FormatVersion1 {
				require.NotEmpty(t, head.Dictionaries, name)
			} else {
				require.NotZero(t, head.State.GetRows(clusterstate.Settings).GetCount(), name)
			}
			require.NoError(t, opened.Close())
		}
	})
}

func TestVotersResume(t *testing.T) {
	for _, keepsStores := range []bool{true, false} { // Without their stores, the voters must read their logs.
		t.Run(fmt.Sprint("keepsStores=", keepsStores), func(t *testing.T) {
			runOnEachRelease(t, func(t *testing.T, directory string) {
				cluster, err := testcluster.NewCluster(directory)
				require.NoError(t, err)
				for _, voter := range cluster.Voters {
					if !keepsStores {
						require.NoError(t, os.RemoveAll(filepath.Join(voter.DataDirectory, node.StoreDirectoryName)))
					}
				}
				require.NoError(t, cluster.Start())
				defer func() { require.NoError(t, cluster.Stop()) }()
				requireHistory(t, connectClient(t, cluster.Endpoints))
			})
		})
	}
}

func requireHistory(t *testing.T, connected *client.Client) {
	ctx := testnode.NewContext(t)
	cursor, err := connected.Transact(ctx, transactions[1])
	require.NoError(t, err)
	require.EqualValues(t, 3, cursor, "a retry returns the first result")
	var records []client.Record
	for page, err := range connected.List(ctx, "") {
		require.NoError(t, err)
		records = append(records, page.Records...)
	}
	require.Equal(t, expectedRecords, records)
	cursor, err = connected.Put(ctx, "next", nil)
	require.NoError(t, err)
	require.EqualValues(t, len(transactions)+2, cursor)
}

func TestBackupOpensWhole(t *testing.T) {
	runOnEachRelease(t, func(t *testing.T, directory string) {
		data, err := os.ReadFile(filepath.Join(directory, backupFileName))
		require.NoError(t, err)
		opened, err := backup.Open(bytes.NewReader(data))
		require.NoError(t, err)
		var records []client.Record
		for record, err := range opened.ReadRecords {
			require.NoError(t, err)
			records = append(records, convertRecord(record))
		}
		require.Equal(t, expectedRecords, records)
		require.Equal(t, opened.Cluster.FormatVersion >= batch.FormatVersion3, opened.HasRequestIDs)
	})
}
