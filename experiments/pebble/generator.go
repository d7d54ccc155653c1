package main

import (
	"bytes"
	"fmt"
	"math/rand/v2"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

const (
	// valuePoolBytes is large enough that no block of Pebble holds a value twice,
	// and small enough that checking a read rarely misses the processor's cache.
	valuePoolBytes = 4 << 20
	// drawnKeyCount is the length of the key sequences that are drawn before timing starts.
	drawnKeyCount = 1 << 23
)

// generator builds the journal, and checks reads against it.
type generator struct {
	dataset  workload.Dataset
	builder  *batch.Builder
	metadata []kv.Metadata // by key index
	values   [][]byte
	// zipfKeys and uniformKeys are sequences of key indexes.
	zipfKeys, uniformKeys []uint32
	nextWrite             int
}

func newGenerator(dataset workload.Dataset) *generator {
	g := &generator{dataset: dataset, builder: batch.NewBuilder(batch.ClusterID{1}, batch.Genesis, 1), metadata: make([]kv.Metadata, dataset.KeyCount)}
	clear(g.metadata) // Makes it resident, and so part of the baseline of memory use.
	for i := range max(16, valuePoolBytes/dataset.ValueSize) {
		g.values = append(g.values, dataset.GenerateValue(uint32(i)))
	}
	zipf, random := workload.NewZipf(dataset.KeyCount), rand.New(rand.NewPCG(dataset.Seed, 0))
	g.zipfKeys, g.uniformKeys = make([]uint32, drawnKeyCount), make([]uint32, drawnKeyCount)
	for i := range drawnKeyCount {
		g.zipfKeys[i], g.uniformKeys[i] = zipf.DrawKeyIndex(random), random.Uint32N(uint32(dataset.KeyCount))
	}
	return g
}

func (g *generator) getValue(keyIndex uint32, version uint64) []byte {
	return g.values[(uint64(keyIndex)+version)%uint64(len(g.values))]
}

// appendTransaction adds one transaction that puts count keys from firstKeyIndex on.
func (g *generator) appendTransaction(firstKeyIndex uint32, count int) {
	entry := batch.Entry{RequestResult: batch.RequestResult{Cursor: g.builder.GetCursor() + 1}}
	changes := make([]batch.Change, count)
	for i := range changes {
		keyIndex := firstKeyIndex + uint32(i)
		previous, value := g.metadata[keyIndex], g.getValue(keyIndex, entry.Cursor)
		g.metadata[keyIndex] = previous.ApplyPut(entry.Cursor, value)
		record := kv.Record{Key: g.dataset.AppendKey(make([]byte, 0, 48), keyIndex), Value: value, Metadata: g.metadata[keyIndex]}
		changes[i] = batch.Change{Record: record, Previous: previous}
	}
	g.builder.AppendEntry(entry, changes)
}

// buildOverwrites returns a batch of count single puts to Zipf keys.
func (g *generator) buildOverwrites(count int) batch.Batch {
	for range count {
		g.appendTransaction(g.zipfKeys[g.nextWrite%drawnKeyCount], 1)
		g.nextWrite++
	}
	return g.builder.Seal(nil)
}

// verifyRecord may run concurrently with writes.
func (g *generator) verifyRecord(keyIndex uint32, record kv.Record) error {
	if !bytes.Equal(record.Value, g.getValue(keyIndex, record.Version)) {
		return fmt.Errorf("key %q has a wrong value at version %d", record.Key, record.Version)
	}
	return nil
}

// verifyEngine checks that a sample of keys has the newest version.
func (g *generator) verifyEngine(e engine) error {
	for _, keyIndex := range append(g.zipfKeys[:1000:1000], g.uniformKeys[:1000]...) {
		record, err := e.ReadRecord(g.dataset.AppendKey(nil, keyIndex), nil)
		if err != nil {
			return err
		}
		if record.Metadata != g.metadata[keyIndex] {
			return fmt.Errorf("key %q has metadata %+v, expected %+v", record.Key, record.Metadata, g.metadata[keyIndex])
		}
		if err := g.verifyRecord(keyIndex, record); err != nil {
			return err
		}
	}
	return nil
}
