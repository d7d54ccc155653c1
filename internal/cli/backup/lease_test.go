package backup_test

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/serving/service"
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

func TestBackupOutlastsTheQuorumOnlyIfItAcceptsALostProof(t *testing.T) {
	for _, acceptsLostProof := range []bool{false, true} {
		node := testnode.Start(t, testnode.Options{})
		node.Put(t, "a", "allow")
		request := service.BackupRequest{ReadOptions: service.ReadOptions{Linearizable: true, IgnoresStalenessBound: true}}
		ctx, cancel := context.WithCancel(t.Context())
		if acceptsLostProof {
			request.ProofTimeout = time.Millisecond
		}
		state, err := node.Service.ExportBackup(ctx, request, func(*service.BackupPage) error {
			node.Writer.SetPaused(true)
			if !acceptsLostProof {
				time.AfterFunc(100*time.Millisecond, cancel)
			}
			return nil
		})
		cancel()
		node.Writer.SetPaused(false)
		require.Equal(t, acceptsLostProof, err == nil, err)
		require.Equal(t, acceptsLostProof, state.Header.IsStale())
	}
}
