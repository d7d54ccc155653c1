// Command splice compares three ways to store an edited value: compressing it, splicing the LZ4 block of its base,
// and patching, as the product does. journal/patched-values.md has the results.
//
//	go run ./experiments/deltas/splice [VERSION]...
//
// The files are measured as one more series of versions.
package main

import (
	"bytes"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/delta"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

const versionCount, passCount = 2000, 15

type edit struct {
	base, result compression.StoredValue
	delta        []byte
	hash         uint64
}

// A method returns the stored form of an edit's value, which it verifies. The result is valid until its next call.
type method struct {
	name       string
	storeValue func(*edit) []byte
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func decodeValue(buffer []byte, stored compression.StoredValue) []byte {
	return requireValue(compression.Dictionaries(nil).AppendDecoded(buffer[:0], stored))
}

func listMethods() []method {
	var base, value, output [2 * compression.MaxValueSize]byte
	applyDelta := func(e *edit) []byte {
		result := requireValue(delta.AppendDecoded(value[:0], decodeValue(base[:], e.base), e.delta, e.result.Size))
		if kv.HashValue(result) != e.hash {
			log.Fatal("a delta decodes to another value")
		}
		return result
	}
	s, decoded := new(splicer), new(batch.DecodedDelta)
	return []method{
		{"compress", func(e *edit) []byte { return compression.CompressValue(applyDelta(e)) }},
		{"splice", func(e *edit) []byte {
			expected := applyDelta(e)
			data := s.appendBlock(output[:1], e.base.Data[1:], expected, listCopies(e.delta))
			if !bytes.Equal(decodeValue(base[:], compression.StoredValue{Data: data, Size: len(expected)}), expected) {
				log.Fatal("a spliced block decodes to another value")
			}
			return data
		}},
		{"patch", func(e *edit) []byte {
			readBase := func(base *compression.Base, _ []byte, _ uint64) error {
				base.Data, base.Size = append(base.Data[:0], e.base.Data...), e.base.Size
				return nil
			}
			err := batch.Delta{Data: e.delta}.Decode(decoded, readBase, nil, e.result.Size, e.hash)
			return requireValue(decoded.Stored, err)
		}},
	}
}

func generateVersions(format workload.DocumentFormat) (versions [][]byte) {
	ledger := workload.NewLedger(workload.Dataset{Seed: 1, KeyCount: 1, ValueSize: 15 << 10, Edits: format}, func(err error) { log.Fatal(err) })
	for version := range uint64(versionCount) {
		write, record := ledger.Begin(0, 0, 1)
		ledger.Complete(write, workload.Saved, version+1)
		versions = append(versions, record.Value)
	}
	return versions
}

// listEdits returns the versions that travel as deltas. Each base is what m has made of the version before.
func (m method) listEdits(versions [][]byte) (edits []edit) {
	var previous []byte
	var stored compression.StoredValue
	for _, value := range versions {
		encoded, isEncoded := delta.AppendEncoded(nil, previous, value, len(value)/8)
		e := edit{base: stored, delta: encoded, hash: kv.HashValue(value), result: compression.StoredValue{Data: compression.CompressValue(value), Size: len(value)}}
		if isEncoded && e.base.Data != nil && e.result.Data != nil {
			e.result.Data = bytes.Clone(m.storeValue(&e))
			edits = append(edits, e)
		}
		previous, stored = value, e.result
	}
	return edits
}

// measureBest returns the mean over edits of the microseconds of the fastest call of run.
func measureBest(edits []edit, run func(*edit)) (mean float64) {
	best := slices.Repeat([]time.Duration{time.Hour}, len(edits))
	for range passCount {
		for i := range edits {
			start := time.Now()
			run(&edits[i])
			best[i] = min(best[i], time.Since(start))
		}
	}
	for _, duration := range best {
		mean += duration.Seconds() * 1e6 / float64(len(edits))
	}
	return mean
}

func printResults(name string, versions [][]byte) {
	buffer := make([]byte, compression.MaxValueSize)
	for _, m := range listMethods() {
		edits := m.listEdits(versions)
		var totalSize, patchedCount int
		for _, e := range edits {
			totalSize += len(e.result.Data)
			if e.result.IsPatched() {
				patchedCount++
			}
		}
		fmt.Printf("%-5s %-8s %4d edits, %2d%% patched, %5d bytes, an edit %4.1f µs, a read %3.1f µs\n",
			name, m.name, len(edits), 100*patchedCount/len(edits), totalSize/len(edits),
			measureBest(edits, func(e *edit) { m.storeValue(e) }), measureBest(edits, func(e *edit) { kv.HashValue(decodeValue(buffer, e.result)) }))
	}
}

func main() {
	for _, format := range []workload.DocumentFormat{workload.JSONPolicies, workload.YAMLRoutes} {
		printResults(string(format), generateVersions(format))
	}
	var versions [][]byte
	for _, path := range os.Args[1:] {
		versions = append(versions, requireValue(os.ReadFile(path)))
	}
	if len(versions) > 0 {
		printResults("files", versions)
	}
}
