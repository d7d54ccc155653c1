package sequencer

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/schema"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// newSchemaWrite sets the schema of prefix, or deletes it if document is empty.
func newSchemaWrite(t require.TestingT, prefix, document string) *peerpb.ForwardedWrite {
	row := clusterstate.Change{Table: clusterstate.Schemas, Key: prefix}
	if document != "" {
		compiled, err := schema.New(prefix, []byte(document))
		require.NoError(t, err)
		row = compiled.EncodeRow()
	}
	return &peerpb.ForwardedWrite{Kind: &peerpb.ForwardedWrite_StateUpdate{StateUpdate: peerpb.NewStateUpdate(row)}}
}

// nodeState is what a node has after some part of the journal.
type nodeState struct {
	records model
	state   *clusterstate.State
}

func (n nodeState) GetRecord(key []byte) (kv.Record, error) { return n.records[string(key)], nil }
func (nodeState) AddCost(int)                               {}
func (nodeState) ReserveMemory(int) error                   { return nil }
func (nodeState) ReleaseMemory()                            {}

func (n nodeState) newValidatedWrite(t require.TestingT, transaction *txn.Transaction) *peerpb.ForwardedWrite {
	check, err := new(schema.Cache).GetSet(n.state).CheckTransaction(transaction, n)
	require.NoError(t, err)
	write := newTransactionWrite(transaction)
	write.SchemaVersion = check.Version
	for _, rejection := range check.Rejections {
		write.RejectedPuts = append(write.RejectedPuts, &peerpb.RejectedPut{OperationIndex: uint32(rejection.OperationIndex), KeptVersion: rejection.KeptVersion})
	}
	return write
}

// executeUnderMaximums is the naive twin of a node and the writer together. Each schema is a maximum.
func (m model) executeUnderMaximums(transaction *txn.Transaction, maximums map[string]int, version uint64) (model, batch.Outcome) {
	operations, holds, _ := txn.AppendSelectedOperations(nil, transaction, func(condition *txn.Condition) (bool, error) {
		return txn.EvaluateConditions(m, []*txn.Condition{condition})
	})
	next, isViolation := maps.Clone(m), false
	for _, operation := range operations {
		current := m[string(operation.Key)]
		number, _ := strconv.Atoi(string(current.Value))
		switch {
		case operation.KeepValue && !current.Exists():
			return m, batch.OutcomeKeyNotFound
		case !operation.KeepValue && operation.Kind == txn.Kind_KIND_PUT:
			number, _ = strconv.Atoi(string(operation.Value))
		}
		number += int(operation.Delta)
		for prefix, maximum := range maximums {
			isViolation = isViolation || strings.HasPrefix(string(operation.Key), prefix) && number > maximum
		}
		value := []byte(strconv.Itoa(number))
		next[string(operation.Key)] = kv.Record{Key: operation.Key, Value: value, Metadata: current.ApplyPut(version, value)}
	}
	if isViolation {
		return m, batch.OutcomeSchemaViolated
	}
	return next, map[bool]batch.Outcome{true: batch.OutcomeApplied, false: batch.OutcomeConditionFailed}[holds]
}

// drawNumberTransaction writes each of keys at most once in each path, as the etcd API requires.
func drawNumberTransaction(t *rapid.T, keys []string) *txn.Transaction {
	transaction := &txn.Transaction{}
	if rapid.Bool().Draw(t, "hasCondition") {
		transaction.Conditions = []*txn.Condition{txn.NewVersionCondition([]byte(keys[0]), 0)}
	}
	for _, branch := range []*[]*txn.Operation{&transaction.Then, &transaction.Else} {
		key, number := []byte(keys[0]), rapid.IntRange(-2, 5).Draw(t, "number")
		*branch = append(*branch, rapid.SampledFrom([]*txn.Operation{
			txn.NewPut(key, []byte(strconv.Itoa(number))), {Key: key, KeepValue: true}, txn.NewIncrement(key, int64(number)),
		}).Draw(t, "operation"))
		if len(keys) > 1 && rapid.Bool().Draw(t, "isNested") {
			*branch = append(*branch, &txn.Operation{Kind: txn.Kind_KIND_NESTED, Nested: drawNumberTransaction(t, keys[1:])})
		}
	}
	return transaction
}

// Each write is validated on a node that lags by any number of batches, and ordered by a writer that may be new, or whose store lags.
// Its final outcome must be that of the schemas which precede it in the order.
func TestOutcomeFollowsFromTheSchemasBeforeTheWrite(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		writer := newTestWriter(t)
		writer.orderWrite(&peerpb.ForwardedWrite{Kind: &peerpb.ForwardedWrite_UpgradeVersion{UpgradeVersion: batch.LatestFormatVersion}})
		records, maximums, history := model{}, map[string]int{}, []nodeState{{}}
		for step := range 60 {
			switch prefix := rapid.SampledFrom([]string{"a", "ab", "b"}).Draw(t, "prefix"); rapid.IntRange(0, 9).Draw(t, "action") {
			case 9:
				writer.saveBatches(len(writer.unsaved))
				writer.replaceSequencer()
			case 8:
				delete(maximums, prefix)
				writer.orderWrite(newSchemaWrite(t, prefix, ""))
			case 7:
				maximums[prefix] = rapid.IntRange(0, 4).Draw(t, "maximum")
				writer.orderWrite(newSchemaWrite(t, prefix, `{"maximum": `+strconv.Itoa(maximums[prefix])+`}`))
			default:
				transaction := drawNumberTransaction(t, rapid.Permutation([]string{"a", "ab", "b"}).Draw(t, "keys"))
				var expected batch.Outcome
				records, expected = records.executeUnderMaximums(transaction, maximums, writer.builder.GetCursor()+1)
				sendAttempt := func(lag int) batch.Outcome {
					write := history[len(history)-1-lag].newValidatedWrite(t, transaction)
					write.RequestId = slices.Repeat([]byte{byte(step + 1)}, len(batch.RequestID{}))
					write.RetryAfterCursor = writer.builder.GetCursor()
					return writer.orderWrite(write).Outcome
				}
				outcome := sendAttempt(rapid.IntRange(0, len(history)-1).Draw(t, "lag"))
				if outcome == batch.OutcomeSchemaChanged {
					outcome = sendAttempt(0)
				}
				if outcome != batch.OutcomeExpired || expected != batch.OutcomeSchemaViolated { // Refusals have saturated the small request table.
					require.Equal(t, expected, outcome)
				}
			}
			history = append(history, nodeState{records, writer.builder.GetCluster().State})
			writer.saveBatches(rapid.IntRange(0, len(writer.unsaved)).Draw(t, "savedCount"))
		}
	})
}

func TestChangeOfAnotherPrefixNeedsNoSecondValidation(t *testing.T) {
	writer := newUpgradedWriter(t)
	writer.orderWrite(newSchemaWrite(t, "a", "{}"))
	write := nodeState{state: writer.builder.GetCluster().State}.newValidatedWrite(t, txn.New(txn.NewPut([]byte("a"), []byte("1"))))
	writer.orderWrite(newSchemaWrite(t, "b", "false"))
	require.Equal(t, batch.OutcomeApplied, writer.orderWrite(write).Outcome)
}

func TestSchemaRefusalLeavesNoKeyOrValueInTheJournal(t *testing.T) {
	writer := newUpgradedWriter(t)
	writer.orderWrite(newSchemaWrite(t, "", "false"))
	write := nodeState{state: writer.builder.GetCluster().State}.newValidatedWrite(t, txn.New(txn.NewPut([]byte("alice"), []byte(`"secret"`))))
	entry := writer.orderWrite(write)
	require.Equal(t, batch.OutcomeSchemaViolated, entry.Outcome)
	require.Empty(t, entry.Reason)
	require.False(t, entry.HasMutations())
}

func TestWriterRefusesASchemaBeforeTheUpgradeAndPastTheLimits(t *testing.T) {
	require.Contains(t, string(newTestWriter(t).orderWrite(newSchemaWrite(t, "a", "{}")).Reason), "admin upgrade")

	writer := newUpgradedWriter(t)
	for size := range schema.MaxNestedCount {
		require.Equal(t, batch.OutcomeApplied, writer.orderWrite(newSchemaWrite(t, strings.Repeat("a", size), "{}")).Outcome)
	}
	require.Contains(t, string(writer.orderWrite(newSchemaWrite(t, "aaaaa", "{}")).Reason), "the limit is")
	require.Equal(t, schema.MaxNestedCount, writer.builder.GetCluster().State.GetRows(clusterstate.Schemas).GetCount())
}
