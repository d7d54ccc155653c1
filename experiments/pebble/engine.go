package main

import (
	"context"
	"errors"
	"io"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
)

// engine is what a replica needs from its store.
type engine interface {
	Apply(batch.Batch) error
	// ReadRecord returns the newest record of key. Its value reuses buffer.
	ReadRecord(key, buffer []byte) (kv.Record, error)
	// Prefetch announces the keys of the next reads.
	Prefetch(keys [][]byte)
	// ScanRecords visits all records in key order.
	ScanRecords(visit func(kv.Record)) error
	// CopyTo builds a complete, durable copy in directory, as a joiner would but
	// without a network. It returns the time at which the copy could first serve.
	CopyTo(directory string) (servingAt time.Time, err error)
	Close() error
}

var engines = map[string]func(directory string) (engine, error){
	"journal":      func(directory string) (engine, error) { return openJournal(directory) },
	"pebble":       func(directory string) (engine, error) { return openPebble(directory, false) },
	"pebble-blobs": func(directory string) (engine, error) { return openPebble(directory, true) },
}

const (
	copyWorkerCount = 8
	copyChunkBytes  = 2 << 20
)

// journalEngine is the product's store, with its default settings.
type journalEngine struct {
	*store.Store
	stopMaintenance func()
}

func openJournal(directory string) (*journalEngine, error) {
	opened, err := store.Open(store.Options{FS: vfs.OS{}, Directory: directory, Clock: clock.System{}})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var maintenance sync.WaitGroup
	maintenance.Go(func() { opened.Run(ctx) })
	return &journalEngine{Store: opened, stopMaintenance: func() { cancel(); maintenance.Wait() }}, nil
}

func (j *journalEngine) ReadRecord(key, buffer []byte) (kv.Record, error) {
	return j.Get(key, store.HeadCursor, buffer)
}

func (j *journalEngine) ScanRecords(visit func(kv.Record)) error {
	return j.Scan(kv.NewPrefixRange(nil), store.ScanOptions{WithValues: true}, func(record kv.Record) bool {
		visit(record)
		return true
	})
}

func (j *journalEngine) Close() error {
	j.stopMaintenance()
	return j.Store.Close()
}

func (j *journalEngine) CopyTo(directory string) (time.Time, error) {
	joiner, err := openJournal(directory)
	if err != nil {
		return time.Time{}, err
	}
	err = j.copyIndex(joiner)
	servingAt := time.Now()
	return servingAt, errors.Join(err, j.copyValues(joiner), joiner.Close())
}

// copyIndex overlaps encoding and decoding, as two nodes do.
func (j *journalEngine) copyIndex(joiner *journalEngine) error {
	export, err := j.ExportSnapshot(false)
	if err != nil {
		return err
	}
	defer export.Close()
	chunks, install := make(chan []byte, 16), joiner.BeginInstall()
	var decoder sync.WaitGroup
	decoder.Go(func() {
		for data := range chunks {
			_ = install.AddChunk(data) // Commit repeats the error.
		}
	})
	data, err := export.ReadChunk()
	for ; err == nil; data, err = export.ReadChunk() {
		chunks <- data
	}
	close(chunks)
	decoder.Wait()
	if !errors.Is(err, io.EOF) {
		return err
	}
	return install.Commit()
}

func (j *journalEngine) copyValues(joiner *journalEngine) error {
	head, missing := joiner.GetHead(), joiner.ListMissingValues()
	chunkLength := int(math.Ceil(copyChunkBytes * float64(head.MissingCount) / float64(head.MissingBytes)))
	var group errgroup.Group
	group.SetLimit(copyWorkerCount)
	for start := 0; start < missing.GetLength(); start += chunkLength {
		group.Go(func() error {
			refs := missing.GetRefs(start, min(start+chunkLength, missing.GetLength()))
			records := make([]kv.Record, len(refs))
			for i, value := range j.ReadValues(refs) {
				records[i] = kv.Record{Key: refs[i].Key, Value: value, Metadata: kv.Metadata{Version: refs[i].Version}}
			}
			return joiner.FillValues(records)
		})
	}
	return group.Wait()
}
