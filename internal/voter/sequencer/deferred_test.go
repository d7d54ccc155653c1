package sequencer

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/forward"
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
		writer.builder.Upgrade(batch.FormatVersion3)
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
			writer.saveBatches(1)
			digest := writer.store.GetHead().State.GetDigest()
			for _, record := range expected {
				digest += kv.HashRecord(record.Key, record.Metadata)
			}
			require.Equal(t, digest, sealed.GetPosition().Digest)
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
			if i%6 == 2 {
				unchanged := txn.NewUnchangedCondition(kv.NewPrefixRange(nil), cursor+rapid.Uint64Range(0, 8).Draw(t, "slack"), rapid.Uint64Range(0, 6).Draw(t, "count"))
				transaction.Conditions = append(transaction.Conditions, unchanged)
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
		require.Empty(t, writer.scanQueue.clientSizes)
		require.Zero(t, writer.scanQueue.size)
	})
}

var deleteAll = txn.New(txn.NewDelete(kv.NewPrefixRange(nil)))

// takeLongTasks finishes every task below the last level, and returns the others unstarted.
func (w *testWriter) takeLongTasks() (long []*ScanTask) {
	for tasks := w.TakeScanTasks(); len(tasks) > 0; tasks = w.TakeScanTasks() {
		for _, task := range tasks {
			if task.level == copyLevel-1 {
				long = append(long, task)
				continue
			}
			task.Run()
			task.Complete()
			w.OrderDeferred(w.emitBatch)
		}
	}
	return long
}

// startLongScans queues writeCount deletes of the last level, each of a client of its own, and returns their first tasks.
func (w *testWriter) startLongScans(writeCount int) []*ScanTask {
	w.saveKeys("long/%05d", 3*maxTaskKeyCount)
	for i := range writeCount {
		w.addTransaction(fmt.Sprint("heavy", i), txn.New(txn.NewDelete(kv.NewPrefixRange([]byte("long/")))))
	}
	return w.takeLongTasks()
}

func TestUnfinishedLongScansDelayNoShorterOne(t *testing.T) {
	for _, keyCount := range []int{1, 1000} {
		writer := newTestWriter(t)
		writer.saveKeys("short/%05d", keyCount)
		require.Len(t, writer.startLongScans(32), 2)
		for _, transaction := range []*txn.Transaction{put, txn.New(txn.NewDelete(kv.NewPrefixRange([]byte("short/"))))} {
			entry := writer.orderWrite(&peerpb.ForwardedWrite{Kind: newTransactionKind(transaction)})
			require.True(t, entry.HasMutations())
		}
	}
}

func TestLargeDeleteWaitsUntilThePreviousOneIsApplied(t *testing.T) {
	writer := newTestWriter(t)
	deletePrefix := func(prefix string) {
		writer.addTransaction(prefix, txn.New(txn.NewDelete(kv.NewPrefixRange([]byte(prefix)))))
		writer.RunScansNow(writer.emitBatch)
	}
	writer.saveKeys("first/%05d", maxPendingDeleteKeyCount)
	writer.saveKeys("large/%05d", maxTaskKeyCount+1)
	writer.saveKeys("small/%05d", maxTaskKeyCount)
	startCursor := writer.builder.GetCursor()
	deletePrefix("first/")
	deletePrefix("large/")
	require.Equal(t, startCursor+1, writer.builder.GetCursor())
	deletePrefix("small/")
	require.Equal(t, startCursor+2, writer.builder.GetCursor())

	writer.emitBatch(writer.Seal(nil))
	writer.saveBatches(len(writer.unsaved))
	writer.RunScansNow(writer.emitBatch)
	require.Equal(t, startCursor+3, writer.builder.GetCursor())
}

func TestAbandonedWritesAreNotScanned(t *testing.T) {
	for name, abandonWrites := range map[string]func(*testWriter){
		"reported": func(w *testWriter) {
			w.lastSequence++
			write := &peerpb.ForwardedWrite{Sequence: w.lastSequence, Kind: newTransactionKind(put)}
			request := &peerpb.ForwardRequest{Epoch: 1, LowestPendingSequence: w.lastSequence, Writes: []*peerpb.ForwardedWrite{write}}
			require.NoError(t, w.Add(Request{ForwardRequest: request}, w.emitBatch))
		},
		"timed out": func(w *testWriter) { w.AdvanceTime(forward.ResultTimeout+time.Millisecond, time.Time{}) },
	} {
		writer := newTestWriter(t)
		tasks := writer.startLongScans(8)
		abandonWrites(writer)
		for _, task := range tasks {
			task.Run()
			task.Complete()
			writer.OrderDeferred(writer.emitBatch)
		}
		require.Empty(t, writer.TakeScanTasks(), name)
		require.Zero(t, writer.scanQueue.queues[copyLevel-1].GetLength(), name)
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
		task := writer.takeLongTasks()[0]
		task.Run()
		task.Complete()
		start := time.Now()
		writer.OrderDeferred(writer.emitBatch)
		stepDuration += time.Since(start)
		require.Len(b, writer.unsaved, 1)
	}
	b.ReportMetric(stepDuration.Seconds()*1000/float64(b.N), "ms/step")
}

func TestDeferredWriteOfAVoterThatLosesItsSlotDecidesNoRequestID(t *testing.T) {
	for slotName, expectedCount := range map[string]int{member.Name: 1, "replacement": 0} {
		writer := newSecuredWriter(t)
		transaction := txn.New(txn.NewDelete(kv.NewPrefixRange([]byte("a"))))
		write := addRequestID(&peerpb.ForwardedWrite{Kind: newTransactionKind(transaction)})
		require.Empty(t, writer.forwardWrites(member, administrator, write), "the write must wait for its scan")
		writer.Seal(&batch.Membership{Voters: []batch.Voter{{Name: slotName}}})
		writer.RunScansNow(writer.emitBatch)
		require.Len(t, slices.Collect(writer.Seal(nil).GetEntries()), expectedCount, slotName)
	}
}
