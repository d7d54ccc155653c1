package backup_test

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/voter/sequencer"
)

func TestRestoredLeasesKeepTheirRemainingTime(t *testing.T) {
	node := testnode.Start(t, testnode.Options{})
	native, etcd := api.NewTidemarkClient(node.Connect(t, nil)), testnode.ConnectEtcdClient(t, node.Address)
	_, err := native.Put(t.Context(), &api.PutRequest{Key: []byte("fixed"), TtlMs: new(uint64(60_000))})
	require.NoError(t, err)
	granted, err := etcd.Grant(t.Context(), 70)
	require.NoError(t, err)
	_, err = etcd.Put(t.Context(), "granted", "", clientv3.WithLease(granted.ID))
	require.NoError(t, err)
	node.Writer.AdvanceTime(50 * time.Second)

	var file bytes.Buffer
	_, err = backup.Source{Node: native, Timeout: time.Minute, Progress: func(int) {}}.Write(t.Context(), &file)
	require.NoError(t, err)
	opened, err := backup.Open(bytes.NewReader(file.Bytes()))
	require.NoError(t, err)
	require.True(t, opened.HasKeyWithTTL)
	options := store.Options{FS: faultfs.NewMemory(1), Directory: "/store", Clock: &clock.Manual{}}
	require.NoError(t, store.Restore(options, store.Content{Cursor: 100, Cluster: opened.Cluster, Records: opened.ReadRecords}))
	restored, err := store.Open(options)
	require.NoError(t, err)
	defer restored.Close()

	writer := sequencer.New(restored.Reader, batchtest.ClusterID, 1, restored.GetHead().Position)
	for _, expectedKeyCount := range []int64{2, 1, 0} {
		writer.AdvanceTime(9*time.Second, time.Time{})
		writer.ExpireLeases(nil)
		require.NoError(t, restored.Apply(writer.Seal(nil)))
		require.Equal(t, expectedKeyCount, restored.GetHead().KeyCount)
	}
}

func TestBackupWithoutProofNeedsNoWriterForItsLeases(t *testing.T) {
	node := testnode.Start(t, testnode.Options{})
	etcd := testnode.ConnectEtcdClient(t, node.Address)
	granted, err := etcd.Grant(t.Context(), 600)
	require.NoError(t, err)
	_, err = etcd.Put(t.Context(), "granted", "", clientv3.WithLease(granted.ID))
	require.NoError(t, err)
	node.Writer.SetPaused(true) // The node stays live, because its liveness clock does not advance.
	defer node.Writer.SetPaused(false)

	source := backup.Source{
		Node: api.NewTidemarkClient(node.Connect(t, nil)), OmitsProof: true, IgnoresStalenessBound: true,
		Timeout: 20 * time.Second, Progress: func(int) {},
	}
	var file bytes.Buffer
	summary, err := source.Write(t.Context(), &file)
	require.NoError(t, err)
	require.True(t, summary.Header.Stale)
	require.Equal(t, 1, summary.RecordCount)
	opened, err := backup.Open(bytes.NewReader(file.Bytes()))
	require.NoError(t, err)
	require.Len(t, slices.Collect(lease.ListGranted(opened.Cluster.State)), 1)
}

// expiringNode takes one key for expired in the base section, and another one when the final section reads its value.
type expiringNode struct {
	api.TidemarkClient
	afterBase, afterKeys func()
}

func (n expiringNode) List(ctx context.Context, request *api.ListRequest, options ...grpc.CallOption) (*api.ListResponse, error) {
	response, err := n.TidemarkClient.List(ctx, request, options...)
	if request.KeysOnly {
		n.afterKeys()
	} else {
		response.Records = response.Records[1:]
		n.afterBase()
	}
	return response, err
}

func TestKeysThatExpireDuringABackupAreLeftOutWhole(t *testing.T) {
	node := testnode.Start(t, testnode.Options{})
	putTemporary := func(key string, ttl time.Duration) {
		node.Write(t, &txn.Operation{Key: []byte(key), Value: []byte("admin"), TtlMs: uint64(ttl.Milliseconds())})
	}
	putTemporary("a", 10*time.Hour)
	version := node.Put(t, "c", "kept")
	source := backup.Source{Timeout: time.Minute, Progress: func(int) {}, Node: expiringNode{
		TidemarkClient: api.NewTidemarkClient(node.Connect(t, nil)),
		afterBase:      func() { putTemporary("b", time.Hour) },
		afterKeys:      func() { node.Writer.AdvanceTime(time.Hour) },
	}}
	var file bytes.Buffer
	summary, err := source.Write(t.Context(), &file)
	require.NoError(t, err)
	records, err := readRecords(file.Bytes())
	require.NoError(t, err)
	require.Equal(t, []string{describeRecord("c", version, []byte("kept"))}, records)
	require.Equal(t, 2, summary.RecordCount, "the final section names a and c, but not b")
}
