// Command stored is a prototype of a replica that stores deltas, beside one that expands each on arrival.
// journal/deltas.md has the results.
//
//	go run ./experiments/deltas/stored [-keys N] [-writes N] [-format json|yaml]
//
// Both keep their log in memory, so the times leave out the disk, and the count of value reads stands for it.
// Each edit's base is the key's current version. Compaction, recovery and joins are not modeled.
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"time"

	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/delta"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

// write is a value as it arrives from the parent.
type write struct {
	keyIndex uint32
	data     []byte
	isDelta  bool
	size     int
	hash     uint64
}

// record is a value in the log. A delta refers to the record of its base.
type record struct {
	offset, storedSize, size int
	hash                     uint64
	base                     *record
	chainLength              int
}

type replica struct {
	// maxChainLength is 0 for a replica that stores only whole values.
	maxChainLength int
	log            []byte
	index          []*record
	buffers        [2][]byte
	readCount      int
}

func requireValue(value []byte, err error) []byte {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// decodeRecord returns a value that is valid until the next call.
func (r *replica) decodeRecord(target *record) []byte {
	r.readCount++
	stored, buffer := r.log[target.offset:][:target.storedSize], &r.buffers[target.chainLength%2]
	if target.base == nil {
		*buffer = requireValue(compression.Dictionaries(nil).AppendDecoded((*buffer)[:0], compression.StoredValue{Data: stored, Size: target.size}))
	} else {
		base := r.decodeRecord(target.base)
		*buffer = requireValue(delta.AppendDecoded((*buffer)[:0], base, stored, target.size))
	}
	return *buffer
}

func (r *replica) readRecord(target *record) []byte {
	value := r.decodeRecord(target)
	if kv.HashValue(value) != target.hash {
		log.Fatal("a value does not match its hash")
	}
	return value
}

func (r *replica) applyWrite(w *write) {
	next := &record{offset: len(r.log), storedSize: len(w.data), size: w.size, hash: w.hash}
	r.log = append(r.log, w.data...)
	if w.isDelta {
		next.base = r.index[w.keyIndex]
		next.chainLength = next.base.chainLength + 1
	}
	if next.chainLength > r.maxChainLength {
		whole := compression.CompressValue(r.readRecord(next))
		r.readCount-- // The delta itself has just arrived.
		r.log = append(r.log[:next.offset], whole...)
		next.base, next.chainLength, next.storedSize = nil, 0, len(whole)
	}
	r.index[w.keyIndex] = next
}

// generateWrites returns one write for each key, and then writeCount of the Edits workload.
func generateWrites(format workload.DocumentFormat, keyCount, writeCount int) (writes []write) {
	ledger := workload.NewLedger(workload.Dataset{Seed: 1, KeyCount: keyCount, ValueSize: 15 << 10, Edits: format}, func(err error) { log.Fatal(err) })
	zipf, random, values := workload.NewZipf(keyCount), rand.New(rand.NewPCG(1, 1)), make([][]byte, keyCount)
	for i := range keyCount + writeCount {
		keyIndex := uint32(i)
		if i >= keyCount {
			keyIndex = zipf.DrawKeyIndex(random)
		}
		begun, put := ledger.Begin(keyIndex, 0, 1)
		ledger.Complete(begun, workload.Saved, uint64(i+1))
		w := write{keyIndex: keyIndex, size: len(put.Value), hash: kv.HashValue(put.Value)}
		w.data, w.isDelta = delta.AppendEncoded(nil, values[keyIndex], put.Value, len(put.Value)/8)
		if !w.isDelta {
			w.data = compression.CompressValue(put.Value)
		}
		values[keyIndex], writes = put.Value, append(writes, w)
	}
	return writes
}

func main() {
	keyCount, writeCount := flag.Int("keys", 10_000, "number of keys"), flag.Int("writes", 100_000, "number of measured writes")
	format := flag.String("format", string(workload.JSONPolicies), "json or yaml")
	flag.Parse()
	writes := generateWrites(workload.DocumentFormat(*format), *keyCount, *writeCount)
	buffer := make([]byte, len(writes)*6<<10)
	clear(buffer) // Page faults are not measured.
	for range 3 {
		for _, maxChainLength := range []int{0, 3, 7, 15} {
			r := &replica{maxChainLength: maxChainLength, log: buffer[:0], index: make([]*record, *keyCount)}
			for i := range *keyCount {
				r.applyWrite(&writes[i])
			}
			importedSize, start, count := len(r.log), time.Now(), float64(*writeCount)
			for i := *keyCount; i < len(writes); i++ {
				r.applyWrite(&writes[i])
			}
			fmt.Printf("chains of up to %2d: a write takes %4.1f µs, %4d bytes and %.2f reads;", maxChainLength,
				time.Since(start).Seconds()*1e6/count, (len(r.log)-importedSize) / *writeCount, float64(r.readCount)/count)
			r.readCount, start = 0, time.Now()
			for _, target := range r.index {
				r.readRecord(target)
			}
			fmt.Printf(" a get of a uniform key takes %4.1f µs and %.1f reads\n", time.Since(start).Seconds()*1e6/float64(*keyCount), float64(r.readCount)/float64(*keyCount))
		}
	}
}
