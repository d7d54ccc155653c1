package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
)

func TestRetryIsNotRefusedIfItsFirstAttemptCameThroughANodeOfFormatVersion1(t *testing.T) {
	for firstOutcome, versionOffset := range map[batch.Outcome]int64{batch.OutcomeApplied: 0, batch.OutcomeConditionFailed: 1} {
		writer := newUpgradedWriter(t)
		version := int64(writer.savePut("other", 2, 0).Cursor) + versionOffset
		orderEdit := func(value string, keepsLease bool) batch.Outcome {
			edit := newConditionalPut(string(put.Then[0].Key), value, version)
			edit.Then[0].KeepLease = keepsLease
			return writer.orderAttempt(billing, newTransactionWrite(edit)).Outcome
		}
		require.Equal(t, firstOutcome, orderEdit("value", false))
		require.Equal(t, batch.OutcomeExpired, orderEdit("value", true))
		require.Equal(t, batch.OutcomeIDReused, orderEdit("another value", true))
	}
}
