// Command codecs compares encodings of an edited document: as a delta from its base, and by itself.
// journal/deltas.md has the results.
//
//	go run ./experiments/deltas/codecs [BASE VALUE]...
//
// Pairs of files are measured as one more data set.
package main

import (
	"bytes"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"

	"github.com/dosmark/tidemark/internal/model/delta"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

const pairCount, passCount = 400, 15

type pair struct{ base, value []byte }

// codec returns results that are valid until its next call. encode returns nil if it gives up.
type codec struct {
	name   string
	encode func(base, value []byte) []byte
	decode func(base, encoded []byte, size int) []byte
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func listCodecs() []codec {
	buffer, compressor := make([]byte, 2<<20), new(lz4.Compressor)
	encoder := requireValue(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1)))
	decoder := requireValue(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1)))
	decodeS2 := func(_, encoded []byte, _ int) []byte { return requireValue(s2.Decode(buffer, encoded)) }
	return []codec{
		{"block matcher", func(base, value []byte) []byte {
			encoded, _ := delta.AppendEncoded(buffer[:0], base, value, len(value)/8)
			return encoded
		}, func(base, encoded []byte, size int) []byte {
			return requireValue(delta.AppendDecoded(buffer[:0], base, encoded, size))
		}},
		{"LZ4 with the base", func(base, value []byte) []byte {
			return buffer[:requireValue(compressor.CompressBlockWithDict(value, buffer, base))]
		}, func(base, encoded []byte, _ int) []byte {
			return buffer[:requireValue(lz4.UncompressBlockWithDict(encoded, buffer, base))]
		}},
		{"S2 with the base", func(base, value []byte) []byte {
			return s2.MakeDict(base, nil).Encode(buffer, value) //nolint:staticcheck // The comparison includes this deprecated codec.
		}, func(base, encoded []byte, _ int) []byte {
			return requireValue(s2.MakeDict(base, nil).Decode(buffer, encoded))
		}},
		{"LZ4", func(_, value []byte) []byte {
			return buffer[:requireValue(compressor.CompressBlock(value, buffer))]
		}, func(_, encoded []byte, _ int) []byte {
			return buffer[:requireValue(lz4.UncompressBlock(encoded, buffer))]
		}},
		{"S2", func(_, value []byte) []byte { return s2.Encode(buffer, value) }, decodeS2}, //nolint:staticcheck // The comparison includes this deprecated codec.
		{"Zstandard", func(_, value []byte) []byte {
			return encoder.EncodeAll(value, buffer[:0])
		}, func(_, encoded []byte, _ int) []byte { return requireValue(decoder.DecodeAll(encoded, buffer[:0])) }},
	}
}

// generatePairs returns consecutive versions of the Edits workload. With isRewrite, they are of different keys.
func generatePairs(format workload.DocumentFormat, isRewrite bool) (pairs []pair) {
	ledger := workload.NewLedger(workload.Dataset{Seed: 1, KeyCount: 2 * pairCount, ValueSize: 15 << 10, Edits: format}, func(err error) { log.Fatal(err) })
	var version uint64
	writeKey := func(keyIndex uint32) []byte {
		write, record := ledger.Begin(keyIndex, 0, 1)
		version++
		ledger.Complete(write, workload.Saved, version)
		return record.Value
	}
	for keyIndex := range uint32(pairCount) {
		base := writeKey(keyIndex)
		if isRewrite {
			keyIndex += pairCount
		}
		pairs = append(pairs, pair{base, writeKey(keyIndex)})
	}
	return pairs
}

// measureBest returns the microseconds of one call of run in the fastest pass.
func measureBest(count int, run func(index int)) float64 {
	var durations []time.Duration
	for range passCount {
		start := time.Now()
		for index := range count {
			run(index)
		}
		durations = append(durations, time.Since(start))
	}
	return slices.Min(durations).Seconds() * 1e6 / float64(max(count, 1))
}

func printResults(name string, pairs []pair) {
	for _, c := range listCodecs() {
		var accepted []pair
		var encodings [][]byte
		totalSize := 0
		for _, p := range pairs {
			if encoded := bytes.Clone(c.encode(p.base, p.value)); len(encoded) > 0 {
				if !bytes.Equal(c.decode(p.base, encoded, len(p.value)), p.value) {
					log.Fatalf("%s decodes another value", c.name)
				}
				accepted, encodings, totalSize = append(accepted, p), append(encodings, encoded), totalSize+len(encoded)
			}
		}
		fmt.Printf("%-14s %-18s %3d%% encoded, %5d bytes, encode %5.1f µs, decode %4.1f µs\n",
			name, c.name, 100*len(accepted)/len(pairs), totalSize/max(len(accepted), 1),
			measureBest(len(pairs), func(i int) { c.encode(pairs[i].base, pairs[i].value) }),
			measureBest(len(accepted), func(i int) { c.decode(accepted[i].base, encodings[i], len(accepted[i].value)) }))
	}
}

func main() {
	for _, format := range []workload.DocumentFormat{workload.JSONPolicies, workload.YAMLRoutes} {
		printResults(string(format)+" edits", generatePairs(format, false))
		printResults(string(format)+" rewrites", generatePairs(format, true))
	}
	var pairs []pair
	for paths := range slices.Chunk(os.Args[1:], 2) {
		pairs = append(pairs, pair{requireValue(os.ReadFile(paths[0])), requireValue(os.ReadFile(paths[len(paths)-1]))})
	}
	if len(pairs) > 0 {
		printResults("files", pairs)
	}
}
