// Package mirrorload is the child process that holds a part of a benchmark's mirrors, and records what each of them shows.
//
// The parent sends a Task, receives a Signal once the certificates exist, and sends one to start the mirrors.
// It then receives the Readiness, sends an End after its load, and receives the Result. All are gob values.
package mirrorload

import (
	"context"
	"crypto/tls"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/dosmark/tidemark/internal/serving/auth"
)

const (
	// Command is the hidden subcommand of tidemark-bench that calls RunWorker.
	Command = "mirror-worker"

	certificateLifetime = 24 * time.Hour
	// stepTimeout bounds the start of all mirrors, and their catch-up after the load.
	stepTimeout = 2 * time.Minute
	// minHeadroomBytes is about what 2,500 mirrors allocate in half a minute at peak.
	minHeadroomBytes = 2 << 30
)

// Subscriber describes one mirror.
type Subscriber struct {
	Name, Address string
	Prefixes      []string
	// StartDelay spreads the starts.
	StartDelay time.Duration
	IsAgent    bool
}

// Task is the input of a worker.
type Task struct {
	Subscribers []Subscriber
	// AuthorityDirectory has the CA that issues a certificate to each subscriber. It is empty for plaintext.
	AuthorityDirectory string
	// UsesEtcd replaces each mirror with an etcd client, which lists and then watches each prefix.
	UsesEtcd bool
}

// Signal has no content.
type Signal bool

// Readiness says that every subscriber shows its prefixes.
type Readiness struct {
	// StartDurations holds the time that each subscriber needed for that.
	StartDurations []time.Duration
}

// End holds, for each subscriber and each of its prefixes, the version of the last write.
type End struct{ Versions [][]uint64 }

// Observation says that the records of a Track had Digest at Cursor, as read at Time, which is a value of ReadMonotonicClock.
type Observation struct {
	Time           time.Duration
	Cursor, Digest uint64
}

// Track is what a subscriber has shown of the prefixes that share a cursor: all for a mirror, and one for etcd.
type Track struct {
	PrefixIndexes []int
	Observations  []Observation
	StalePeriods  []Period
	// RefusalCount counts the updates that refused reads.
	RefusalCount int
}

// Period lies between two values of ReadMonotonicClock. End is 0 while it lasts.
type Period struct{ Start, End time.Duration }

// Result holds the tracks of each subscriber.
type Result struct {
	Tracks [][]Track
	// CollectionCount counts the garbage collections between the Readiness and the End.
	CollectionCount int
}

// ReadMonotonicClock returns a time that all processes of the machine share.
func ReadMonotonicClock() time.Duration { return clockOffset + time.Since(clockOrigin) }

var (
	clockOrigin = time.Now()
	clockOffset = func() time.Duration {
		var now unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // Linux has that clock.
		return time.Duration(now.Nano()) - time.Since(clockOrigin)
	}()
)

// recorder fills a Track on one goroutine.
type recorder struct {
	Track
	digest uint64
	// cursor is that of the last observation.
	cursor atomic.Uint64
}

func (r *recorder) recordState(cursor uint64) {
	r.Observations = append(r.Observations, Observation{ReadMonotonicClock(), cursor, r.digest})
	r.cursor.Store(cursor)
}

func (r *recorder) recordStaleMark(isStale bool) {
	last := len(r.StalePeriods) - 1
	wasStale := last >= 0 && r.StalePeriods[last].End == 0
	if isStale && !wasStale {
		r.StalePeriods = append(r.StalePeriods, Period{Start: ReadMonotonicClock()})
	} else if wasStale && !isStale {
		r.StalePeriods[last].End = ReadMonotonicClock()
	}
}

// subscribeFunc returns once the subscriber shows its prefixes. followers records their changes until ctx ends.
type subscribeFunc func(ctx context.Context, subscriber Subscriber, tlsConfig *tls.Config, followers *errgroup.Group) ([]*recorder, error)

// RunWorker serves one Task.
func RunWorker(ctx context.Context, input io.Reader, output io.Writer) error {
	decoder, encoder := gob.NewDecoder(input), gob.NewEncoder(output)
	var task Task
	if err := decoder.Decode(&task); err != nil {
		return err
	}
	tlsConfigs, err := issueCertificates(task)
	if err != nil {
		return err
	}
	err = errors.Join(encoder.Encode(Signal(true)), decoder.Decode(new(Signal)))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	followers, ctx := errgroup.WithContext(ctx)
	recorders, readiness, err := startSubscribers(ctx, task, tlsConfigs, followers)
	if err != nil {
		return err
	}
	postponeCollections()
	startCollectionCount := getCollectionCount()
	if err := encoder.Encode(readiness); err != nil {
		return err
	}
	var end End
	if err := decoder.Decode(&end); err != nil {
		return err
	}
	result := Result{Tracks: make([][]Track, len(recorders)), CollectionCount: getCollectionCount() - startCollectionCount}
	waitForVersions(ctx, recorders, end)
	cancel()
	if err := followers.Wait(); err != nil {
		return err
	}
	for index, subscriber := range recorders {
		for _, track := range subscriber {
			result.Tracks[index] = append(result.Tracks[index], track.Track)
		}
	}
	return encoder.Encode(result)
}

// postponeCollections exists because a real mirror's collection takes a millisecond, and one of this process delays thousands of mirrors for a second.
func postponeCollections() {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	debug.SetGCPercent(int(max(100, 100*minHeadroomBytes/statistics.HeapAlloc)))
}

func getCollectionCount() int {
	var statistics debug.GCStats
	debug.ReadGCStats(&statistics)
	return int(statistics.NumGC)
}

func startSubscribers(ctx context.Context, task Task, tlsConfigs []*tls.Config, followers *errgroup.Group) ([][]*recorder, Readiness, error) {
	var subscribe subscribeFunc = subscribeMirror
	if task.UsesEtcd {
		subscribe = subscribeEtcd
	}
	recorders, durations := make([][]*recorder, len(task.Subscribers)), make([]time.Duration, len(task.Subscribers))
	var starts errgroup.Group
	for index, subscriber := range task.Subscribers {
		starts.Go(func() (err error) {
			time.Sleep(subscriber.StartDelay)
			startTime := time.Now()
			if recorders[index], err = subscribe(ctx, subscriber, tlsConfigs[index], followers); err != nil {
				return fmt.Errorf("start %s: %w", subscriber.Name, err)
			}
			durations[index] = time.Since(startTime)
			return nil
		})
	}
	return recorders, Readiness{durations}, starts.Wait()
}

func issueCertificates(task Task) ([]*tls.Config, error) {
	configs := make([]*tls.Config, len(task.Subscribers))
	if task.AuthorityDirectory == "" {
		return configs, nil
	}
	authority, err := auth.OpenAuthority(task.AuthorityDirectory)
	if err != nil {
		return nil, err
	}
	for index, subscriber := range task.Subscribers {
		files, err := authority.IssueCertificate(auth.Identity{Name: subscriber.Name, Role: auth.RoleClient}, nil, certificateLifetime)
		if err != nil {
			return nil, err
		}
		credentials, err := auth.LoadCredentials(files)
		if err != nil {
			return nil, err
		}
		configs[index] = credentials.NewClientConfig(auth.RoleVoter, auth.RoleReplica)
	}
	return configs, nil
}

// waitForVersions gives up after stepTimeout. The parent then finds the missing writes.
func waitForVersions(ctx context.Context, recorders [][]*recorder, end End) {
	const pollInterval = 10 * time.Millisecond
	deadline := time.Now().Add(stepTimeout)
	for index, subscriber := range recorders {
		for _, track := range subscriber {
			for _, prefixIndex := range track.PrefixIndexes {
				for track.cursor.Load() < end.Versions[index][prefixIndex] && ctx.Err() == nil && time.Now().Before(deadline) {
					time.Sleep(pollInterval)
				}
			}
		}
	}
}
