package backup_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// shortHistoryNode refuses the first multi-get at an exact cursor, and every page at one but the first.
// It changes the store before each read of the cluster state, and ends each watch once its cursor has advanced.
type shortHistoryNode struct {
	changingNode
	hasRefusedMultiGet bool
}

var errTrimmed = status.Error(codes.OutOfRange, "trimmed")

func (n *shortHistoryNode) List(ctx context.Context, request *api.ListRequest, options ...grpc.CallOption) (*api.ListResponse, error) {
	if request.Options.AtCursor != 0 && len(request.StartKey) > 0 {
		return nil, errTrimmed
	}
	return n.changingNode.List(ctx, request, options...)
}

func (n *shortHistoryNode) MultiGet(ctx context.Context, request *api.MultiGetRequest, options ...grpc.CallOption) (*api.MultiGetResponse, error) {
	if request.Options.AtCursor != 0 && !n.hasRefusedMultiGet {
		n.hasRefusedMultiGet = true
		return nil, errTrimmed
	}
	if len(request.Keys) > 10 {
		return nil, status.Error(codes.InvalidArgument, "the result exceeds the size limit")
	}
	return n.changingNode.MultiGet(ctx, request, options...)
}

func (n *shortHistoryNode) GetClusterState(ctx context.Context, request *api.GetClusterStateRequest, options ...grpc.CallOption) (*api.GetClusterStateResponse, error) {
	n.change()
	return n.changingNode.GetClusterState(ctx, request, options...)
}

func (n *shortHistoryNode) Watch(ctx context.Context, request *api.WatchRequest, options ...grpc.CallOption) (api.Tidemark_WatchClient, error) {
	stream, err := n.changingNode.Watch(ctx, request, options...)
	return &shortLivedWatch{Tidemark_WatchClient: stream, afterCursor: request.AfterCursor}, err
}

type shortLivedWatch struct {
	api.Tidemark_WatchClient
	afterCursor, cursor uint64
}

func (w *shortLivedWatch) Recv() (*api.WatchResponse, error) {
	if w.cursor > w.afterCursor {
		return nil, status.Error(codes.Unavailable, "the connection has reached its maximum age")
	}
	response, err := w.Tidemark_WatchClient.Recv()
	w.cursor = response.GetHeader().GetCursor()
	time.Sleep(50 * time.Millisecond) // The watch lags behind the reads.
	return response, err
}

func TestBackupWithASpoolOutlastsTheRetainedHistory(t *testing.T) {
	checkBackupOfShortHistory(t, backUpWithSpool)
}

func TestBackupToAStreamOutlastsTheRetainedHistory(t *testing.T) {
	checkBackupOfShortHistory(t, func(t *testing.T, node api.TidemarkClient) (uint64, []string) {
		return writeVerifiedBackup(t, backup.Source{Node: node, StreamSpoolDirectory: t.TempDir()})
	})
}

func TestBackupToAStreamNeedsATemporaryFileOnlyIfItIsTrimmed(t *testing.T) {
	node := testnode.Start(t, testnode.Options{})
	for index := range 40 {
		node.Put(t, fmt.Sprint(index), "allow")
	}
	changing := changingNode{api.NewTidemarkClient(node.Connect(t, nil)), func() { node.Put(t, "0", "deny") }}
	source := backup.Source{Node: changing, StreamSpoolDirectory: filepath.Join(t.TempDir(), "absent"), Timeout: time.Minute, Progress: func(int) {}}
	_, records := writeVerifiedBackup(t, source)
	require.Len(t, records, 40)

	source.Node = &shortHistoryNode{changingNode: changing}
	_, err := source.Write(t.Context(), io.Discard)
	require.ErrorContains(t, err, "trimmed")
	require.ErrorContains(t, err, source.StreamSpoolDirectory)
}

func checkBackupOfShortHistory(t *testing.T, takeBackup func(*testing.T, api.TidemarkClient) (cursor uint64, records []string)) {
	node := testnode.Start(t, testnode.Options{})
	current, expectedByCursor := map[string]string{}, map[uint64][]string{}
	changeKeys := func() {
		round := len(expectedByCursor)
		var operations []*txn.Operation
		for i := range 6 {
			key := fmt.Appendf(nil, "%03d", (round*29+i*37)%200)
			operation := txn.NewPut(key, []byte(strings.Repeat(fmt.Sprintf("%08d", round), i%3<<13)))
			if i == 0 {
				operation = txn.NewDelete(kv.Range{Key: key})
			}
			operations = append(operations, operation)
		}
		cursor := node.Write(t, operations...)
		delete(current, string(operations[0].Key))
		for _, put := range operations[1:] {
			current[string(put.Key)] = describeRecord(string(put.Key), cursor, put.Value)
		}
		expectedByCursor[cursor] = slices.Sorted(maps.Values(current))
	}
	for range 40 {
		changeKeys()
	}
	source := &shortHistoryNode{changingNode: changingNode{api.NewTidemarkClient(node.Connect(t, nil)), changeKeys}}
	cursor, records := takeBackup(t, source)
	require.True(t, source.hasRefusedMultiGet)
	require.Equal(t, expectedByCursor[cursor], records)
}

// backUpWithSpool returns the cursor and the records of a verified backup of source.
func backUpWithSpool(t *testing.T, source api.TidemarkClient) (cursor uint64, records []string) {
	spool, err := os.Create(filepath.Join(t.TempDir(), "spool"))
	require.NoError(t, err)
	defer spool.Close()
	return writeVerifiedBackup(t, backup.Source{Node: source, Spool: spool})
}

func writeVerifiedBackup(t *testing.T, source backup.Source) (cursor uint64, records []string) {
	source.Timeout, source.Progress = time.Minute, func(int) {}
	var file bytes.Buffer
	summary, err := source.Write(t.Context(), &file)
	require.NoError(t, err)
	require.NoError(t, backup.Verify(bytes.NewReader(file.Bytes())))
	records, err = readRecords(file.Bytes())
	require.NoError(t, err)
	require.Len(t, records, summary.RecordCount)
	return summary.Header.Cursor, records
}

// receiveLimitNode lowers the client's limit for a multi-get's response to maxResponseSize bytes.
type receiveLimitNode struct {
	changingNode
	maxResponseSize int
}

func (n receiveLimitNode) MultiGet(ctx context.Context, request *api.MultiGetRequest, options ...grpc.CallOption) (*api.MultiGetResponse, error) {
	return n.changingNode.MultiGet(ctx, request, append(options, grpc.MaxCallRecvMsgSize(n.maxResponseSize))...)
}

func TestBackupWithASpoolSplitsAMultiGetAboveTheReceiveLimit(t *testing.T) {
	node := testnode.Start(t, testnode.Options{})
	value := strings.Repeat("v", 8<<10)
	var expected []string
	putKeys := func(keys ...string) {
		for _, key := range keys {
			expected = append(expected, describeRecord(key, node.Put(t, key, value), []byte(value)))
		}
	}
	putKeys("a")
	source := changingNode{api.NewTidemarkClient(node.Connect(t, nil)), sync.OnceFunc(func() { putKeys("b", "c", "d", "e", "f") })}
	_, records := backUpWithSpool(t, receiveLimitNode{source, 2 * len(value)})
	require.Equal(t, expected, records)
}
