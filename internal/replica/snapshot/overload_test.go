package snapshot

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOverloadedSourceDelaysACopyButNoRead(t *testing.T) {
	for _, recovers := range []bool{true, false} {
		runWithJoiner(t, 2, 100, func(t *testing.T, f *transferFixture) {
			var isOverloaded atomic.Bool
			isOverloaded.Store(true)
			f.source.IsOverloaded = isOverloaded.Load
			copier, startedAt := f.newCopier(0), time.Now()
			require.NoError(t, copier.FetchValues(t.Context(), f.joiner.ListMissingValues().GetRefs(0, 1)))
			require.Zero(t, time.Since(startedAt))

			go copier.Run(t.Context())
			time.Sleep(maxOverloadWait / 2)
			require.False(t, f.joiner.GetHead().IsComplete())
			isOverloaded.Store(!recovers)
			time.Sleep(overloadPollInterval)
			synctest.Wait()
			require.Equal(t, recovers, f.joiner.GetHead().IsComplete())
			time.Sleep(maxOverloadWait)
			require.True(t, f.joiner.GetHead().IsComplete(), "the wait is bounded")
		})
	}
}
