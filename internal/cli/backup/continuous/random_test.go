package continuous

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/cli/backup/objectstore"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

var (
	seedCount  = flag.Uint64("seeds", 6, "the number of seeds of TestFollowerLosesNothingUnderRandomFaults")
	writeCount = flag.Int("writes", 100, "the number of writes for each seed, which are 50 ms apart")
)

type faultKind int

const (
	noFault faultKind = iota
	delayFault
	transientFault
	refusalFault
	lostResponseFault
	// emptyFault confirms a write without performing it, and answers a read with nothing.
	emptyFault
	// omissionFault reports an object as absent, or omits objects from a listing.
	omissionFault
	faultKindCount
)

// faultInjector draws a fault for each request. The seed fixes the draws, but not the order in which goroutines receive them.
type faultInjector struct {
	mutex       sync.Mutex
	random      *rand.Rand
	probability float64
	// repeats has the faults of the next equal requests, so that rereading does not hide them.
	repeats    map[string][]faultKind
	isDisabled atomic.Bool
}

func (i *faultInjector) drawNumber(limit int) int {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.random.IntN(limit)
}

func (i *faultInjector) drawFault(ctx context.Context, request string) (kind faultKind) {
	i.mutex.Lock()
	if len(i.repeats[request]) == 0 && i.random.Float64() < i.probability {
		kind = 1 + faultKind(i.random.IntN(int(faultKindCount)-1))
		i.repeats[request] = []faultKind{kind}
		if kind >= emptyFault {
			i.repeats[request] = slices.Repeat(i.repeats[request], 1+i.random.IntN(2*readAttemptCount))
		}
	}
	if kinds := i.repeats[request]; len(kinds) > 0 {
		kind, i.repeats[request] = kinds[0], kinds[1:]
	}
	i.mutex.Unlock()
	if i.isDisabled.Load() {
		return noFault
	} else if kind == delayFault {
		clock.Sleep(ctx, time.Duration(i.drawNumber(400))*time.Millisecond)
	}
	return kind
}

func (i *faultInjector) interceptRequest(ctx context.Context, request *storeRequest) error {
	switch kind := i.drawFault(ctx, request.operation+request.name); {
	case kind == transientFault:
		return objectstore.TransientError{Cause: errors.New("injected")}
	case kind == refusalFault:
		return errors.New("injected refusal")
	case kind == lostResponseFault:
		_ = request.send()
		return objectstore.TransientError{Cause: errors.New("injected after the request")}
	case kind == emptyFault:
		return nil
	case kind == omissionFault && request.operation == "get":
		return fs.ErrNotExist
	case kind == omissionFault && request.operation == "list":
		err := request.send()
		request.objects = slices.DeleteFunc(request.objects, func(objectstore.Object) bool { return i.drawNumber(3) == 0 })
		return err
	}
	return request.send()
}

// faultyClient interrupts, delays and empties the responses of StreamJournal, and fails the start of a backup.
type faultyClient struct {
	api.TidemarkClient
	faults *faultInjector
}

func (c faultyClient) Backup(ctx context.Context, request *api.BackupRequest, _ ...grpc.CallOption) (api.Tidemark_BackupClient, error) {
	if c.faults.drawFault(ctx, "backup") > delayFault {
		return nil, status.Error(codes.Unavailable, "injected")
	}
	return c.TidemarkClient.Backup(ctx, request)
}

func (c faultyClient) StreamJournal(ctx context.Context, request *api.StreamJournalRequest, _ ...grpc.CallOption) (api.Tidemark_StreamJournalClient, error) {
	stream, err := c.TidemarkClient.StreamJournal(ctx, request)
	return faultyStream{stream, c.faults}, err
}

type faultyStream struct {
	api.Tidemark_StreamJournalClient
	faults *faultInjector
}

func (s faultyStream) Recv() (*api.StreamJournalResponse, error) {
	switch s.faults.drawFault(s.Context(), "stream") {
	case transientFault:
		return nil, status.Error(codes.Unavailable, "injected")
	case refusalFault:
		return nil, status.Error(codes.ResourceExhausted, "injected")
	case lostResponseFault:
		_, _ = s.Tidemark_StreamJournalClient.Recv()
	case emptyFault:
		return &api.StreamJournalResponse{}, nil
	}
	return s.Tidemark_StreamJournalClient.Recv()
}

// ageObjects makes the listing show the parts in names as old enough to be abandoned.
func ageObjects(request *storeRequest, names []string) {
	for index, object := range request.objects {
		if slices.Contains(names, object.Name) {
			request.objects[index].ModificationTime = object.ModificationTime.Add(-2 * abandonedUploadAge)
		}
	}
}

func TestFollowerLosesNothingUnderRandomFaults(t *testing.T) {
	t.Parallel()
	var runs sync.WaitGroup // The seeds mostly sleep, so they do not wait for a core each.
	for seed := range *seedCount {
		runs.Go(func() { t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { runRandomFaults(t, seed) }) })
	}
	runs.Wait()
}

// runRandomFaults starts with three snapshots, of which the first two precede the retention. So only the first may be deleted.
func runRandomFaults(t *testing.T, seed uint64) {
	f := newFixture(t, testnode.Options{})
	r := repository{f.objects}
	var cursors []uint64
	for number := range 3 {
		cursors = append(cursors, f.node.Put(t, "a", fmt.Sprint("before snapshot ", number)))
		f.addSnapshot()
	}
	c, err := r.loadCatalog(t.Context())
	require.NoError(t, err)
	var oldParts, keptNames []string
	for number, snapshot := range c.snapshots {
		oldParts = appendNames(oldParts, c.uploads[snapshot.UploadID])
		if number > 0 {
			keptNames = appendNames(append(keptNames, snapshot.getName()), c.uploads[snapshot.UploadID])
		}
		if number < 2 {
			snapshot.UploadTime = time.Now().Add(-2 * f.options.Retention)
			snapshot.Time = snapshot.UploadTime
			require.NoError(t, r.writeJSON(t.Context(), snapshot.getName(), snapshot))
		}
	}
	base := c.snapshots[1]
	cursors = cursors[1:]

	faults := &faultInjector{random: rand.New(rand.NewPCG(seed, 0)), probability: 0.05 * float64(1+seed%4), repeats: map[string][]faultKind{}}
	f.interceptRequests(func(ctx context.Context, request *storeRequest) error {
		var first, last uint64
		isNeeded := slices.Contains(keptNames, request.name) || strings.HasPrefix(request.name, "snapshot-") && request.name > base.getName() ||
			parseName(request.name, journalNameFormat, &first, &last) && last > base.Position.Index
		assert.False(t, request.operation == "delete" && isNeeded, "%s is deleted within the retention", request.name)
		err := faults.interceptRequest(ctx, request)
		ageObjects(request, oldParts)
		return err
	})
	f.useTwoEndpoints(func() api.TidemarkClient {
		if !faults.isDisabled.Load() && faults.drawNumber(3) == 0 {
			return nil
		}
		return faultyClient{f.client, faults}
	})
	f.skipDelay, f.options.SnapshotInterval = 0, time.Duration(1+seed%3)*time.Second
	followers := []runningFollower{f.startFollower()}
	for number := range *writeCount {
		cursors = append(cursors, f.node.Put(t, fmt.Sprint("key ", faults.drawNumber(5)), fmt.Sprint("value ", number)))
		time.Sleep(50 * time.Millisecond)
		switch current := followers[len(followers)-1]; faults.drawNumber(60) {
		case 0:
			current.cancel()
			fallthrough
		case 1:
			followers = append(followers, f.startFollower())
		default:
			if current.hasExited.Load() { // A follower needs the store to start.
				followers = append(followers, f.startFollower())
			} else if number%10 == 0 {
				current.needsListing.Store(true)
			}
		}
	}

	faults.isDisabled.Store(true)
	for _, follower := range followers {
		follower.cancel()
	}
	for _, follower := range followers {
		_ = follower.waitForExit()
	}
	f.options.SnapshotInterval = time.Hour
	follower := f.startFollower()
	testnode.WaitUntil(t, "the backup has no gap, and no expired snapshot", func() bool {
		lastCursor := f.node.Put(t, "a", "last")
		follower.waitForCursor(lastCursor)
		restored, err := f.replayBackup(Target{Cursor: lastCursor})
		t.Log("history after cursor ", restored.HistoryCursor, ", error: ", err)
		return err == nil && restored.HistoryCursor == base.Position.Cursor
	})
	follower.stopGracefully()
	for range 5 {
		cursor := cursors[faults.drawNumber(len(cursors))]
		require.Equal(t, base.Position.Cursor, f.requireRestored(Target{Cursor: cursor}, cursor).HistoryCursor)
	}
}
