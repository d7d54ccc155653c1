package continuous

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/cli/backup/objectstore"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/archive"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// faultyStore fails every upload while isDown is set.
type faultyStore struct {
	objectstore.Store
	isDown atomic.Bool
}

func (s *faultyStore) PutObject(ctx context.Context, name string, data []byte) error {
	if s.isDown.Load() {
		return errors.New("the store is down")
	}
	return s.Store.PutObject(ctx, name, data)
}

// fixture is a node and the directory of its backup.
type fixture struct {
	t         *testing.T
	node      *testnode.Instance
	client    api.TidemarkClient
	directory string
	objects   *faultyStore
	options   Options
	skipDelay time.Duration
}

func newFixture(t *testing.T, nodeOptions testnode.Options) *fixture {
	f := &fixture{t: t, node: testnode.Start(t, nodeOptions), directory: t.TempDir(), skipDelay: skipDelay}
	f.client = api.NewTidemarkClient(f.node.Connect(t, nil))
	objects, err := objectstore.Open(f.directory)
	require.NoError(t, err)
	f.objects = &faultyStore{Store: objects}
	f.options = Options{Objects: f.objects, UseSource: f.useSource, EndpointCount: 1, Retention: time.Hour, SnapshotInterval: time.Hour, Logger: slog.New(slog.NewTextHandler(t.Output(), nil))}
	return f
}

func (f *fixture) useSource(_ context.Context, clusterID string, use func(backup.Source) error) error {
	return use(backup.Source{Node: f.client, ClusterID: clusterID, Timeout: time.Minute, Progress: func(int) {}})
}

// runningFollower is a Follower whose Run was called.
type runningFollower struct {
	*Follower
	t           *testing.T
	cancel      context.CancelFunc
	waitForExit func() error
	hasExited   *atomic.Bool
}

func (f *fixture) startFollower() runningFollower {
	ctx, cancel := context.WithTimeout(f.t.Context(), 2*testnode.Timeout)
	follower, result := NewFollower(f.options), make(chan error, 1)
	follower.skipDelay = f.skipDelay
	running := runningFollower{follower, f.t, cancel, sync.OnceValue(func() error { return <-result }), new(atomic.Bool)}
	go func() {
		result <- follower.Run(ctx)
		running.hasExited.Store(true)
	}()
	f.t.Cleanup(func() { _ = running.waitForExit() }) // The end of the test's context has stopped it.
	return running
}

func (r runningFollower) waitForCursor(cursor uint64) {
	r.t.Helper()
	testnode.WaitUntil(r.t, fmt.Sprint("the backup has cursor ", cursor), func() bool { return r.GetStatus().Cursor >= cursor })
}

func (r runningFollower) stopGracefully() {
	r.cancel()
	require.NoError(r.t, r.waitForExit())
}

func (f *fixture) addSnapshot() {
	_, err := AddSnapshot(f.t.Context(), f.objects, f.useSource)
	require.NoError(f.t, err)
}

func (f *fixture) listPaths(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(f.directory, pattern))
	require.NoError(f.t, err)
	return paths
}

func describeRecord(record kv.Record) string {
	return fmt.Sprintf("%s=%s %+v", record.Key, record.Value, record.Metadata)
}

// readNodeRecords returns the node's own state at cursor.
func (f *fixture) readNodeRecords(cursor uint64) (records []string) {
	require.NoError(f.t, f.node.Store.Scan(kv.NewPrefixRange(nil), store.ScanOptions{Cursor: cursor, WithValues: true}, func(record kv.Record) bool {
		records = append(records, describeRecord(record))
		return true
	}))
	return records
}

// restoredState is a Result with its records.
type restoredState struct {
	Result
	records          []string
	historyDirectory string
}

func (f *fixture) replayBackup(target Target) (restored restoredState, err error) {
	directory := f.t.TempDir()
	restored.historyDirectory = filepath.Join(directory, "history")
	history := archive.Options{Directory: restored.historyDirectory, GetSpace: func() (vfs.Space, error) { return vfs.Space{TotalSize: 1 << 40, AvailableSize: 1 << 40}, nil }}
	restored.Result, err = Replay(f.t.Context(), ReplayOptions{Objects: f.objects, Target: target, ScratchDirectory: filepath.Join(directory, "store"), History: history})
	if err != nil {
		return restored, err
	}
	for record, err := range restored.ReadRecords {
		if err != nil {
			return restored, err
		}
		restored.records = append(restored.records, describeRecord(record))
	}
	return restored, nil
}

// requireRestored requires that target gives the node's state at cursor.
func (f *fixture) requireRestored(target Target, cursor uint64) restoredState {
	f.t.Helper()
	restored, err := f.replayBackup(target)
	require.NoError(f.t, err)
	require.Equal(f.t, cursor, restored.Header.Cursor)
	require.Equal(f.t, f.readNodeRecords(cursor), restored.records)
	require.Len(f.t, restored.records, restored.RecordCount)
	return restored
}

// readDirectory returns the bytes of all files. One that is deleted meanwhile is empty.
func readDirectory(t *testing.T, directory string) (content string) {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		data, _ := os.ReadFile(filepath.Join(directory, entry.Name()))
		content += string(data)
	}
	return content
}
