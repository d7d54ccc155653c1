package checker

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/platform/clock"
)

const (
	// callTimeout is shorter than some outages, so that unknown outcomes occur.
	callTimeout = 3 * time.Second
	retryDelay  = 50 * time.Millisecond
	maxClients  = 100_000
	// maxValueSize is the documented limit of a value.
	maxValueSize = 1 << 20
)

// Workload describes the clients of a run. Each sends one request at a time.
type Workload struct {
	// WriterCount clients send puts, deletes and transactions, with and without conditions.
	WriterCount int
	// CounterClientCount clients race conditional increments on ten keys.
	CounterClientCount int
	// PushClientCount clients rewrite the keys of the writers, and more than an ordinary transaction may hold, as one push.
	PushClientCount int
	// LockClientCount clients compete for one lock, IncrementClientCount clients increment one key, and TTLClientCount
	// clients look for expired keys. They take cursors that no Write accounts for, so IsExclusive leaves them out.
	LockClientCount, IncrementClientCount, TTLClientCount int
	// MirrorCount mirrors each hold a few groups of keys, and are read and watched. A cluster without mirrors gets none.
	MirrorCount int
	// OtherClient, if not nil, has another certificate name than the endpoints, and uses some of their request IDs first.
	OtherClient *Endpoint
	// ReadInterval is the pause between the reads of each endpoint's readers.
	ReadInterval time.Duration
	// ValueSize is the size of each value in bytes.
	ValueSize int
	// HasEdits makes the versions of a key differ in a few fields, so that large ones travel as deltas.
	HasEdits bool
	// Seed determines each client's choice of keys and operations.
	Seed uint64
	// IsExclusive asserts that nobody else writes to the cluster during the run.
	IsExclusive bool
}

// Validate returns an error that names the first invalid field.
func (w Workload) Validate() error {
	switch {
	case min(w.WriterCount, w.CounterClientCount) < 0 || max(w.WriterCount, w.CounterClientCount) > maxClients:
		return fmt.Errorf("%d writers and %d counter clients: expected 0 to %d of each", w.WriterCount, w.CounterClientCount, maxClients)
	case w.MirrorCount < 0 || w.MirrorCount > maxClients:
		return fmt.Errorf("%d mirrors: expected 0 to %d", w.MirrorCount, maxClients)
	case w.ValueSize < valueHeaderSize || w.ValueSize > maxValueSize:
		return fmt.Errorf("value size is %d bytes, expected %d to %d", w.ValueSize, valueHeaderSize, maxValueSize)
	}
	return nil
}

// Run is a workload in progress.
type Run struct {
	workload   Workload
	encoding   encoding
	groupCount int
	start      time.Time

	// lifetime ends all requests. workload ends only the start of new operations.
	lifetime     context.Context
	endLifetime  context.CancelFunc
	workloadOver atomic.Bool
	writers      sync.WaitGroup
	observers    sync.WaitGroup

	// newestCursor is the greatest cursor in any write's result.
	newestCursor atomic.Uint64
	savedCount   atomic.Int64
	// hasStorageRefusal is true once a write was refused with WRITE_CODE_STORAGE_FAILED.
	hasStorageRefusal atomic.Bool

	mutex     sync.Mutex
	history   History
	endpoints []*observedEndpoint
	mirrors   []*observedMirror
}

// Start begins the workload, with the clients spread over endpoints. ctx bounds
// the whole run. The caller ends it with Finish.
func Start(ctx context.Context, workload Workload, endpoints []Endpoint) (*Run, error) {
	if err := workload.Validate(); err != nil {
		return nil, err
	}
	r := &Run{
		workload: workload,
		encoding: encoding{prefix: "tidemark-check/" + cryptorand.Text()[:8] + "/", valueSize: workload.ValueSize, hasEdits: workload.HasEdits},
		// Four keys for each writer keep most keys' histories small enough for Porcupine.
		groupCount: 8 + 4*workload.WriterCount/groupSize + min(workload.PushClientCount, 1)*pushGroupCount,
		start:      time.Now(),
		history:    History{IsExclusive: workload.IsExclusive, FailedReads: map[string]int{}},
	}
	if err := r.readBaseCursor(ctx, endpoints); err != nil {
		return nil, err
	}
	r.lifetime, r.endLifetime = context.WithCancel(ctx)
	for _, endpoint := range endpoints {
		r.AddEndpoint(endpoint)
	}
	r.startMirrors(endpoints)
	for index := range workload.WriterCount + workload.CounterClientCount {
		w := &writer{run: r, home: endpoints[index%len(endpoints)], random: rand.New(rand.NewPCG(workload.Seed, uint64(index)))}
		sendWrite := w.sendRandomWrite
		if index >= workload.WriterCount {
			sendWrite = w.sendIncrement
		}
		r.writers.Go(func() {
			for r.isActive() {
				sendWrite()
			}
		})
	}
	r.startClients(workload.PushClientCount, r.sendPush)
	if !workload.IsExclusive {
		r.startClients(workload.LockClientCount, r.holdLock)
		r.startClients(workload.IncrementClientCount, r.incrementCounter)
		r.startClients(workload.TTLClientCount, r.probeTemporaryKey)
	}
	return r, nil
}

func (r *Run) startClients(count int, runOperation func(*rand.Rand)) {
	for index := range count {
		r.writers.Go(func() {
			for random := rand.New(rand.NewPCG(r.workload.Seed, uint64(index))); r.isActive(); {
				runOperation(random)
			}
		})
	}
}

// selectDriver returns a random endpoint's driver of the given type, which one of them must have.
func selectDriver[D Driver](r *Run) (name string, driver D) {
	for {
		endpoint := r.pickEndpoint()
		if driver, hasType := endpoint.Driver.(D); hasType {
			return endpoint.Name, driver
		}
	}
}

// getUnlistedKey returns a key that is under GetPrefix, but outside what the readers list and watch.
func (r *Run) getUnlistedKey(name string) []byte { return []byte(r.GetPrefix() + "-" + name) }

func (r *Run) readBaseCursor(ctx context.Context, endpoints []Endpoint) error {
	failures := []error{errors.New("no endpoint answers a linearizable read")}
	for _, endpoint := range endpoints {
		read := Read{Keys: []Key{0}, Linearizable: true}
		err := r.sendRead(ctx, endpoint, &read, callTimeout)
		if err == nil {
			r.history.BaseCursor = read.Cursor
			r.newestCursor.Store(read.Cursor)
			return nil
		}
		failures = append(failures, fmt.Errorf("%s: %w", endpoint.Name, err))
	}
	return errors.Join(failures...)
}

// GetPrefix returns the prefix of all keys that the run writes.
func (r *Run) GetPrefix() string { return strings.TrimSuffix(r.encoding.prefix, "/") }

// GetSavedCount returns the number of writes that have been reported saved.
func (r *Run) GetSavedCount() int { return int(r.savedCount.Load()) }

// HasStorageRefusal reports whether a write has been refused because the writer's storage failed.
func (r *Run) HasStorageRefusal() bool { return r.hasStorageRefusal.Load() }

// ExpectStaleNotice records that the named endpoints lost the writer, the quorum
// or their upstream at start, so their watches must hear of it. A start that is
// too early makes the check stricter; one that is too late would hide a late notice.
func (r *Run) ExpectStaleNotice(start time.Time, endpointNames []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Outages = append(r.history.Outages, Outage{Time: start.Sub(r.start), Endpoints: endpointNames})
}

// Finish ends the workload and returns its history. Call it after all faults
// have ended: within timeout every write must have an outcome, a new write must
// be saved, and every endpoint must show that write in a list and in its watches.
func (r *Run) Finish(timeout time.Duration) *History {
	r.workloadOver.Store(true)
	defer time.AfterFunc(timeout, r.endLifetime).Stop()
	r.writers.Wait()
	r.recordFinalStep("resolve every unknown outcome", r.lifetime.Err())

	finalCursor, err := r.saveFinalWrite()
	r.recordFinalStep("save a write", err)
	if err == nil {
		var steps sync.WaitGroup
		for _, endpoint := range r.listEndpoints() {
			steps.Go(func() {
				r.recordFinalStep("list all keys on "+endpoint.Name, r.readFinalState(endpoint, finalCursor))
				r.recordFinalStep("watch up to the last write on "+endpoint.Name, r.waitForWatches(endpoint, finalCursor))
			})
		}
		for _, m := range r.listMirrors() {
			steps.Go(func() { r.recordFinalStep("list all keys of "+m.name, r.readFinalMirrorState(m, finalCursor)) })
		}
		steps.Wait()
	}
	r.endLifetime()
	r.observers.Wait()
	return &r.history
}

// saveFinalWrite changes a key of hotGroup, which every watch covers.
func (r *Run) saveFinalWrite() (cursor uint64, err error) {
	err = r.retryUntilSuccess(func() error {
		w := &writer{run: r, home: r.pickEndpoint(), random: rand.New(rand.NewPCG(r.workload.Seed, 0))}
		result := w.sendWrite(&Write{Puts: []Key{hotGroup.getKey(0)}})
		if cursor = result.Cursor; result.Outcome != api.Outcome_OUTCOME_SAVED {
			return fmt.Errorf("%s answered %v, %v", result.Endpoint, result.Outcome, result.Code)
		}
		return nil
	})
	return cursor, err
}

// retryUntilSuccess returns the last error of attempt if the run ends first.
func (r *Run) retryUntilSuccess(attempt func() error) error {
	for {
		err := attempt()
		if err == nil || !r.sleepWhileRunning(retryDelay) {
			return err
		}
	}
}

func (r *Run) recordFinalStep(description string, err error) {
	step := FinalStep{Description: description}
	if err != nil {
		step.Failure = err.Error()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.FinalSteps = append(r.history.FinalSteps, step)
}

func (r *Run) listEndpoints() []*observedEndpoint {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.endpoints)
}

func (r *Run) pickEndpoint() Endpoint {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.endpoints[rand.IntN(len(r.endpoints))].Endpoint
}

func (r *Run) isActive() bool {
	return !r.workloadOver.Load() && r.lifetime.Err() == nil
}

func (r *Run) getTime() time.Duration { return time.Since(r.start) }

// sleepWhileRunning returns false if the run ends first.
func (r *Run) sleepWhileRunning(duration time.Duration) bool {
	return clock.Sleep(r.lifetime, duration)
}
