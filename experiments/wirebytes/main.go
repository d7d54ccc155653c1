// Command wirebytes compares compression for each value, for each batch, and both; see journal/wire-bytes.md.
// Each file that it is given is one value. Without any, it uses the benchmark's policies and random values.
package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

// batchLength is the number of writes in a batch at 20,000 writes/s.
const batchLength = 20

func main() {
	var values, randomValues [][]byte
	for _, path := range os.Args[1:] {
		value, err := os.ReadFile(path)
		if err != nil {
			log.Fatal(err)
		}
		values = append(values, value)
	}
	for id := uint32(0); len(os.Args) == 1 && id < 20_000; id++ {
		values = append(values, workload.Dataset{ValueSize: 1 << 10}.GenerateValue(id))
		randomValues = append(randomValues, workload.Dataset{ValueSize: 1 << 10, IsIncompressible: true}.GenerateValue(id))
	}
	rand.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
	for _, authorCount := range []int{1, 6, 40_000} {
		measureBatches(fmt.Sprintf("%5d authors, plain values", authorCount), values, authorCount, func([]byte) []byte { return nil })
		measureBatches(fmt.Sprintf("%5d authors, LZ4 values", authorCount), values, authorCount, compression.CompressValue)
		if randomValues != nil {
			measureBatches(fmt.Sprintf("%5d authors, random values", authorCount), randomValues, authorCount, compression.CompressValue)
		}
	}
}

func buildBatches(values [][]byte, authorCount int, compressValue func([]byte) []byte) (batches []batch.Batch) {
	builder := batch.NewBuilder(batch.ClusterID{1}, batch.Position{Cursor: 3_000_000}, 1)
	for group := range slices.Chunk(values, batchLength) {
		for _, value := range group {
			version := builder.GetCursor() + 1
			entry := batch.Entry{
				Origin:        batch.Origin{Session: 0x9e3779b97f4a7c15 * rand.Uint64N(6), Sequence: version / 6},
				RequestResult: batch.RequestResult{Cursor: version, Fingerprint: rand.Uint32()},
				Author:        fmt.Append(nil, "service-", rand.N(authorCount)),
			}
			for i := range entry.RequestID {
				entry.RequestID[i] = byte(rand.Uint32())
			}
			record := kv.Record{Key: workload.Dataset{}.AppendKey(nil, rand.Uint32N(2_000_000)), Value: value, Metadata: kv.Metadata{}.ApplyPut(version, value)}
			builder.AppendEntry(entry, []batch.Change{{Record: record, CompressedValue: compressValue(value)}})
		}
		batches = append(batches, builder.Seal(nil))
	}
	return batches
}

// measureBatches reports the best of five passes, for each write.
func measureBatches(name string, values [][]byte, authorCount int, compressValue func([]byte) []byte) {
	batches := buildBatches(values, authorCount, compressValue)
	var storedSize, packedSize int
	bestPack, bestUnpack := time.Hour, time.Hour
	for range 5 {
		var packDuration, unpackDuration time.Duration
		storedSize, packedSize = 0, 0
		for _, b := range batches {
			uncached := b.Clone()
			startedAt := time.Now()
			packed := uncached.Pack()
			packedAt := time.Now()
			if _, err := batch.Unpack(packed, nil); err != nil {
				log.Fatal(err)
			}
			packDuration, unpackDuration = packDuration+packedAt.Sub(startedAt), unpackDuration+time.Since(packedAt)
			storedSize, packedSize = storedSize+b.GetSize(), packedSize+len(packed)
		}
		bestPack, bestUnpack = min(bestPack, packDuration), min(bestUnpack, unpackDuration)
	}
	count := len(values)
	fmt.Printf("%-30s  stored %4d B  sent %4d B  pack %5d ns  unpack %4d ns\n", name, storedSize/count, packedSize/count, int(bestPack)/count, int(bestUnpack)/count)
}
