// Command pebble measures the compacted journal and Pebble as a replica's store,
// on the same batches and reads. journal/store-engine.md has the results.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"github.com/dosmark/tidemark/internal/platform/gcpacer"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

type settings struct {
	dataset     workload.Dataset
	engineName  string
	directory   string
	profilePath string
	writeRate   int
	readerCount int
	duration    time.Duration
}

func main() {
	s := settings{dataset: workload.Dataset{Seed: uint64(time.Now().UnixNano())}}
	flag.StringVar(&s.engineName, "engine", "journal", "journal, pebble, or pebble-blobs (Pebble with value separation)")
	flag.StringVar(&s.directory, "dir", "", "parent of the temporary data directory")
	flag.StringVar(&s.profilePath, "cpu-profile", "", "file for a CPU profile, labelled by phase")
	flag.IntVar(&s.dataset.KeyCount, "keys", 2_000_000, "number of keys")
	flag.IntVar(&s.dataset.ValueSize, "value-size", 1024, "bytes in each value")
	flag.BoolVar(&s.dataset.IsIncompressible, "incompressible", false, "use random bytes instead of JSON")
	flag.IntVar(&s.writeRate, "rate", 20_000, "writes per second in the paced phases")
	flag.IntVar(&s.readerCount, "readers", 4, "goroutines that read during writes")
	flag.DurationVar(&s.duration, "duration", 20*time.Second, "length of each paced phase")
	flag.Parse()
	gcpacer.Start(48 << 20) // As in a replica.
	if err := runBenchmark(s); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(s settings) error {
	openEngine := engines[s.engineName]
	if openEngine == nil {
		return fmt.Errorf("unknown engine %q", s.engineName)
	}
	directory, err := os.MkdirTemp(s.directory, "store-benchmark-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if s.profilePath != "" {
		file, err := os.Create(s.profilePath)
		if err != nil {
			return err
		}
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	s.directory = filepath.Join(directory, "source")
	return (&benchmark{settings: s, openEngine: openEngine, generator: newGenerator(s.dataset)}).runPhases()
}
