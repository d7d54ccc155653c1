// Command overload runs one overload on a local cluster of a given tidemark program, and prints how it ends.
// The results are in journal/bugs/, under the ID that names each scenario.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"sync"

	"github.com/dosmark/tidemark/internal/dev/devcluster"
)

var scenarios = map[string]func(*run){
	"K1080": (*run).exceedLinkBesideEdits,
	"K1081": (*run).setAndDeleteSchema,
	"K1035": (*run).editHotKeysAfterBurst,
	"K1026": (*run).joinBeyondRetention,
	"K37":   (*run).deleteLargePrefixes,
	"K976":  (*run).stopReplicaWithMirrors,
}

func main() {
	executable := flag.String("program", "", "path of the tidemark program")
	scenario := flag.String("scenario", "", fmt.Sprint("one of ", slices.Sorted(maps.Keys(scenarios))))
	isControl := flag.Bool("control", false, "leave out the trigger")
	flag.Parse()
	if scenarios[*scenario] == nil {
		log.Fatalf("unknown scenario %q", *scenario)
	}
	directory, err := os.MkdirTemp("", "overload")
	requireSuccess(err)
	defer os.RemoveAll(directory)
	ctx, cancel := context.WithCancel(context.Background())
	r := &run{ctx: ctx, options: devcluster.Options{Directory: directory, Executable: *executable}, isControl: *isControl, workers: new(sync.WaitGroup)}
	defer func() {
		cancel()
		r.workers.Wait()
		if r.cluster != nil {
			_ = r.cluster.Stop() // The directory is removed anyway.
		}
	}()
	scenarios[*scenario](r)
}

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}
