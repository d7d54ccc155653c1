package checker

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
)

const (
	// groupPageSize makes the list of one group span several pages.
	groupPageSize    = 6
	finalReadTimeout = 30 * time.Second
)

// observedEndpoint is an endpoint with its own readers and watchers.
type observedEndpoint struct {
	Endpoint
	// liveCursors holds, for each watcher, the cursor of its last update, or 0 if that was stale.
	liveCursors [2]atomic.Uint64
}

// AddEndpoint starts readers and watchers on one more endpoint, such as a
// replica that is still joining. Retries of writes use it too.
func (r *Run) AddEndpoint(endpoint Endpoint) {
	observed := &observedEndpoint{Endpoint: endpoint}
	r.mutex.Lock()
	r.endpoints = append(r.endpoints, observed)
	seed := r.workload.Seed + uint64(len(r.endpoints))
	r.mutex.Unlock()

	if driver, isNode := endpoint.Driver.(nodeDriver); isNode {
		r.observers.Go(func() { r.runConfirmations(endpoint.Name, driver.node) })
	}
	for index, group := range []Group{AllGroups, hotGroup} {
		r.observers.Go(func() { r.runWatcher(endpoint, group, &observed.liveCursors[index]) })
	}
	// The reads that can wait have their own reader, so that the local ones continue during an outage.
	for index, constrain := range []func(*Read, *rand.Rand){r.constrainLocalRead, r.constrainWaitingRead} {
		r.observers.Go(func() { r.runReader(endpoint, rand.New(rand.NewPCG(seed, uint64(index))), constrain) })
	}
}

func (r *Run) runReader(endpoint Endpoint, random *rand.Rand, constrain func(*Read, *rand.Rand)) {
	for r.isActive() {
		var read Read
		switch random.IntN(4) {
		case 0:
			read.Group = r.pickGroup(random)
		case 1:
			read.Keys = r.pickKeys(random, 8)
		default:
			read.Keys = r.pickKeys(random, 1)
		}
		constrain(&read, random)
		if r.sendRead(r.lifetime, endpoint, &read, callTimeout) != nil {
			r.sleepWhileRunning(retryDelay / 5)
		}
		r.sleepWhileRunning(r.workload.ReadInterval)
	}
}

func (r *Run) constrainLocalRead(read *Read, random *rand.Rand) {
	if random.IntN(10) == 0 {
		base := r.history.BaseCursor
		read.AtCursor = base + random.Uint64N((r.newestCursor.Load()-base)/2+1)
	}
}

func (r *Run) constrainWaitingRead(read *Read, random *rand.Rand) {
	switch random.IntN(5) {
	case 0:
		read.MinCursor = r.newestCursor.Load() + random.Uint64N(3)
	case 1:
		read.AtCursor = r.newestCursor.Load()
	case 2:
		read.MaxStaleness = time.Duration(1+random.IntN(500)) * time.Millisecond
	default:
		read.Linearizable = true
	}
}

// sendRead fills in the response, and records the read.
func (r *Run) sendRead(ctx context.Context, endpoint Endpoint, read *Read, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	options := &api.ReadOptions{
		MinCursor: read.MinCursor, AtCursor: read.AtCursor,
		Linearizable: read.Linearizable, MaxStalenessMs: uint64(read.MaxStaleness.Milliseconds()),
	}
	fetch := r.fetchKeys
	if read.Keys == nil {
		fetch = r.fetchGroup
	}
	read.Call = Call{Endpoint: endpoint.Name, Start: r.getTime()}
	header, err := fetch(ctx, endpoint.Driver, read, options)
	read.End = r.getTime()

	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil {
		r.history.FailedReads[status.Code(err).String()]++
		return err
	}
	// A response that cannot be marked stale makes no claim to be live.
	read.Cursor, read.Stale = header.GetCursor(), header.GetStale() || endpoint.LacksStaleNotices
	r.history.Reads = append(r.history.Reads, *read)
	return nil
}

func (r *Run) fetchKeys(ctx context.Context, driver Driver, read *Read, options *api.ReadOptions) (*api.Header, error) {
	request := &api.MultiGetRequest{Options: options}
	for _, key := range read.Keys {
		request.Keys = append(request.Keys, r.encoding.encodeKey(key))
	}
	response, err := driver.ReadKeys(ctx, request)
	read.Records = r.encoding.decodeRecords(response.GetRecords())
	return response.GetHeader(), err
}

// fetchGroup reads the later pages at the cursor of the first, and returns the first header.
func (r *Run) fetchGroup(ctx context.Context, driver Driver, read *Read, options *api.ReadOptions) (*api.Header, error) {
	request := &api.ListRequest{Prefix: r.encoding.encodeGroup(read.Group), Options: options}
	if read.Group != AllGroups {
		request.Limit = groupPageSize
	}
	var header *api.Header
	for {
		response, err := driver.ReadPage(ctx, request)
		if err != nil {
			return nil, err
		}
		if header == nil {
			header = response.Header
		}
		read.Records = append(read.Records, r.encoding.decodeRecords(response.Records)...)
		if len(response.NextKey) == 0 {
			return header, nil
		}
		request.StartKey, request.Options = response.NextKey, &api.ReadOptions{AtCursor: header.GetCursor()}
	}
}

func (r *Run) readFinalState(endpoint *observedEndpoint, finalCursor uint64) error {
	return r.retryUntilSuccess(func() error {
		return r.sendRead(r.lifetime, endpoint.Endpoint, &Read{Group: AllGroups, MinCursor: finalCursor, IsFinal: true}, finalReadTimeout)
	})
}

// runWatcher watches from the start of the run, and resumes after each error
// from its last cursor or, if that has been trimmed, from the node's.
func (r *Run) runWatcher(endpoint Endpoint, group Group, liveCursor *atomic.Uint64) {
	cursor := r.history.BaseCursor
	for ok := true; ok; ok = r.sleepWhileRunning(retryDelay) {
		watch := &Watch{Call: Call{Endpoint: endpoint.Name, Start: r.getTime()}, Group: group, AfterCursor: cursor}
		request := &api.WatchRequest{Prefix: r.encoding.encodeGroup(group), AfterCursor: cursor}
		err := endpoint.Driver.Watch(r.lifetime, request, func(response *api.WatchResponse) {
			update := Update{Time: r.getTime(), Cursor: response.Header.GetCursor(), Stale: response.Header.GetStale()}
			update.Events = r.encoding.decodeEvents(response.Events)
			watch.Updates = append(watch.Updates, update)
			if cursor = update.Cursor; update.Stale {
				liveCursor.Store(0)
			} else {
				liveCursor.Store(cursor)
			}
		})
		watch.End = r.getTime()
		if status.Code(err) == codes.OutOfRange {
			cursor = 0
		}
		if len(watch.Updates) > 0 {
			r.mutex.Lock()
			r.history.Watches = append(r.history.Watches, watch)
			r.mutex.Unlock()
		}
	}
}

func (r *Run) waitForWatches(endpoint *observedEndpoint, finalCursor uint64) error {
	return r.retryUntilSuccess(func() error {
		for index := range endpoint.liveCursors {
			if cursor := endpoint.liveCursors[index].Load(); cursor < finalCursor {
				return fmt.Errorf("a watch is at cursor %d (0 if stale), expected %d", cursor, finalCursor)
			}
		}
		return nil
	})
}
