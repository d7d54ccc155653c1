package subscription

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFeedIsOverloadedOnlyWhileABatchWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.writeBatches(2, f.parent)
		time.Sleep(2 * maxApplyDelay)
		require.False(t, f.feed.IsOverloaded())

		require.NoError(t, f.feed.Store.Close()) // The feed retries, as on a failing disk.
		require.NoError(t, f.parent.Apply(f.journal.BuildBatch(newDocument(documentKey))))
		time.Sleep(2 * maxApplyDelay)
		require.True(t, f.feed.IsOverloaded())
	})
}
