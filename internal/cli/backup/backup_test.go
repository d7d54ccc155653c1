package backup_test

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/serving/native"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// steppedNode runs the method Backup of server without a buffer, and calls afterResponse before the server continues.
type steppedNode struct {
	api.TidemarkClient
	server        *native.Server
	afterResponse func(*api.BackupResponse)
}

type responseSender struct {
	grpc.ServerStream
	ctx   context.Context
	yield func(*api.BackupResponse, error) bool
}

func (s responseSender) Context() context.Context { return s.ctx }

func (s responseSender) Send(response *api.BackupResponse) error {
	s.yield(proto.CloneOf(response), nil)
	return nil
}

type responseReceiver struct {
	grpc.ClientStream
	receive func() (*api.BackupResponse, error)
}

func (r responseReceiver) Recv() (*api.BackupResponse, error) { return r.receive() }

func (n steppedNode) Backup(ctx context.Context, request *api.BackupRequest, _ ...grpc.CallOption) (api.Tidemark_BackupClient, error) {
	readNext, stop := iter.Pull2(func(yield func(*api.BackupResponse, error) bool) {
		if err := n.server.Backup(request, responseSender{ctx: ctx, yield: yield}); err != nil {
			yield(nil, err)
		}
	})
	return responseReceiver{receive: func() (*api.BackupResponse, error) {
		response, err, _ := readNext()
		n.afterResponse(response)
		if err != nil || response.End != nil {
			stop()
		}
		return response, err
	}}, nil
}

func describeRecord(key string, version uint64, value []byte) string {
	return fmt.Sprintf("%s at %d: %d bytes of %.8s", key, version, len(value), value)
}

func readRecords(file []byte) (records []string, err error) {
	opened, err := backup.Open(bytes.NewReader(file))
	if err != nil {
		return nil, err
	}
	for record, err := range opened.ReadRecords {
		if err != nil {
			return nil, err
		}
		records = append(records, describeRecord(string(record.Key), record.Version, record.Value))
	}
	return records, nil
}

func TestBackupUnderWritesOutlastsTheRetainedHistory(t *testing.T) {
	const keyCount, trimmedAttemptCount = 100, 3
	node := testnode.Start(t, testnode.Options{Store: store.Options{Retention: store.Retention{MinAge: 200 * time.Millisecond, MaxChanges: 1}}})
	client := api.NewTidemarkClient(node.Connect(t, nil))
	values, versions := map[string]string{}, map[string]uint64{}
	// Each call creates, overwrites and deletes keys on both sides of the page in progress.
	changeCount := 0
	changeKeys := func(count int) {
		for range count {
			changeCount++
			key := fmt.Sprintf("%02d", changeCount*29%keyCount)
			if changeCount%7 == 0 {
				_, err := client.Delete(t.Context(), &api.DeleteRequest{Key: []byte(key)})
				require.NoError(t, err)
				delete(values, key)
				continue
			}
			values[key] = string(bytes.Repeat(fmt.Appendf(nil, "%08d", changeCount), changeCount%3<<12))
			versions[key] = node.Put(t, key, values[key])
		}
	}
	changeKeys(keyCount)

	snapshotPageCount, tailPageCount := 0, 0
	stepped := steppedNode{TidemarkClient: client, server: native.Register(grpc.NewServer(), node.Service), afterResponse: func(response *api.BackupResponse) {
		snapshotPageCount += min(1, len(response.GetSnapshot()))
		tailPageCount += min(1, len(response.GetTail()))
		if response.GetEnd() == nil && tailPageCount <= trimmedAttemptCount {
			pageCursor := node.Store.GetHead().Cursor
			changeKeys(keyCount / 2)
			testnode.WaitUntil(t, "the page's cursor is trimmed", func() bool { return node.Store.GetHead().TrimCursor > pageCursor })
		}
	}}
	var file bytes.Buffer
	summary, err := backup.Source{Node: stepped, Timeout: time.Minute, Progress: func(int) {}}.Write(t.Context(), &file)
	require.NoError(t, err)
	require.Greater(t, snapshotPageCount, 1)
	require.Greater(t, tailPageCount, trimmedAttemptCount)

	t.Run("holds the state at its cursor", func(t *testing.T) {
		var expected []string
		for key, value := range values {
			expected = append(expected, describeRecord(key, versions[key], []byte(value)))
		}
		slices.Sort(expected)
		records, err := readRecords(file.Bytes())
		require.NoError(t, err)
		require.Equal(t, expected, records)
		require.Len(t, records, summary.RecordCount)
		require.Equal(t, node.Store.GetHead().Cursor, summary.Header.Cursor)
	})
	t.Run("a restore compresses the values", func(t *testing.T) {
		const maxSize = keyCount << 11
		opened, err := backup.Open(bytes.NewReader(file.Bytes()))
		require.NoError(t, err)
		options := store.Options{FS: faultfs.NewMemory(1), Directory: "/store", Clock: &clock.Manual{}}
		require.NoError(t, store.Restore(options, store.Content{Cursor: 1e6, Cluster: opened.Cluster, Records: opened.ReadRecords, CompressesValues: true}))
		restored, err := store.Open(options)
		require.NoError(t, err)
		defer restored.Close()
		require.Less(t, restored.GetHead().LiveBytes, int64(maxSize))
		for key, value := range values {
			record, err := restored.Get([]byte(key), store.HeadCursor, nil)
			require.NoError(t, err)
			require.Equal(t, value, string(record.Value))
		}
	})
	t.Run("damage is detected", func(t *testing.T) {
		for offset := file.Len() - 1; offset > 0; offset = offset * 3 / 4 {
			_, err := readRecords(file.Bytes()[:offset])
			require.Error(t, err, "truncated at byte %d", offset)
			damaged := slices.Clone(file.Bytes())
			damaged[offset] ^= 1
			_, err = readRecords(damaged)
			require.Error(t, err, "bit flipped at byte %d", offset)
		}
	})
}
