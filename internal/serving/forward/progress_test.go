package forward

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store"
)

// K866. The writer forgets a region whose reports stop, and then does not slow down for it.
func TestRelayReportsItsProgressThroughoutABusyJournal(t *testing.T) {
	const rate, warmUpDuration, duration = 2 * busySize, 10 * time.Second, 25 * time.Second
	manual, journal := new(clock.Manual), batchtest.NewJournal()
	saved, err := store.Open(store.Options{FS: faultfs.NewMemory(1), Directory: "store", Clock: manual})
	require.NoError(t, err)
	forwarder := &Forwarder{options: Options{Store: saved.Reader, Clock: manual, FeedsRegion: func() bool { return true }}}
	var activity activityMeter
	dueCounts := map[bool]int{}
	for elapsed := time.Duration(0); elapsed < duration; elapsed += tickInterval {
		value := make([]byte, rate/int(time.Second/tickInterval))
		_, _ = rand.Read(value) // It never fails.
		require.NoError(t, saved.Apply(journal.BuildBatch(batchtest.Write{Key: "key", Value: value})))
		manual.Advance(tickInterval)
		_, err := saved.Maintain()
		require.NoError(t, err)
		if isDue := forwarder.isReportDue(&activity); elapsed >= warmUpDuration {
			dueCounts[isDue]++
		}
	}
	require.Positive(t, dueCounts[true])
	require.Zero(t, dueCounts[false])
}
