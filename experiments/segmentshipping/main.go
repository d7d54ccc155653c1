// Command segmentshipping compares two ways to fill a joiner; see journal/join-tail.md.
//
// Shipping sends the source's sealed files with a checksum, and opens them as a store. The
// checkpoint among them is the index. Copying by value is what the product does. Both run
// in one process without a network, whose cost is proportional to the bytes that they report.
package main

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/replica/snapshot"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

const (
	batchLength   = 40
	requestLength = 1000
	repeatCount   = 3
)

var (
	keyCount       = flag.Int("keys", 2_000_000, "number of keys")
	overwriteCount = flag.Int("overwrites", 3_000_000, "number of Zipf writes after the import")
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func openStore(directory string) *store.Store {
	opened, err := store.Open(store.Options{FS: vfs.OS{}, Directory: directory, Clock: clock.System{}})
	check(err)
	return opened
}

func runMaintenance(target *store.Store) {
	for hasMore := true; hasMore; {
		var err error
		hasMore, err = target.Maintain()
		check(err)
	}
}

// buildSource returns a closed store in the state of a replica at peak, with its history and its garbage.
func buildSource(directory string) *store.Store {
	source, dataset := openStore(directory), workload.Dataset{ValueSize: 1 << 10}
	builder, metadata := batch.NewBuilder(batchtest.ClusterID, batch.Genesis, 1), make([]kv.Metadata, *keyCount)
	zipf, random := workload.NewZipf(*keyCount), rand.New(rand.NewPCG(1, 1))
	for writeID := range uint32(*keyCount + *overwriteCount) {
		keyIndex := writeID
		if int(writeID) >= *keyCount {
			keyIndex = zipf.DrawKeyIndex(random)
		}
		version, value, previous := builder.GetCursor()+1, dataset.GenerateValue(writeID), metadata[keyIndex]
		metadata[keyIndex] = previous.ApplyPut(version, value)
		record := kv.Record{Key: dataset.AppendKey(nil, keyIndex), Value: value, Metadata: metadata[keyIndex]}
		change := batch.Change{Record: record, CompressedValue: compression.CompressValue(value), Previous: previous}
		builder.AppendEntry(batch.Entry{RequestResult: batch.RequestResult{Cursor: version}}, []batch.Change{change})
		if writeID%batchLength == batchLength-1 {
			check(source.Apply(builder.Seal(nil)))
			runMaintenance(source)
		}
	}
	check(source.Close())
	return source
}

func shipSegments(sourceDirectory, directory string) (joiner *store.Store, byteCount int) {
	entries, err := os.ReadDir(sourceDirectory)
	check(err)
	buffer := make([]byte, 1<<20)
	for _, entry := range entries {
		input, err := os.Open(filepath.Join(sourceDirectory, entry.Name()))
		check(err)
		output, err := os.Create(filepath.Join(directory, entry.Name()))
		check(err)
		sent, received := xxh3.New(), xxh3.New()
		size, err := io.CopyBuffer(io.MultiWriter(output, received), io.TeeReader(input, sent), buffer)
		check(errors.Join(err, output.Sync(), output.Close(), input.Close()))
		if sent.Sum64() != received.Sum64() {
			log.Fatalf("%s has another checksum on the joiner", entry.Name())
		}
		byteCount += int(size)
	}
	return openStore(directory), byteCount
}

func copyByValue(source *store.Store, directory string) (joiner *store.Store, byteCount int) {
	joiner = openStore(directory)
	export, err := source.ExportSnapshot(false)
	check(err)
	defer export.Close()
	install := joiner.BeginInstall()
	for chunk, err := export.ReadChunk(); !errors.Is(err, io.EOF); chunk, err = export.ReadChunk() {
		check(errors.Join(err, install.AddChunk(chunk)))
		byteCount += len(chunk)
	}
	check(install.Commit())
	missing := joiner.ListMissingValues()
	var buffers snapshot.TransferBuffers
	var buffer store.RefBuffer
	for start := 0; start < missing.GetLength(); start += requestLength {
		references := missing.GetRefsInto(&buffer, start, min(start+requestLength, missing.GetLength()))
		request := buffers.BuildRequest(references)
		response, err := buffers.AnswerRequest(source.Reader, request)
		check(err)
		_, err = buffers.StoreValues(joiner, references, response)
		check(err)
		byteCount += request.SizeVT() + response.SizeVT()
	}
	return joiner, byteCount
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func main() {
	flag.Parse()
	root, err := os.MkdirTemp("", "segmentshipping-")
	check(err)
	sourceDirectory, directory := filepath.Join(root, "source"), filepath.Join(root, "joiner")
	source := buildSource(sourceDirectory)
	for _, isShipping := range slices.Repeat([]bool{true, false}, repeatCount) {
		check(errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700)))
		startedAt := getCPUTime()
		var joiner *store.Store
		var byteCount int
		if isShipping {
			joiner, byteCount = shipSegments(sourceDirectory, directory)
		} else {
			joiner, byteCount = copyByValue(source, directory)
		}
		check(joiner.Close())
		if head := joiner.GetHead(); head.Position != source.GetHead().Position || !head.IsComplete() {
			log.Fatalf("the joiner is at %v with %d missing values, and the source at %v", head.Position, head.MissingCount, source.GetHead().Position)
		}
		fmt.Printf("shipping=%v: %d MB, %.1f CPU-s on both ends\n", isShipping, byteCount/1e6, (getCPUTime() - startedAt).Seconds())
	}
	check(os.RemoveAll(root))
}
