package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/embed"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
	"github.com/dosmark/tidemark/internal/testing/packetnet"
)

// embeddedRoundLength is the number of consecutive reads that are timed together.
// Their keys are drawn before, and their answers checked after.
const embeddedRoundLength = 256

// measureEmbedded runs a replica in this process, and reads Zipf keys from it during peak writes.
func measureEmbedded(ctx context.Context, run *Run) error {
	if err := run.Import(ctx); err != nil {
		return err
	}
	load := run.StartLoad(ctx, peakBacklog)
	defer load.Stop()
	replica, stop, err := run.StartEmbeddedReplica(ctx, run.GetHomeGateway().Endpoint)
	if err != nil {
		return err
	}
	defer func() { _ = stop() }() // A replica that failed has made reads fail.
	for _, phase := range []struct {
		figure      string
		readerCount int
		readRound   roundReader
	}{
		{"cold_gets_per_s", 1, readOneByOne},
		{"gets_per_s_per_core_8_readers", 8, readOneByOne},
		{"gets_per_s_per_core", 1, readOneByOne},
		{"grouped_gets_per_s_per_core", 1, readTogether},
	} {
		rates := make([]float64, phase.readerCount)
		var group errgroup.Group
		for index := range rates {
			group.Go(func() (err error) {
				rates[index], err = readEmbedded(ctx, run, replica, phase.readRound)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		totalRate := 0.0
		for _, rate := range rates {
			totalRate += rate
		}
		run.Report.AddFigure(phase.figure, totalRate/float64(phase.readerCount))
	}
	load.Stop()
	load.AddFigures()
	return nil
}

// StartEmbeddedReplica returns a complete replica in the region of seed. stop closes it and deletes its data.
func (r *Run) StartEmbeddedReplica(ctx context.Context, seed Endpoint) (replica *embed.Replica, stop func() error, err error) {
	directory, err := os.MkdirTemp(r.Directory, "tidemark-embedded-")
	if err != nil {
		return nil, nil, err
	}
	options := embed.Options{
		DataDirectory: directory, Region: seed.Region, Join: []string{seed.Address}, Logger: slog.New(slog.DiscardHandler), Insecure: seed.TLS == nil,
		TLSCAFile: seed.ReplicaFiles.CAFile, TLSCertificateFile: seed.ReplicaFiles.CertificateFile, TLSKeyFile: seed.ReplicaFiles.KeyFile,
	}
	if r.Network != nil {
		options.Listen = packetnet.RouterAddress.String() + ":0"
	}
	if replica, err = embed.Start(ctx, options); err != nil {
		return nil, nil, errors.Join(err, os.RemoveAll(directory))
	}
	stop = func() error { return errors.Join(replica.Close(), os.RemoveAll(directory)) }
	for !replica.IsComplete() {
		if err := waitForDuration(ctx, pollInterval); err != nil {
			return nil, nil, errors.Join(err, stop())
		}
	}
	return replica, stop, nil
}

// readEmbedded reads for the run's duration, and returns the reads for each second that it spent reading.
func readEmbedded(ctx context.Context, run *Run, replica *embed.Replica, readRound roundReader) (rate float64, err error) {
	var keyIndexes [embeddedRoundLength]uint32
	var keys [embeddedRoundLength]string
	var results [embeddedRoundLength]client.GetResult
	var readTime time.Duration
	random, readCount := run.NewRandom(), 0
	for endsAt := workload.GetTime() + run.Duration; workload.GetTime() < endsAt && ctx.Err() == nil; readCount += len(keys) {
		for index := range keys {
			keyIndexes[index] = run.Zipf.DrawKeyIndex(random)
			keys[index] = string(run.Ledger.GenerateKey(keyIndexes[index]))
		}
		startedAt := workload.GetTime()
		if err := readRound(ctx, replica, keys[:], results[:]); err != nil {
			return 0, fmt.Errorf("embedded read: %w", err)
		}
		readTime += workload.GetTime() - startedAt
		for index, result := range results {
			record := workload.Record{Key: []byte(keys[index]), Value: result.Value, Version: result.Version}
			run.Ledger.CheckRead(keyIndexes[index], record, result.Cursor)
		}
	}
	return float64(readCount) / readTime.Seconds(), ctx.Err()
}

// roundReader reads keys into results, and reuses the memory of their values.
type roundReader func(ctx context.Context, replica *embed.Replica, keys []string, results []client.GetResult) error

func readOneByOne(ctx context.Context, replica *embed.Replica, keys []string, results []client.GetResult) (err error) {
	for index := 0; index < len(keys) && err == nil; index++ {
		results[index], err = replica.Get(ctx, keys[index], results[index].Value)
	}
	return err
}

func readTogether(ctx context.Context, replica *embed.Replica, keys []string, results []client.GetResult) error {
	header, err := replica.Read(ctx, embed.ReadOptions{}, func(view embed.View) error {
		next := 0
		return view.VisitRecords(keys, func(record client.Record) bool {
			record.Value = append(results[next].Value[:0], record.Value...)
			results[next].Record = record
			next++
			return true
		})
	})
	for index := range results {
		results[index].Header = header
	}
	return err
}
