package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func newSettingWrite(value string, maxRowVersion *uint64) *peerpb.ForwardedWrite {
	update := peerpb.NewStateUpdate(clusterstate.Change{Table: clusterstate.Settings, Key: "setting", Value: value})
	update.MaxRowVersion = maxRowVersion
	return &peerpb.ForwardedWrite{Kind: &peerpb.ForwardedWrite_StateUpdate{StateUpdate: update}}
}

func TestUpdateFailsOnARowThatWasChangedBack(t *testing.T) {
	for _, original := range []string{"original", ""} {
		writer := newUpgradedWriter(t)
		writer.orderWrite(newSettingWrite(original, nil))
		version := writer.builder.GetCluster().State.GetVersion()
		require.Equal(t, batch.OutcomeApplied, writer.orderWrite(newSettingWrite("changed", &version)).Outcome)
		writer.orderWrite(newSettingWrite(original, nil))
		require.Equal(t, batch.OutcomeConditionFailed, writer.orderWrite(newSettingWrite("delayed", &version)).Outcome)
	}
}

func TestOnlyTheFirstAttemptOfACommandTakesEffect(t *testing.T) {
	for _, isSaturated := range []bool{false, true} {
		writer := newUpgradedWriter(t)
		for _, value := range []string{"first", "second"} {
			write := newSettingWrite(value, nil)
			write.RetryAfterCursor = writer.builder.GetCursor()
			if isSaturated {
				writer.state.saturatedCursor = write.RetryAfterCursor
			}
			require.Equal(t, batch.OutcomeApplied, writer.orderAttempt(billing, write).Outcome)
			require.Equal(t, "first", writer.builder.GetCluster().State.GetRows(clusterstate.Settings).GetValue("setting"))
			writer.saveBatches(len(writer.unsaved))
			writer.replaceSequencer()
		}
	}
}
