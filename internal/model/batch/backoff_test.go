package batch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
)

func TestDeltaBackoffGrowsOnlyWhileBasesKeepMissing(t *testing.T) {
	var backoff batch.DeltaBackoff
	for _, step := range []struct{ missingIndex, expectedCount uint64 }{{1, 16}, {1, 16}, {20, 128}, {200, 1024}, {1300, 1024}, {5000, 16}} {
		backoff.RecordMissingBase(step.missingIndex)
		require.False(t, backoff.AllowsDeltas(step.missingIndex+step.expectedCount-1), "%+v", step)
		require.True(t, backoff.AllowsDeltas(step.missingIndex+step.expectedCount), "%+v", step)
	}
}
