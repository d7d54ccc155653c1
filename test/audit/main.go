// Command audit checks Tidemark's promises from outside. It shares no code with
// internal/dev/checker, and uses only the public APIs.
//
//	audit record -endpoints A,B -output FILE  load the cluster and record every call
//	audit list -endpoints A,B -output FILE    record each node's final state
//	audit verify FILE...                      check the records against each promise
//
// README.md describes a run on separate machines.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"strings"
	"time"
)

func main() {
	var err error
	switch arguments := os.Args[1:]; {
	case len(arguments) > 0 && (arguments[0] == "record" || arguments[0] == "list"):
		err = runRecorder(arguments[0], arguments[1:])
	case len(arguments) > 1 && arguments[0] == "verify":
		err = runVerifier(arguments[1:])
	default:
		err = errors.New("usage: audit record FLAGS | audit list FLAGS | audit verify FILE [FILE]")
	}
	if err != nil {
		log.Fatal(err)
	}
}

func runRecorder(command string, arguments []string) error {
	var load workload
	flags := flag.NewFlagSet(command, flag.ExitOnError)
	endpoints := flags.String("endpoints", "", "comma-separated addresses of the nodes")
	outputPath := flags.String("output", "", "file for the history")
	duration := flags.Duration("duration", time.Minute, "length of the load")
	flags.IntVar(&load.recorderIndex, "index", 0, "number of this recorder, different on each")
	flags.IntVar(&load.keyCount, "keys", 2_000_000, "size of the key space")
	flags.IntVar(&load.writeRate, "writes", 5000, "writes per second")
	flags.IntVar(&load.incrementRate, "increments", 300, "conditional increments per second")
	flags.IntVar(&load.readRate, "reads", 3000, "reads per second")
	_ = flags.Parse(arguments) // It exits on an error.
	switch {
	case *endpoints == "" || *outputPath == "":
		return errors.New("-endpoints and -output are required")
	case load.recorderIndex < 0 || load.recorderIndex >= maxRecorders:
		return fmt.Errorf("-index is %d, expected 0 to %d", load.recorderIndex, maxRecorders-1)
	case load.keyCount < 1000 || load.keyCount > int(firstCounterKey):
		return fmt.Errorf("-keys is %d, expected 1000 to %d", load.keyCount, uint32(firstCounterKey))
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	r, err := newRecorder(ctx, strings.Split(*endpoints, ","), load)
	if err != nil {
		return err
	}
	if command == "list" {
		err = r.recordFinalLists(ctx)
	} else {
		loadContext, stopLoad := context.WithTimeout(ctx, *duration)
		defer stopLoad()
		r.runLoad(loadContext)
	}
	return errors.Join(err, saveHistory(*outputPath, &r.history))
}

func runVerifier(paths []string) error {
	var histories []*History
	for _, path := range paths {
		history, err := loadHistory(path)
		if err != nil {
			return err
		}
		histories = append(histories, history)
	}
	result := verifyHistories(histories)
	result.writeText(os.Stdout)
	if failures := result.getFailures(); len(failures) > 0 {
		return fmt.Errorf("violated or not exercised: %q", failures)
	}
	return nil
}
