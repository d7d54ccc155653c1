package cli

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
)

// indexedSource reports batchIndex. Unless refusal is codes.OK, it refuses every backup.
type indexedSource struct {
	fakeBackupSource
	batchIndex uint64
	refusal    codes.Code
}

func (s indexedSource) GetStatus(context.Context, *api.GetStatusRequest) (*api.NodeStatus, error) {
	return &api.NodeStatus{Cursor: s.cursor, BatchIndex: s.batchIndex, ClusterId: "cluster"}, nil
}

func (s indexedSource) Backup(request *api.BackupRequest, stream api.Tidemark_BackupServer) error {
	if s.refusal != codes.OK {
		return status.Error(s.refusal, "refused")
	}
	return s.fakeBackupSource.Backup(request, stream)
}

func TestStaleBackupPrefersTheLaterBatchAtOneCursor(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	behind := serveFakeNode(t, indexedSource{fakeBackupSource{cursor: 5, isPartitioned: true, sourceID: "behind"}, 8, codes.OK})
	ahead := serveFakeNode(t, indexedSource{fakeBackupSource{cursor: 5, isPartitioned: true, sourceID: "ahead"}, 9, codes.OK})
	fenced := serveFakeNode(t, indexedSource{fakeBackupSource{cursor: 5}, 9, codes.Unavailable})
	require.Contains(t, runWithoutTLS(t, exitFailure, "backup", path, "--allow-stale", "--endpoint", behind+","+fenced), "omit it from --endpoint")
	require.Contains(t, runWithoutTLS(t, exitSuccess, "backup", path, "--allow-stale", "--endpoint", behind+","+ahead), "ahead")
	earlierRelease := serveFakeNode(t, indexedSource{fakeBackupSource{cursor: 5, isPartitioned: true, sourceID: "earlier"}, 0, codes.OK})
	require.Contains(t, runWithoutTLS(t, exitSuccess, "backup", path, "--allow-stale", "--endpoint", earlierRelease+","+behind), "earlier")
	lowerCursor := serveFakeNode(t, indexedSource{fakeBackupSource{cursor: 4, isPartitioned: true, sourceID: "lower"}, 0, codes.OK})
	for _, last := range []string{lowerCursor, earlierRelease} {
		require.Contains(t, runWithoutTLS(t, exitSuccess, "backup", path, "--allow-stale", "--endpoint", behind+","+ahead+","+last), "ahead")
	}
}

func TestBackupTriesTheNextEndpointIfOneLacksCapacityOrHistory(t *testing.T) {
	for _, refusal := range []codes.Code{codes.ResourceExhausted, codes.OutOfRange} {
		endpoints := serveFakeNode(t, indexedSource{fakeBackupSource{cursor: 6}, 9, refusal}) + "," + serveFakeNode(t, indexedSource{fakeBackupSource{cursor: 5}, 8, codes.OK})
		runWithoutTLS(t, exitSuccess, "backup", filepath.Join(t.TempDir(), "backup"), "--endpoint", endpoints)
	}
}
