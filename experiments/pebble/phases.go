package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"runtime/pprof"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/store"
)

const (
	importBatchBytes = 1 << 20
	readPhaseLength  = 3 * time.Second
	// timedReadInterval keeps the cost of reading the clock out of the read rate.
	timedReadInterval = 16
)

type benchmark struct {
	settings
	openEngine func(directory string) (engine, error)
	generator  *generator
	engine     engine
	baseline   usage // before the engine is opened
}

func (b *benchmark) runPhases() (err error) {
	debug.FreeOSMemory()
	b.baseline = sampleUsage()
	if b.engine, err = b.openEngine(b.directory); err != nil {
		return err
	}
	for _, phase := range []struct {
		name string
		run  func() error
	}{
		{"import", b.importKeys},
		{"overwrite", b.overwriteUnpaced},
		{"steady", b.overwritePaced},
		{"join", b.joinReplica},
		{"read-first", func() error { return b.readKeys(b.generator.uniformKeys, 1, readPhaseLength) }},
		{"mixed", b.readDuringWrites},
		{"read-zipf", func() error { return b.readKeys(b.generator.zipfKeys, 1, readPhaseLength) }},
		{"read-uniform", func() error { return b.readKeys(b.generator.uniformKeys, 1, readPhaseLength) }},
		{"read-groups", b.readGroups},
		{"scan", b.scanKeys},
		{"restart", b.restartEngine},
	} {
		fmt.Printf("%-13s", phase.name)
		pprof.Do(context.Background(), pprof.Labels("phase", phase.name), func(context.Context) { err = phase.run() })
		if fmt.Println(); err != nil {
			return fmt.Errorf("%s: %w", phase.name, err)
		}
	}
	return b.engine.Close()
}

func (b *benchmark) importKeys() error {
	length := min(kv.MaxOperationCount, max(1, importBatchBytes/b.dataset.ValueSize))
	next := 0
	return b.applyBatches((b.dataset.KeyCount+length-1)/length, 0, func() (batch.Batch, int) {
		count := min(length, b.dataset.KeyCount-next)
		b.generator.appendTransaction(uint32(next), count)
		next += count
		return b.generator.builder.Seal(nil), count
	})
}

// overwriteUnpaced writes enough to fill the history, so that later phases trim and compact.
func (b *benchmark) overwriteUnpaced() error {
	length := min(100, max(1, importBatchBytes/b.dataset.ValueSize))
	writeCount := min(1<<20, 2<<30/b.dataset.ValueSize)
	return b.applyBatches(writeCount/length, 0, func() (batch.Batch, int) { return b.generator.buildOverwrites(length), length })
}

// overwritePaced applies a batch every 2 ms, or one for each write at lower rates.
func (b *benchmark) overwritePaced() error {
	length := max(1, b.writeRate/500)
	interval := time.Second * time.Duration(length) / time.Duration(b.writeRate)
	return b.applyBatches(int(b.duration/interval), interval, func() (batch.Batch, int) { return b.generator.buildOverwrites(length), length })
}

// applyBatches reports the cost of applying batchCount batches, without that of building them.
func (b *benchmark) applyBatches(batchCount int, interval time.Duration, buildBatch func() (batch.Batch, int)) error {
	latencies, before := newHistogram(), sampleUsage()
	var buildTime, applyTime time.Duration
	var writeCount, batchBytes int
	for i := range batchCount {
		time.Sleep(time.Until(before.sampledAt.Add(time.Duration(i) * interval)))
		startedAt := time.Now()
		next, count := buildBatch()
		builtAt := time.Now()
		if err := b.engine.Apply(next); err != nil {
			return err
		}
		latency := time.Since(builtAt)
		_ = latencies.RecordValue(int64(latency)) // The histogram covers an hour.
		buildTime, applyTime = buildTime+builtAt.Sub(startedAt), applyTime+latency
		writeCount, batchBytes = writeCount+count, batchBytes+next.GetSize()
	}
	after := sampleUsage()
	diskMB, err := measureDirectoryMB(b.directory)
	fmt.Printf(" apply_us/write=%.2f process_cpu_us/write=%.1f apply_us=%s write_amplification=%.2f disk_mb=%.0f anonymous_mb=%.0f",
		applyTime.Seconds()*1e6/float64(writeCount), (after.cpuSeconds-before.cpuSeconds-buildTime.Seconds())*1e6/float64(writeCount),
		formatLatencies(latencies), float64(after.writtenBytes-before.writtenBytes)/float64(batchBytes), diskMB, after.anonymousMB-b.baseline.anonymousMB)
	return err
}

func (b *benchmark) readDuringWrites() error {
	var group errgroup.Group
	group.Go(b.overwritePaced)
	group.Go(func() error { return b.readKeys(b.generator.zipfKeys, b.readerCount, b.duration) })
	return group.Wait()
}

// readKeys reports a rate that includes formatting each key and checking each value.
func (b *benchmark) readKeys(keyIndexes []uint32, readerCount int, duration time.Duration) error {
	var group errgroup.Group
	histograms, deadline := make([]*hdrhistogram.Histogram, readerCount), time.Now().Add(duration)
	for i := range histograms {
		histograms[i] = newHistogram()
		group.Go(func() error { return b.readUntil(keyIndexes, deadline, histograms[i]) })
	}
	err, total := group.Wait(), newHistogram()
	for _, histogram := range histograms {
		total.Merge(histogram)
	}
	rate := float64(total.TotalCount()*timedReadInterval) / duration.Seconds() / float64(readerCount)
	fmt.Printf(" gets/s/reader=%.0f get_us=%s", rate, formatLatencies(total))
	return err
}

func (b *benchmark) readUntil(keyIndexes []uint32, deadline time.Time, latencies *hdrhistogram.Histogram) (err error) {
	var record kv.Record
	var startedAt time.Time
	for i := rand.IntN(len(keyIndexes)); startedAt.Before(deadline); i++ {
		keyIndex, isTimed := keyIndexes[i%len(keyIndexes)], i%timedReadInterval == 0
		key := b.dataset.AppendKey(record.Key[:0], keyIndex)
		if isTimed {
			startedAt = time.Now()
		}
		record, err = b.engine.ReadRecord(key, record.Value)
		if isTimed {
			_ = latencies.RecordValue(int64(time.Since(startedAt)))
		}
		if err = errors.Join(err, b.generator.verifyRecord(keyIndex, record)); err != nil {
			return err
		}
	}
	return nil
}

// readGroups reads uniform keys in groups, as a node does for a stream of gets.
func (b *benchmark) readGroups() error {
	var record kv.Record
	keys, count, startedAt := make([][]byte, store.PrefetchLength), 0, time.Now()
	for ; time.Since(startedAt) < readPhaseLength; count += len(keys) {
		keyIndexes := b.generator.uniformKeys[count%drawnKeyCount:][:len(keys)]
		for i, keyIndex := range keyIndexes {
			keys[i] = b.dataset.AppendKey(keys[i][:0], keyIndex)
		}
		b.engine.Prefetch(keys)
		for i, keyIndex := range keyIndexes {
			var err error
			record, err = b.engine.ReadRecord(keys[i], record.Value)
			if err = errors.Join(err, b.generator.verifyRecord(keyIndex, record)); err != nil {
				return err
			}
		}
	}
	fmt.Printf(" gets/s/reader=%.0f", float64(count)/time.Since(startedAt).Seconds())
	return nil
}

func (b *benchmark) scanKeys() error {
	count, size, startedAt := 0, 0, time.Now()
	err := b.engine.ScanRecords(func(record kv.Record) { count, size = count+1, size+len(record.Value) })
	if count != b.dataset.KeyCount || size != count*b.dataset.ValueSize {
		return errors.Join(err, fmt.Errorf("found %d records with %d bytes, expected %d records", count, size, b.dataset.KeyCount))
	}
	fmt.Printf(" records/s=%.0f", float64(count)/time.Since(startedAt).Seconds())
	return err
}

func (b *benchmark) joinReplica() error {
	directory, before := b.directory+"-joiner", sampleUsage()
	defer os.RemoveAll(directory)
	servingAt, err := b.engine.CopyTo(directory)
	if err != nil {
		return err
	}
	after := sampleUsage()
	fmt.Printf(" serving_s=%.2f complete_s=%.2f process_cpu_s=%.1f",
		servingAt.Sub(before.sampledAt).Seconds(), after.sampledAt.Sub(before.sampledAt).Seconds(), after.cpuSeconds-before.cpuSeconds)
	joiner, err := b.openEngine(directory)
	if err != nil {
		return err
	}
	defer debug.FreeOSMemory()
	return errors.Join(b.generator.verifyEngine(joiner), joiner.Close())
}

func (b *benchmark) restartEngine() (err error) {
	if err := b.engine.Close(); err != nil {
		return err
	}
	startedAt := time.Now()
	if b.engine, err = b.openEngine(b.directory); err != nil {
		return err
	}
	fmt.Printf(" open_s=%.2f", time.Since(startedAt).Seconds())
	return b.generator.verifyEngine(b.engine)
}
