package continuous

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// putLargeValues writes more than one part of a snapshot.
func (f *fixture) putLargeValues(count int) (cursor uint64) {
	value := make([]byte, 1<<20)
	for number := range count {
		rand.Read(value)
		cursor = f.node.Put(f.t, fmt.Sprint("large/", number%6), string(value))
	}
	return cursor
}

func TestOutageOfTheStoreStopsNoWriteAndLeavesAGap(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testnode.Options{Store: store.Options{Retention: store.Retention{MinAge: 200 * time.Millisecond, MaxAge: time.Hour, MaxBytes: 4 << 20}}})
	follower := f.startFollower()
	follower.waitForCursor(1)
	follower.waitForCursor(f.node.Put(t, "a", "before"))
	f.objects.isDown.Store(true)
	storedCursor := f.node.Put(t, "a", "pending")
	testnode.WaitUntil(t, "an upload has failed", func() bool { return follower.GetStatus().FailureCount > 0 })
	storedTime := follower.GetStatus().Time
	// These exceed the follower's queue and the connection's buffers.
	gapCursor, lastCursor := f.putLargeValues(3*responseQueueLength), f.putLargeValues(10)
	testnode.WaitUntil(t, "the node has trimmed what the follower lacks", func() bool { return f.node.Store.GetHead().TrimCursor > gapCursor })
	require.Less(t, follower.GetStatus().Cursor, storedCursor)
	require.Equal(t, storedTime, follower.GetStatus().Time)

	f.objects.isDown.Store(false)
	follower.waitForCursor(lastCursor)
	lastCursor = f.node.Put(t, "a", "after")
	follower.waitForCursor(lastCursor)
	follower.stopGracefully()
	restored := f.requireRestored(Target{}, lastCursor)
	require.Equal(t, lastCursor-1, restored.HistoryCursor)
	require.NotZero(t, restored.MissingIndex)
	restored, err := f.replayBackup(Target{Cursor: storedCursor})
	require.NoError(t, err)
	require.Contains(t, restored.records[0], "a=pending")
	_, err = f.replayBackup(Target{Cursor: gapCursor})
	require.ErrorContains(t, err, "is in a gap")
}

func (f *fixture) purgeHistory() {
	update := peerpb.NewStateUpdate(store.NewPurgeRow(f.node.Store.GetHead().Cursor))
	ctx := auth.WithIdentity(testnode.NewContext(f.t), auth.Identity{Role: auth.RoleAdministrator})
	require.NoError(f.t, f.node.Service.Write(ctx, service.WriteRequest{Request: forward.Request{StateUpdate: update}}).Err)
}

func TestPurgeErasesTheTextFromTheBackup(t *testing.T) {
	for name, isFollowing := range map[string]bool{"while following": true, "while stopped": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, testnode.Options{})
			f.node.Put(t, "a", "password in the snapshot")
			follower := f.startFollower()
			follower.waitForCursor(1)
			follower.waitForCursor(f.node.Put(t, "a", "password in the journal"))
			require.Equal(t, 2, strings.Count(readDirectory(t, f.directory), "password"))
			if !isFollowing {
				follower.stopGracefully()
			}
			f.node.Put(t, "a", "password in the object of the purge")
			f.node.Write(t, txn.NewDelete(kv.Range{Key: []byte("a")}))
			f.purgeHistory()
			if !isFollowing {
				follower = f.startFollower()
			}
			testnode.WaitUntil(t, "the backup has no password", func() bool {
				follower.waitForCursor(f.node.Put(t, "b", "kept")) // The test's writer sends no heartbeats.
				return !strings.Contains(readDirectory(t, f.directory), "password")
			})
			follower.stopGracefully()
			f.requireRestored(Target{}, f.node.Store.GetHead().Cursor)
		})
	}
}

func TestObjectWithPurgedTextEndsAtThePurge(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testnode.Options{})
	f.addSnapshot()
	f.node.Put(t, "a", "password")
	f.node.Write(t, txn.NewDelete(kv.Range{Key: []byte("a")}))
	f.purgeHistory()
	f.node.Put(t, "b", "kept") // The follower receives this in the same response as the purge.
	f.options.UseSource = f.useSourceWithoutSnapshots
	f.startFollower().waitForCursor(f.node.Store.GetHead().Cursor)
	for _, path := range f.listPaths("journal-*") {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NotEqual(t, strings.Contains(string(content), "password"), strings.Contains(string(content), "kept"), path)
	}
}

// clientWithoutSnapshots fails the method Backup.
type clientWithoutSnapshots struct{ api.TidemarkClient }

func (clientWithoutSnapshots) Backup(context.Context, *api.BackupRequest, ...grpc.CallOption) (api.Tidemark_BackupClient, error) {
	return nil, backup.ErrEarlierRelease
}

func (f *fixture) useSourceWithoutSnapshots(ctx context.Context, clusterID string, use func(backup.Source) error) error {
	return f.useSource(ctx, clusterID, func(source backup.Source) error {
		source.Node = clientWithoutSnapshots{source.Node}
		return use(source)
	})
}

func TestSecondFollowerTakesOver(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testnode.Options{})
	first := f.startFollower()
	first.waitForCursor(1)
	first.waitForCursor(f.node.Put(t, "a", "first"))
	second := f.startFollower()
	second.waitForCursor(1)
	cursor := f.node.Put(t, "a", "both")
	require.ErrorContains(t, first.waitForExit(), "another follower")
	second.waitForCursor(cursor)
	f.addSnapshot() // This replaces no follower.
	cursor = f.node.Put(t, "a", "second")
	second.waitForCursor(cursor)
	require.EqualValues(t, 1, f.requireRestored(Target{}, cursor).HistoryCursor)
}

func TestFollowerRefusesAForkedJournal(t *testing.T) {
	j := newScriptedJournal(t)
	base := j.node.Store.GetHead()
	j.storeBatches(batch.BuildControl(base.ClusterID, base.Position, base.Epoch+1, nil))
	j.sealBatch(time.Now())
	j.sealBatch(time.Now())
	require.ErrorContains(t, j.startFollower().waitForExit(), "use a new URL")
}

func TestRetentionDeletesOnlyWhatAVerifiedSnapshotReplaces(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testnode.Options{})
	follower := f.startFollower()
	follower.waitForCursor(1)
	expiredCursor := f.node.Put(t, "a", "expired")
	follower.waitForCursor(f.node.Put(t, "a", "current"))
	oldParts := f.listPaths("part-*")
	f.addSnapshot()
	damagedParts := slices.DeleteFunc(f.listPaths("part-*"), func(path string) bool { return slices.Contains(oldParts, path) })
	baseCursor := f.putLargeValues(6)
	f.addSnapshot()
	f.node.Writer.AdvanceTime(time.Millisecond) // The batches now have a time, which follows that of the snapshots.
	lastCursor := f.node.Put(t, "a", "last")
	follower.waitForCursor(lastCursor)
	follower.stopGracefully()

	// The second snapshot is the last one before the retention, and is damaged.
	r := repository{f.objects}
	c, err := r.loadCatalog(t.Context())
	require.NoError(t, err)
	for _, snapshot := range c.snapshots[:2] {
		snapshot.UploadTime = time.Now().Add(-2 * f.options.Retention)
		snapshot.Time = snapshot.UploadTime
		require.NoError(t, r.writeJSON(t.Context(), snapshot.getName(), snapshot))
	}
	require.NoError(t, os.Truncate(damagedParts[0], 20))
	unrelatedPath := filepath.Join(f.directory, "journal-of-another-program")
	require.NoError(t, os.WriteFile(unrelatedPath, nil, 0o600))
	follower = f.startFollower()
	testnode.WaitUntil(t, "the damage is found", func() bool { return follower.GetStatus().DamagedCount > 0 || len(f.listPaths("snapshot-*")) < 3 })
	follower.stopGracefully()
	require.Len(t, f.listPaths("snapshot-*"), 3)
	f.requireRestored(Target{Cursor: expiredCursor}, expiredCursor)

	abandonedTime := time.Now().Add(-2 * abandonedUploadAge)
	require.NoError(t, os.Chtimes(damagedParts[0], abandonedTime, abandonedTime))
	f.options.Retention = time.Nanosecond
	follower = f.startFollower()
	testnode.WaitUntil(t, "only the newest snapshot and its journal remain", func() bool {
		return len(f.listPaths("part-*")) == 2 && !strings.Contains(readDirectory(t, f.directory), "expired")
	})
	follower.stopGracefully()
	require.Equal(t, baseCursor, f.requireRestored(Target{}, lastCursor).HistoryCursor)
	require.FileExists(t, unrelatedPath)
}

func TestFollowerReplacesADamagedSnapshot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testnode.Options{})
	cursor := f.node.Put(t, "a", "value")
	f.addSnapshot()
	require.NoError(t, os.Remove(f.listPaths("part-*")[0]))
	follower := f.startFollower()
	testnode.WaitUntil(t, "the follower takes a snapshot", func() bool { return follower.GetStatus().SnapshotCount > 0 })
	f.requireRestored(Target{}, cursor)
}

func TestFollowerReplacesLostObjects(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testnode.Options{})
	follower := f.startFollower()
	follower.waitForCursor(1)
	follower.waitForCursor(f.node.Put(t, "a", "lost"))
	for _, path := range append(f.listPaths("journal-*"), f.listPaths(headName)...) {
		require.NoError(t, os.Remove(path))
	}
	cursor := f.node.Put(t, "b", "later")
	testnode.WaitUntil(t, "the follower takes a second snapshot", func() bool { return follower.GetStatus().SnapshotCount > 1 })
	follower.waitForCursor(cursor)
	follower.stopGracefully()
	f.requireRestored(Target{}, cursor)
}

func TestJournalNeedsTheGrantToReadEveryKey(t *testing.T) {
	t.Parallel()
	authority := testtls.NewAuthority(t.TempDir(), "[[grants]]\nclient = 'all'\nread = ['']\n[[grants]]\nclient = 'some'\nread = ['a/']\n")
	node := testnode.Start(t, testnode.Options{Authority: authority})
	position, errReceived := node.Store.GetHead().Position, errors.New("received")
	node.Put(t, "b", "value")
	for name, expectedError := range map[string]string{"all": "received", "some": "PermissionDenied"} {
		source := backup.Source{Node: api.NewTidemarkClient(node.Connect(t, authority.NewClientConfig(auth.RoleClient, name))), Timeout: time.Minute}
		require.ErrorContains(t, source.StreamJournal(t.Context(), position, func(*api.StreamJournalResponse) error { return errReceived }), expectedError)
	}
}

func TestWaitingFollowerKeepsTheBackupOfAnotherCluster(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testnode.Options{})
	r, foreign := repository{f.objects}, head{ClusterID: "ee", FollowerID: "other"}
	// The other follower starts after this one has listed the objects.
	writeForeignHead := sync.OnceValue(func() error { return r.writeJSON(t.Context(), headName, foreign) })
	f.options.UseSource = func(ctx context.Context, clusterID string, use func(backup.Source) error) error {
		return errors.Join(writeForeignHead(), f.useSource(ctx, clusterID, use))
	}
	require.ErrorContains(t, f.startFollower().waitForExit(), "belongs to cluster ee")
	var stored head
	require.NoError(t, r.readJSON(t.Context(), headName, &stored))
	require.Equal(t, foreign, stored)
	require.Len(t, f.listPaths("*"), 1)
}
