package bench

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/bench/mirrorload"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

func TestMirrorTrackIsCheckedAndTimed(t *testing.T) {
	var violation error
	ledger := workload.NewLedger(workload.Dataset{Seed: 1, KeyCount: 1, ValueSize: 100}, func(err error) { violation = err })
	var valid []mirrorload.Observation
	for version := uint64(2); version <= 4; version++ {
		write, record := ledger.Begin(0, 0, time.Duration(version)*time.Second)
		ledger.Complete(write, workload.Saved, version)
		digest := workload.HashRecord(string(record.Key), record.Value, version)
		valid = append(valid, mirrorload.Observation{Time: write.ScheduledAt + 50*time.Millisecond, Cursor: version, Digest: digest})
	}
	timelines := ledger.BuildTimelines()
	service := workload.Service(slices.IndexFunc(timelines, func(timeline workload.Timeline) bool { return len(timeline) > 0 }))
	checkObservations := func(observations ...mirrorload.Observation) Histogram {
		violation = nil
		analysis := mirrorAnalysis{run: &Run{Ledger: ledger, floors: floorTable{{40 * time.Millisecond}}}, timelines: timelines, excess: map[string]Histogram{}, parts: map[string]Histogram{}}
		analysis.checkTrack(plannedMirror{services: []workload.Service{service}}, mirrorload.Track{PrefixIndexes: []int{0}, Observations: observations})
		return analysis.excess[""]
	}

	excess := checkObservations(valid[0], valid[2])
	require.NoError(t, violation)
	require.Equal(t, 3, excess.GetCount())
	require.InDelta(t, 10, excess.GetPercentile(50), 0.1)
	require.InDelta(t, 1010, excess.GetPercentile(100), 2, "a skipped version is visible with its successor")

	checkObservations(valid[0], valid[1])
	require.ErrorContains(t, violation, "2 of the 3 writes")
	checkObservations(valid[1], valid[0], valid[2])
	require.ErrorContains(t, violation, "at cursor 2 after cursor 3")
	checkObservations(mirrorload.Observation{Cursor: 4, Digest: valid[1].Digest})
	require.ErrorContains(t, violation, "expected digest")
}
