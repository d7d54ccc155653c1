package sequencer

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func newUpgradedWriter(t *testing.T) *testWriter {
	writer := newTestWriter(t)
	writer.orderWrite(&peerpb.ForwardedWrite{Kind: &peerpb.ForwardedWrite_UpgradeVersion{UpgradeVersion: batch.LatestFormatVersion}})
	return writer
}

func newStateWrite(expected, value string) *peerpb.ForwardedWrite {
	update := peerpb.NewStateUpdate(clusterstate.Change{Table: clusterstate.Settings, Key: "k", Value: value})
	update.Expected = peerpb.EncodeStateRows(clusterstate.Change{Table: clusterstate.Settings, Key: "k", Value: expected})
	return &peerpb.ForwardedWrite{Kind: &peerpb.ForwardedWrite_StateUpdate{StateUpdate: update}}
}

func TestStateUpdateSeesUnsavedOnesAndKeepsTheCursor(t *testing.T) {
	writer := newUpgradedWriter(t)
	require.Equal(t, batch.OutcomeApplied, writer.orderWrite(newStateWrite("", "1")).Outcome)
	require.Equal(t, batch.OutcomeConditionFailed, writer.orderWrite(newStateWrite("", "2")).Outcome)
	require.Equal(t, batch.OutcomeApplied, writer.orderWrite(newStateWrite("1", "3")).Outcome)
	writer.saveBatches(len(writer.unsaved))
	head := writer.store.GetHead()
	require.Equal(t, "3", head.State.GetRows(clusterstate.Settings).GetValue("k"))
	require.Equal(t, batch.Genesis.Cursor, head.Cursor)
}

func TestWriterLimitsTheRowsOfAgents(t *testing.T) {
	newAgentWrite := func(size int) *peerpb.ForwardedWrite {
		row := clusterstate.Change{Table: clusterstate.Agents, Key: peerpb.FormatAgentKey("client a", "opa", 1), Value: strings.Repeat("x", size)}
		return &peerpb.ForwardedWrite{Kind: &peerpb.ForwardedWrite_StateUpdate{StateUpdate: peerpb.NewStateUpdate(row)}}
	}
	writer := newUpgradedWriter(t)
	require.Equal(t, batch.OutcomeForbidden, writer.orderWrite(newAgentWrite(64<<10)).Outcome)
	require.Equal(t, batch.OutcomeApplied, writer.orderWrite(newAgentWrite(100)).Outcome)
}

func TestWriterRefusesTheRegistrationOfAnEarlierRelease(t *testing.T) {
	writer := newUpgradedWriter(t)
	for maxFormatVersion, expected := range map[uint32]batch.Outcome{0: batch.OutcomeForbidden, batch.LatestFormatVersion: batch.OutcomeApplied} {
		row := clusterstate.Change{Table: clusterstate.Roster, Key: "a", Value: (&peerpb.RosterEntry{MemberId: 1, MaxFormatVersion: maxFormatVersion}).Encode()}
		require.Equal(t, expected, writer.orderWrite(&peerpb.ForwardedWrite{Kind: &peerpb.ForwardedWrite_StateUpdate{StateUpdate: peerpb.NewStateUpdate(row)}}).Outcome)
	}
}

func TestWriteWithoutAKindIsRefused(t *testing.T) {
	entry := newUpgradedWriter(t).orderWrite(new(peerpb.ForwardedWrite))
	require.Equal(t, batch.OutcomeInvalid, entry.Outcome)
	require.Equal(t, "the write has no kind", string(entry.Reason))
}

func TestRequestOfALaterReleaseIsRefusedByName(t *testing.T) {
	unknownField := protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1)
	unknownKind, operation := new(peerpb.ForwardedWrite), txn.NewPut([]byte("k"), nil)
	require.NoError(t, unknownKind.UnmarshalVT(unknownField))
	require.NoError(t, operation.UnmarshalVT(unknownField))
	for expected, write := range map[string]*peerpb.ForwardedWrite{
		"field 99 of a forwarded write":         unknownKind,
		"field 99 of a transaction's operation": {Kind: newTransactionKind(txn.New(operation))},
		"format version 99":                     {Kind: &peerpb.ForwardedWrite_UpgradeVersion{UpgradeVersion: 99}},
	} {
		entry := newUpgradedWriter(t).orderWrite(write)
		require.Equal(t, batch.OutcomeInvalid, entry.Outcome)
		require.Contains(t, string(entry.Reason), expected)
	}
}

func TestAuthorAndTimeAreRecorded(t *testing.T) {
	orderPut := func(writer *testWriter) (batch.Entry, batch.Batch) {
		request := &peerpb.ForwardRequest{Epoch: 1, Session: 1, Writes: []*peerpb.ForwardedWrite{{Kind: newTransactionKind(put)}}}
		request.SetClients([]identity.Client{{Name: "publisher"}})
		writer.AdvanceTime(time.Second, time.Unix(100, 0))
		return writer.deliverRequest(request)[0], writer.unsaved[len(writer.unsaved)-1]
	}
	entry, sealed := orderPut(newUpgradedWriter(t))
	require.Equal(t, "publisher", string(entry.Author))
	require.Equal(t, time.Unix(100, 0), sealed.GetTime())
	require.Equal(t, time.Second, sealed.GetUptime())
}

func TestWriteForAnotherClusterIsNotOrdered(t *testing.T) {
	writer := newTestWriter(t)
	request := &peerpb.ForwardRequest{Epoch: 1, ClusterId: (&batch.ClusterID{9})[:], Writes: []*peerpb.ForwardedWrite{{Kind: newTransactionKind(put)}}}
	require.ErrorContains(t, writer.Add(Request{ForwardRequest: request}, writer.emitBatch), "for cluster 09")
	require.Empty(t, slices.Collect(writer.Seal(nil).GetEntries()))
}
