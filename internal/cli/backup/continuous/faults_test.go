package continuous

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/cli/backup/objectstore"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// storeRequest is a request with its response.
type storeRequest struct {
	operation, name string
	data            []byte
	objects         []objectstore.Object
	// send passes the request to the real store.
	send func() error
}

// interceptedStore lets intercept decide whether a request is sent, and change its response.
type interceptedStore struct {
	objects   objectstore.Store
	intercept func(context.Context, *storeRequest) error
}

func (s interceptedStore) PutObject(ctx context.Context, name string, data []byte) error {
	return s.intercept(ctx, &storeRequest{operation: "put", name: name, send: func() error { return s.objects.PutObject(ctx, name, data) }})
}

func (s interceptedStore) DeleteObject(ctx context.Context, name string) error {
	return s.intercept(ctx, &storeRequest{operation: "delete", name: name, send: func() error { return s.objects.DeleteObject(ctx, name) }})
}

func (s interceptedStore) GetObject(ctx context.Context, name string) ([]byte, error) {
	request := &storeRequest{operation: "get", name: name}
	request.send = func() (err error) {
		request.data, err = s.objects.GetObject(ctx, name)
		return err
	}
	err := s.intercept(ctx, request)
	return request.data, err
}

func (s interceptedStore) ListObjects(ctx context.Context) ([]objectstore.Object, error) {
	request := &storeRequest{operation: "list"}
	request.send = func() (err error) {
		request.objects, err = s.objects.ListObjects(ctx)
		return err
	}
	err := s.intercept(ctx, request)
	return request.objects, err
}

// interceptRequests applies to the followers that start afterwards.
func (f *fixture) interceptRequests(intercept func(context.Context, *storeRequest) error) {
	f.options.Objects = interceptedStore{f.objects, intercept}
}

// clientWithoutJournal fails the method StreamJournal with code.
type clientWithoutJournal struct {
	api.TidemarkClient
	code codes.Code
}

func (c clientWithoutJournal) StreamJournal(context.Context, *api.StreamJournalRequest, ...grpc.CallOption) (api.Tidemark_StreamJournalClient, error) {
	return nil, status.Error(c.code, "injected")
}

// useTwoEndpoints gives the follower the result of getClient, and a node that has trimmed every batch before the newest snapshot.
// A nil client is unreachable.
func (f *fixture) useTwoEndpoints(getClient func() api.TidemarkClient) {
	f.options.EndpointCount = 2
	f.options.UseSource = func(_ context.Context, clusterID string, use func(backup.Source) error) (err error) {
		for _, client := range []api.TidemarkClient{getClient(), joinedClient{f.client, f}} {
			if client != nil {
				if err = use(backup.Source{Node: client, ClusterID: clusterID, Timeout: time.Minute, Progress: func(int) {}}); !backup.IsUnavailable(err) {
					break
				}
			}
		}
		return err
	}
}

// joinedClient is a node whose journal starts at the newest snapshot of a backup, unless that is the only one.
type joinedClient struct {
	api.TidemarkClient
	fixture *fixture
}

func (c joinedClient) StreamJournal(ctx context.Context, request *api.StreamJournalRequest, _ ...grpc.CallOption) (api.Tidemark_StreamJournalClient, error) {
	position, _ := batch.ParsePosition(request.Position)
	paths := c.fixture.listPaths("snapshot-*")
	if len(paths) < 2 || fmt.Sprintf(manifestNameFormat, position.Index) < filepath.Base(paths[len(paths)-1]) {
		return nil, status.Error(codes.OutOfRange, "history is trimmed")
	}
	return c.TidemarkClient.StreamJournal(ctx, request)
}

// storeTwoSnapshots returns a cursor between them.
func (f *fixture) storeTwoSnapshots() (earlyCursor uint64) {
	follower := f.startFollower()
	follower.waitForCursor(1)
	earlyCursor = f.node.Put(f.t, "a", "early")
	follower.waitForCursor(f.node.Put(f.t, "a", "before the second snapshot"))
	f.addSnapshot()
	f.node.Put(f.t, "a", "last")
	follower.stopGracefully()
	return earlyCursor
}

func TestUnreadableManifestDeletesNothing(t *testing.T) {
	for _, fault := range []string{"absent", "corrupt", "unlisted"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, testnode.Options{})
			earlyCursor := f.storeTwoSnapshots()
			paths, oldestName, oldTime := f.listPaths("*"), filepath.Base(f.listPaths("snapshot-*")[0]), time.Now().Add(-2*abandonedUploadAge)
			for _, path := range f.listPaths("part-*") {
				require.NoError(t, os.Chtimes(path, oldTime, oldTime))
			}
			var listingCount atomic.Int64
			f.interceptRequests(func(_ context.Context, request *storeRequest) error {
				err := request.send()
				switch {
				case request.operation == "list":
					listingCount.Add(1)
					request.objects = slices.DeleteFunc(request.objects, func(object objectstore.Object) bool { return fault == "unlisted" && object.Name == oldestName })
				case request.name == oldestName && fault == "absent":
					return fs.ErrNotExist
				case request.name == oldestName:
					request.data = nil
				}
				return err
			})
			follower := f.startFollower()
			testnode.WaitUntil(t, "the follower has listed the objects repeatedly", func() bool {
				follower.needsListing.Store(true)
				return listingCount.Load() > 2*readAttemptCount
			})
			follower.stopGracefully()
			require.Subset(t, f.listPaths("*"), paths)
			f.requireRestored(Target{Cursor: earlyCursor}, earlyCursor)
		})
	}
}

func TestRestorePassesOverASnapshotOnlyWhileItIsDamaged(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testnode.Options{})
	f.addSnapshot()
	cursor, partPath := f.node.Put(t, "a", "value"), f.listPaths("part-*")[0]
	require.NoError(t, os.Rename(partPath, partPath+".moved"))
	follower := f.startFollower()
	testnode.WaitUntil(t, "the follower takes a snapshot", func() bool { return follower.GetStatus().SnapshotCount > 0 })
	follower.stopGracefully()
	require.Len(t, f.requireRestored(Target{}, cursor).SnapshotErrors, 1)
	require.NoError(t, os.Rename(partPath+".moved", partPath))
	require.Equal(t, cursor-1, f.requireRestored(Target{}, cursor).HistoryCursor)
}

func TestInterruptedUploadIsDeleted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testnode.Options{})
	f.addSnapshot()
	name, oldTime := fmt.Sprintf(partNameFormat, 1, 0), time.Now().Add(-2*abandonedUploadAge)
	require.NoError(t, repository{f.objects}.writeObject(t.Context(), name, make([]byte, partSize)))
	require.NoError(t, os.Chtimes(filepath.Join(f.directory, name), oldTime, oldTime))
	f.startFollower()
	testnode.WaitUntil(t, "the part is deleted", func() bool { return len(f.listPaths(name)) == 0 })
}

func TestInterruptedPurgeContinuesAfterARestart(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testnode.Options{})
	f.addSnapshot()
	f.node.Put(t, "a", "password")
	f.node.Put(t, "a", "replaced")
	f.purgeHistory()
	f.addSnapshot()
	f.node.Put(t, "b", "kept")
	require.NoError(t, repository{f.objects}.writeObject(t.Context(), journalObject{firstIndex: 1, lastIndex: 1}.getName(), []byte("password")))
	f.interceptRequests(func(_ context.Context, request *storeRequest) error {
		if request.operation == "delete" && strings.HasPrefix(request.name, "journal-") {
			return errors.New("access denied")
		}
		return request.send()
	})
	follower := f.startFollower()
	testnode.WaitUntil(t, "the earlier manifest is deleted", func() bool { return len(f.listPaths("snapshot-*")) == 1 })
	follower.stopGracefully()
	require.Contains(t, readDirectory(t, f.directory), "password")
	f.options.Objects = f.objects
	f.startFollower()
	testnode.WaitUntil(t, "the backup has no password", func() bool { return !strings.Contains(readDirectory(t, f.directory), "password") })
}

func TestStoreThatListsNothingIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testnode.Options{})
	f.interceptRequests(func(_ context.Context, request *storeRequest) error {
		if request.operation == "list" {
			return nil
		}
		return request.send()
	})
	for range 2 { // The second round finds an existing backup.
		paths := f.listPaths("*")
		_, err := AddSnapshot(t.Context(), f.options.Objects, f.useSource)
		require.ErrorContains(t, err, "does not list it")
		require.ErrorContains(t, f.startFollower().waitForExit(), "does not list it")
		require.Equal(t, paths, f.listPaths("*"))
		f.addSnapshot()
	}
}

func TestSnapshotsContinueWhileTheRetentionFails(t *testing.T) {
	for _, operation := range []string{"list", "delete"} {
		t.Run(operation, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, testnode.Options{})
			f.addSnapshot()
			f.options.Retention, f.options.SnapshotInterval = time.Nanosecond, 1500*time.Millisecond
			var requestCount atomic.Int64
			f.interceptRequests(func(ctx context.Context, request *storeRequest) error {
				if request.operation != operation || requestCount.Add(1) == 1 {
					return request.send()
				} else if operation == "list" {
					<-ctx.Done()
				}
				return errors.New("access denied")
			})
			follower := f.startFollower()
			testnode.WaitUntil(t, "a request fails", func() bool {
				f.node.Writer.AdvanceTime(time.Millisecond) // The retention needs batches with a time.
				f.node.Put(t, "a", "value")
				return requestCount.Load() > 1
			})
			snapshotCount := follower.GetStatus().SnapshotCount
			testnode.WaitUntil(t, "two more snapshots are stored", func() bool { return follower.GetStatus().SnapshotCount >= snapshotCount+2 })
		})
	}
}

func TestGapIsFilledFromAnEndpointThatReturns(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testnode.Options{})
	f.addSnapshot()
	gapCursor := f.node.Put(t, "a", "in the gap")
	f.node.Put(t, "a", "in the snapshot")
	var isReachable atomic.Bool
	var roundCount atomic.Int64
	f.useTwoEndpoints(func() api.TidemarkClient {
		roundCount.Add(1)
		if isReachable.Load() {
			return f.client
		}
		return nil
	})
	f.skipDelay = 0
	follower := f.startFollower()
	testnode.WaitUntil(t, "the follower reports a gap", func() bool { return follower.GetStatus().GapCount == 1 })
	require.False(t, follower.GetStatus().GapTime.IsZero())
	follower.stopGracefully()

	follower = f.startFollower()
	testnode.WaitUntil(t, "the next follower reports the gap", func() bool { return follower.GetStatus().GapCount == 1 })
	firstRound := roundCount.Load()
	testnode.WaitUntil(t, "it asks for the gap repeatedly", func() bool { return roundCount.Load() >= firstRound+3 })
	isReachable.Store(true)
	testnode.WaitUntil(t, "the gap is filled", func() bool { return follower.GetStatus().GapCount == 0 })
	f.requireRestored(Target{Cursor: gapCursor}, gapCursor)
}

func TestFollowerWaitsForAnEndpointThatRestarts(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testnode.Options{})
	f.addSnapshot()
	cursor := f.node.Put(t, "a", "value")
	var roundCount atomic.Int64
	f.useTwoEndpoints(func() api.TidemarkClient {
		if roundCount.Add(1) > 3 {
			return f.client
		}
		return nil
	})
	f.skipDelay = time.Hour
	follower := f.startFollower()
	follower.waitForCursor(cursor)
	require.Zero(t, follower.GetStatus().SnapshotCount)
	require.NotZero(t, follower.GetStatus().FailureCount)
}

func TestDelayedWritesDoNotUndoATakeover(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testnode.Options{})
	first := f.startFollower()
	first.waitForCursor(1)
	delayed := map[string][]byte{}
	for _, name := range []string{headName, ownerName} {
		delayed[name], _ = f.objects.GetObject(t.Context(), name)
	}
	second := f.startFollower()
	second.waitForCursor(1)
	for name, data := range delayed {
		require.NoError(t, f.objects.PutObject(t.Context(), name, data))
	}
	cursor := f.node.Put(t, "a", "value")
	require.ErrorContains(t, first.waitForExit(), "another follower")
	second.waitForCursor(cursor)
	second.waitForCursor(f.node.Put(t, "a", "later"))
	second.stopGracefully()
}

func TestTwoClustersThatStartTogetherDoNotShareAURL(t *testing.T) {
	t.Parallel()
	// The other cluster's whole start runs before each request of this one's in turn.
	for requestNumber, hasInterrupted := int64(1), true; hasInterrupted; requestNumber++ {
		objects, err := objectstore.Open(t.TempDir())
		require.NoError(t, err)
		var otherError error
		var requestCount int64
		ownError := repository{interceptedStore{objects, func(ctx context.Context, request *storeRequest) error {
			if requestCount++; requestCount == requestNumber {
				otherError = repository{objects}.claimURL(ctx, "bb")
			}
			return request.send()
		}}}.claimURL(t.Context(), "aa")
		if hasInterrupted = requestCount >= requestNumber; hasInterrupted {
			require.NotEqual(t, ownError == nil, otherError == nil, "before request %d: %v, %v", requestNumber, ownError, otherError)
		}
	}

	f := newFixture(t, testnode.Options{})
	require.NoError(t, repository{f.objects}.writeObject(t.Context(), claimPrefix+"bb", nil))
	require.ErrorContains(t, f.startFollower().waitForExit(), "belongs to cluster bb")
	_, err := AddSnapshot(t.Context(), f.objects, f.useSource)
	require.ErrorContains(t, err, "belongs to cluster bb")
	require.Len(t, f.listPaths("*"), 1)
}

func TestStoppingFollowerStoresTheSavedWrites(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testnode.Options{})
	f.addSnapshot()
	var isStopping atomic.Bool
	f.options.UseSource = func(ctx context.Context, clusterID string, use func(backup.Source) error) error {
		return f.useSource(ctx, clusterID, func(source backup.Source) error {
			if !isStopping.Load() {
				source.Node = clientWithoutJournal{source.Node, codes.Unavailable}
			}
			return use(source)
		})
	}
	follower := f.startFollower()
	testnode.WaitUntil(t, "the stream has failed", func() bool { return follower.GetStatus().FailureCount > 0 })
	row := clusterstate.Change{Table: clusterstate.Settings, Key: "setting", Value: "newest"} // It has no cursor.
	require.NoError(t, f.node.Forwarder.Write(t.Context(), forward.Request{StateUpdate: peerpb.NewStateUpdate(row)}).Err)
	follower.cancel()
	isStopping.Store(true)
	require.NoError(t, follower.waitForExit())
	require.Equal(t, row.Value, f.requireRestored(Target{}, 1).Cluster.State.GetRow(row.Table, row.Key).Value)
}

func TestFollowerThatIsStoppedWhileItStartsWarns(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testnode.Options{})
	var log strings.Builder
	f.options.Logger = slog.New(slog.NewTextHandler(&log, nil))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, NewFollower(f.options).Run(ctx))
	require.Contains(t, log.String(), "may lack the newest writes")
}

func TestGapIsFilledThroughALoadBalancer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testnode.Options{})
	f.addSnapshot()
	gapCursor := f.node.Put(t, "a", "in the gap")
	f.node.Put(t, "a", "in the snapshot")
	var reachesVoter atomic.Bool
	f.options.UseSource = func(ctx context.Context, clusterID string, use func(backup.Source) error) error {
		return f.useSource(ctx, clusterID, func(source backup.Source) error {
			if !reachesVoter.Load() {
				source.Node = joinedClient{source.Node, f}
			}
			return use(source)
		})
	}
	follower := f.startFollower()
	testnode.WaitUntil(t, "the follower reports a gap", func() bool { return follower.GetStatus().GapCount == 1 })
	time.Sleep(4 * maintenanceInterval) // The first requests for the gap reach the node that lacks it.
	reachesVoter.Store(true)
	testnode.WaitUntil(t, "the gap is filled", func() bool { return follower.GetStatus().GapCount == 0 })
	f.requireRestored(Target{Cursor: gapCursor}, gapCursor)
}

func TestJournalObjectIsReadBackAndRepaired(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testnode.Options{})
	var loseFirstUpload sync.Once
	f.interceptRequests(func(_ context.Context, request *storeRequest) error {
		isLost := false
		if request.operation == "put" && strings.HasPrefix(request.name, "journal-") {
			loseFirstUpload.Do(func() { isLost = true })
		}
		if isLost {
			return nil
		}
		return request.send()
	})
	follower := f.startFollower()
	follower.waitForCursor(1)
	cursor := f.node.Put(t, "a", "first")
	follower.waitForCursor(cursor)
	f.requireRestored(Target{}, cursor)
	follower.waitForCursor(f.node.Put(t, "a", "second"))
	follower.stopGracefully()

	require.NoError(t, os.Truncate(f.listPaths("journal-*")[0], 20))
	follower = f.startFollower()
	testnode.WaitUntil(t, "the object is repaired", func() bool {
		_, err := f.replayBackup(Target{Cursor: cursor})
		return err == nil
	})
	require.NotZero(t, follower.GetStatus().FailureCount)
}

func TestOneWrongClockExpiresNoSnapshot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testnode.Options{})
	earlyCursor := f.storeTwoSnapshots()
	r := repository{f.objects}
	c, err := r.loadCatalog(t.Context())
	require.NoError(t, err)
	c.snapshots[1].UploadTime = time.Now().Add(-2 * f.options.Retention)
	require.NoError(t, r.writeJSON(t.Context(), c.snapshots[1].getName(), c.snapshots[1]))
	a := auditor{Follower: NewFollower(f.options)}
	a.owner.Generation, a.clusterID = math.MaxInt64, c.clusterID
	require.NoError(t, a.deleteExpiredObjects(t.Context(), c, purge{}, math.MaxUint64))
	f.requireRestored(Target{Cursor: earlyCursor}, earlyCursor)
}
