package sim

import (
	"flag"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	quickSeedCount = 300
	// One seed in compressedSeedInterval is run a second time, with compression.
	compressedSeedInterval = 3
	// maxReportedFailureCount ends a run early, since one bug usually fails many seeds.
	maxReportedFailureCount = 20
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed to simulate")
	seedCount = flag.Uint64("seeds", quickSeedCount, "number of seeds to simulate")
	isTraced  = flag.Bool("sim-trace", false, "print each fault and state change; use it with -seeds 1")
)

// summary adds up the results of many seeds.
type summary struct {
	mutex         sync.Mutex
	seedCount     int
	simulatedTime time.Duration
	eventCount    int
	pathCounts    Coverage
	seedsByPath   Coverage
}

func (s *summary) addResult(result Result) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.seedCount++
	s.simulatedTime += result.SimulatedTime
	s.eventCount += result.EventCount
	for path, count := range result.Coverage {
		s.pathCounts[path] += count
		s.seedsByPath[path] += min(count, 1)
	}
}

func (s *summary) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d seeds, %v simulated, %d events\n", s.seedCount, s.simulatedTime.Round(time.Second), s.eventCount)
	for path := range PathCount {
		fmt.Fprintf(&text, "%10d times in %6d seeds: %v\n", s.pathCounts[path], s.seedsByPath[path], path)
	}
	return text.String()
}

func TestSeeds(t *testing.T) {
	var trace io.Writer
	if *isTraced {
		trace = os.Stdout
	}
	var total summary
	var startedCount, failureCount atomic.Uint64
	runSeed := func(seed uint64) {
		result, err := Run(seed, trace)
		if total.addResult(result); err != nil {
			failureCount.Add(1)
			t.Error(err)
		}
	}
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for number := startedCount.Add(1); number <= *seedCount && failureCount.Load() < maxReportedFailureCount; number = startedCount.Add(1) {
				runSeed(*firstSeed + number - 1)
				if number%compressedSeedInterval == 0 {
					runSeed((*firstSeed + number - 1) | CompressionSeedBit)
				}
			}
		})
	}
	workers.Wait()
	t.Log(&total)
	if t.Failed() {
		t.Log("replay a seed with: go test ./internal/testing/sim -run TestSeeds -seeds 1 -sim-trace -first-seed SEED")
	} else if *seedCount >= quickSeedCount {
		for path := range PathCount {
			require.Positive(t, total.pathCounts[path], "no seed reached the path %q", path)
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	seeds := []uint64{CompressionSeedBit, CompressionSeedBit + 1, CompressionSeedBit + 2}
	for seed := range uint64(20) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		var firstTrace, secondTrace strings.Builder
		first, firstErr := Run(seed, &firstTrace)
		second, secondErr := Run(seed, &secondTrace)
		untraced, _ := Run(seed, nil)
		require.Equal(t, firstTrace.String(), secondTrace.String(), "seed %d", seed)
		require.Equal(t, firstErr, secondErr, "seed %d", seed)
		require.Equal(t, first, second, "seed %d", seed)
		require.Equal(t, first, untraced, "seed %d", seed)
	}
}
