package main

import (
	"bufio"
	"cmp"
	"maps"
	"math/rand/v2"
	"os"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/delta"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

// generateBatches writes an import of keyCount keys in random order, and then editCount writes of the Edits workload.
func generateBatches(path string) {
	file := requireValue(os.Create(path))
	output := bufio.NewWriter(file)
	ledger := workload.NewLedger(workload.Dataset{Seed: 1, KeyCount: keyCount, ValueSize: 15 << 10, Edits: workload.JSONPolicies}, requireSuccess)
	journal, saved, unsaved := batchtest.NewJournal(), map[uint32]*kv.Record{}, map[uint32]*kv.Record{}
	zipf, random := workload.NewZipf(keyCount), rand.New(rand.NewPCG(1, 1))
	importOrder := random.Perm(keyCount)
	var writes []*workload.Write
	for number := range keyCount + editCount {
		keyIndex := zipf.DrawKeyIndex(random)
		if number < keyCount {
			keyIndex = uint32(importOrder[number])
		}
		write, generated := ledger.Begin(keyIndex, 0, 0)
		previous, version := cmp.Or(unsaved[keyIndex], saved[keyIndex], new(kv.Record)), journal.GetCursor()+1
		base := cmp.Or(saved[keyIndex], previous)
		change := batch.Change{Previous: previous.Metadata, CompressedValue: compression.CompressValue(generated.Value)}
		change.Record = kv.Record{Key: generated.Key, Value: generated.Value, Metadata: previous.ApplyPut(version, generated.Value)}
		data, isEncoded := delta.AppendEncoded(nil, base.Value, generated.Value, len(generated.Value)/8)
		if isEncoded {
			change.Delta = batch.Delta{BaseVersion: base.Version, Data: data}
		}
		journal.AppendEntry(batch.Entry{RequestResult: batch.RequestResult{Cursor: version}}, []batch.Change{change})
		unsaved[keyIndex], writes = &change.Record, append(writes, write)
		if len(writes) == batchLength {
			journal.AdvanceTime(sizeDivisor*batchLength*time.Second/20_000, time.Time{})
			requireValue(output.Write(journal.Seal(nil).Pack()))
			for i, write := range writes {
				ledger.Complete(write, workload.Saved, version-batchLength+1+uint64(i))
			}
			maps.Copy(saved, unsaved)
			clear(unsaved)
			writes = nil
		}
	}
	requireSuccess(output.Flush())
	requireSuccess(file.Close())
}
