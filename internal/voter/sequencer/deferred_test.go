package sequencer

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// addTransaction runs no scan.
func (w *testWriter) addTransaction(clientName string, transaction *txn.Transaction) (sequence uint64) {
	w.lastSequence++
	request := &peerpb.ForwardRequest{Epoch: 1, Writes: []*peerpb.ForwardedWrite{{Sequence: w.lastSequence, Kind: newTransactionKind(transaction)}}}
	request.SetClients([]identity.Client{{Name: clientName}})
	require.NoError(w.t, w.Add(Request{ForwardRequest: request}, w.emitBatch))
	return w.lastSequence
}

func (w *testWriter) saveKeys(format string, keyCount int) {
	for start := 0; start < keyCount; start += 500 {
		transaction := txn.New()
		for i := start; i < min(start+500, keyCount); i++ {
			transaction.Then = append(transaction.Then, txn.NewPut(fmt.Appendf(nil, format, i), nil))
		}
		w.orderWrite(&peerpb.ForwardedWrite{Kind: newTransactionKind(transaction)})
		w.saveBatches(len(w.unsaved))
	}
}

// Writes, saves and the steps of scans interleave at random. The model replays the journal's order.
func TestDeferredTransactionSeesTheStateAtItsPosition(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		writer, expected, cursor := newTestWriter(t), model{}, batch.Genesis.Cursor
		writer.state.largeDeleteCount, writer.state.witnessLimit = rapid.IntRange(0, 3).Draw(t, "large"), rapid.IntRange(1, 3).Draw(t, "witnesses")
		unordered := map[uint64]*txn.Transaction{}
		var tasks []*ScanTask
		saveBatch := func() {
			sealed := writer.unsaved[0]
			for entry := range sealed.GetEntries() {
				require.Contains(t, unordered, entry.Sequence)
				next, outcome := expected.executeTransaction(unordered[entry.Sequence], cursor+1)
				if !maps.EqualFunc(expected, next, func(a, b kv.Record) bool { return a.Metadata == b.Metadata }) {
					cursor++
				}
				require.Equal(t, batch.RequestResult{Outcome: outcome, Cursor: cursor}, entry.RequestResult)
				expected = next
				delete(unordered, entry.Sequence)
			}
			var digest uint64
			for _, record := range expected {
				digest += kv.HashRecord(record.Key, record.Metadata)
			}
			require.Equal(t, digest, sealed.GetPosition().Digest)
			writer.saveBatches(1)
		}
		steps := []func(){
			func() {
				for _, task := range writer.TakeScanTasks() {
					task.Run()
					tasks = append(tasks, task)
				}
			},
			func() {
				if len(tasks) > 0 {
					tasks[0].Complete()
					writer.OrderDeferred(writer.emitBatch)
					tasks = tasks[1:]
				}
			},
			func() { writer.emitBatch(writer.Seal(nil)) },
			func() {
				for range min(2, len(writer.unsaved)) {
					saveBatch()
				}
			},
		}
		words := rapid.SliceOfN(rapid.ByteRange('a', 'b'), 1, 2)
		for i := range 60 {
			transaction := txn.New(txn.NewPut(words.Draw(t, "key"), words.Draw(t, "value")))
			if i%2 == 1 {
				transaction = drawTransaction(t, 0)
			}
			unordered[writer.addTransaction(fmt.Sprint(i%3), transaction)] = transaction
			for _, step := range rapid.SliceOfN(rapid.IntRange(0, len(steps)-1), 0, 6).Draw(t, "steps") {
				steps[step]()
			}
		}
		for i := 0; i < 10_000 && len(unordered) > 0; i++ {
			steps[i%len(steps)]()
		}
		require.Empty(t, unordered)
		require.Empty(t, writer.scanQueue.clients)
		require.Zero(t, writer.scanQueue.size)
	})
}

var deleteAll = txn.New(txn.NewDelete(kv.NewPrefixRange(nil)))

func TestUnfinishedScansOfOneClientDelayNoOther(t *testing.T) {
	writer := newTestWriter(t)
	for range 1000 {
		writer.addTransaction("heavy", deleteAll)
	}
	require.Len(t, writer.TakeScanTasks(), 1)
	for _, transaction := range []*txn.Transaction{put, deleteAll} {
		entry := writer.orderWrite(&peerpb.ForwardedWrite{Kind: newTransactionKind(transaction)})
		require.True(t, entry.HasMutations())
	}
}

func TestDeleteMayCoverTheStatedSizeOfKeys(t *testing.T) {
	for extraCount, expected := range []batch.Outcome{batch.OutcomeApplied, batch.OutcomeTooLarge} {
		writer := newTestWriter(t)
		writer.saveKeys("%0256d", kv.MaxEffectSize/256+extraCount)
		require.Equal(t, expected, writer.orderWrite(&peerpb.ForwardedWrite{Kind: newTransactionKind(deleteAll)}).Outcome)
	}
}

// The metric is the part of the largest delete that other writes wait for.
func BenchmarkLargestDelete(b *testing.B) {
	var stepDuration time.Duration
	for b.Loop() {
		writer := newTestWriter(b)
		writer.saveKeys("policy/%09d", kv.MaxScannedKeyCount)
		writer.addTransaction("", deleteAll)
		task := writer.TakeScanTasks()[0]
		task.Run()
		task.Complete()
		start := time.Now()
		writer.OrderDeferred(writer.emitBatch)
		stepDuration += time.Since(start)
		require.Len(b, writer.unsaved, 1)
	}
	b.ReportMetric(stepDuration.Seconds()*1000/float64(b.N), "ms/step")
}
