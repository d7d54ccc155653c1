package cli

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/batch"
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

// hiddenIndexSource reports hiddenIndex only at the end of a backup for the journal.
type hiddenIndexSource struct {
	indexedSource
	hiddenIndex uint64
}

func (s hiddenIndexSource) Backup(request *api.BackupRequest, stream api.Tidemark_BackupServer) error {
	if !request.ForJournal {
		return s.indexedSource.Backup(request, stream)
	}
	position := batch.Position{Epoch: 1, Index: s.hiddenIndex, Cursor: s.cursor}
	return stream.Send(&api.BackupResponse{End: &api.BackupEnd{JournalStart: &api.JournalStart{Position: batch.AppendPosition(nil, position)}}})
}

// K1020.
func TestStaleBackupRanksANodeOfAnEarlierReleaseByItsBatch(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	current := serveFakeNode(t, indexedSource{fakeBackupSource{cursor: 5, isPartitioned: true, sourceID: "current"}, 9, codes.OK})
	for hiddenIndex, expected := range map[uint64]string{8: "current", 10: "earlier"} {
		earlier := serveFakeNode(t, hiddenIndexSource{indexedSource{fakeBackupSource{cursor: 5, isPartitioned: true, sourceID: "earlier"}, 0, codes.OK}, hiddenIndex})
		for _, endpoints := range []string{earlier + "," + current, current + "," + earlier} {
			require.Contains(t, runWithoutTLS(t, exitSuccess, "backup", path, "--allow-stale", "--endpoint", endpoints), expected)
		}
	}
}

// K1070.
func TestStaleBackupNamesAnUnavailableNodeWhoseBatchIsUnknown(t *testing.T) {
	current := serveFakeNode(t, indexedSource{fakeBackupSource{cursor: 5, isPartitioned: true}, 9, codes.OK})
	earlier := serveFakeNode(t, indexedSource{fakeBackupSource{cursor: 5}, 0, codes.Unavailable})
	output := runWithoutTLS(t, exitFailure, "backup", filepath.Join(t.TempDir(), "backup"), "--allow-stale", "--endpoint", current+","+earlier)
	require.Contains(t, output, earlier+" has the greatest cursor")
}

func TestBackupTriesTheNextEndpointIfOneLacksCapacityOrHistory(t *testing.T) {
	for _, refusal := range []codes.Code{codes.ResourceExhausted, codes.OutOfRange} {
		endpoints := serveFakeNode(t, indexedSource{fakeBackupSource{cursor: 6}, 9, refusal}) + "," + serveFakeNode(t, indexedSource{fakeBackupSource{cursor: 5}, 8, codes.OK})
		runWithoutTLS(t, exitSuccess, "backup", filepath.Join(t.TempDir(), "backup"), "--endpoint", endpoints)
	}
}
