// Package test holds the tests that run real processes, with real sockets and a
// real disk, in six simulated regions.
//
// By default they are sized for two cores. The -full flag selects the sizes that
// docs/guarantees.md reports; -artifacts keeps the nodes' logs.
package test

import (
	"flag"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strconv"
	"testing"
	"time"
)

var (
	isFullSize   = flag.Bool("full", false, "run at full size, one test at a time; needs about 16 cores")
	faultSeed    = flag.Uint64("seed", 1, "seed of random fault schedules and bit flips")
	soakDuration = flag.Duration("soak", 0, "length of each random fault schedule in TestSoak (default: skip it)")
)

// executable is the tidemark program under test.
var executable string

func TestMain(m *testing.M) {
	flag.StringVar(&executable, "executable", "", "absolute path of the program to test, such as a race build (default: build it)")
	// A cluster under load, with its clients and its checker, can need two cores. Without
	// spare ones, no node can keep a promise that has a time bound. An explicit -parallel overrides this.
	if err := flag.Set("test.parallel", strconv.Itoa(max(1, runtime.GOMAXPROCS(0)*3/8))); err != nil {
		log.Fatal(err)
	}
	flag.Parse()
	if executable == "" {
		directory, err := os.MkdirTemp("", "tidemark-test-")
		if err != nil {
			log.Fatal(err)
		}
		defer os.RemoveAll(directory)
		executable = filepath.Join(directory, "tidemark")
		if output, err := exec.Command("go", "build", "-o", executable, "../cmd/tidemark").CombinedOutput(); err != nil {
			log.Panicf("build tidemark: %v\n%s", err, output)
		}
	}
	m.Run()
}

// selectSize returns one of two values, depending on the -full flag.
func selectSize[T any](small, full T) T {
	if *isFullSize {
		return full
	}
	return small
}

// startWatchdog ends the process with the name of t and all stacks if t hangs, its cleanups included.
func startWatchdog(t *testing.T) {
	timeout := selectSize(5*time.Minute, time.Hour) + *soakDuration
	timer := time.AfterFunc(timeout, func() {
		debug.SetTraceback("all")
		log.Panicf("%s has not ended after %v", t.Name(), timeout)
	})
	t.Cleanup(func() { timer.Stop() })
}
