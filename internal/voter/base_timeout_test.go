package voter

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store"
)

func TestWaitForABaseLastsWhileTheStoreAdvances(t *testing.T) {
	const applyInterval = 300 * time.Millisecond
	for name, test := range map[string]struct {
		appliedCount, baseDistance uint64
		expectedWait               time.Duration
	}{
		"the base arrives":     {appliedCount: 4, baseDistance: 4, expectedWait: 4 * applyInterval},
		"the store stops":      {appliedCount: 2, baseDistance: 4, expectedWait: 2*applyInterval + BaseTimeout},
		"the base is too late": {appliedCount: 10, baseDistance: 10, expectedWait: maxBaseWait},
	} {
		synctest.Test(t, func(t *testing.T) {
			saved, err := store.Open(store.Options{FS: faultfs.NewMemory(0), Directory: "store", Clock: new(clock.Manual)})
			require.NoError(t, err)
			journal, v, startTime := batchtest.NewJournal(), &Voter{options: Options{Store: saved}}, time.Now()
			baseVersion, result := journal.GetCursor()+test.baseDistance, make(chan time.Duration)
			var readErr error
			go func() {
				readErr = v.readBase(new(compression.Base), []byte("key"), baseVersion)
				result <- time.Since(startTime)
			}()
			for range test.appliedCount {
				time.Sleep(applyInterval)
				require.NoError(t, saved.Apply(journal.BuildBatch(batchtest.Write{Key: "key", Value: []byte("value")})))
			}
			require.Equal(t, test.expectedWait, <-result, name)
			require.Equal(t, test.expectedWait == time.Duration(test.baseDistance)*applyInterval, readErr == nil, name)
		})
	}
}
