package voter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyARegionThatKeepsFallingBehindLimitsAllWrites(t *testing.T) {
	getRisingLag := func(now time.Duration) time.Duration { return now / 2 }
	for _, test := range []struct {
		name               string
		getLag             func(now time.Duration) time.Duration
		nodeCount          int
		isPaced, limitsAll bool
	}{
		{"distant", func(time.Duration) time.Duration { return minRegionBase }, 2, false, false},
		{"narrow path", getRisingLag, 2, true, true},
		{"only node is slow", getRisingLag, 1, true, false},
		{"failed path", func(now time.Duration) time.Duration { return now * 9 / 10 }, 2, true, false},
		{"catching up", func(now time.Duration) time.Duration { return 3*time.Second - now/2 }, 2, true, false},
	} {
		const startTime = 5 * time.Second
		history, regions := new(batchHistory), newRegionLag()
		var wasPaced, hasLimitedAll bool
		for now := time.Millisecond; now < startTime+2*time.Second; now += time.Millisecond {
			history.appendRecord(uint64(now.Milliseconds()), batchRecord{sealTime: now, applyTime: now})
			if now < startTime || now%pacerInterval != 0 {
				continue
			}
			for node := range test.nodeCount {
				report := newSample(uint64((now - test.getLag(now-startTime)).Milliseconds()))
				report.Session, report.ProgressRegion = uint64(node), "region"
				regions.observeReport(report, history, now)
			}
			path, limitsAll := regions.selectMeasurement(now)
			wasPaced, hasLimitedAll = wasPaced || path != nil, hasLimitedAll || limitsAll
		}
		require.Equal(t, test.isPaced, wasPaced, test.name)
		require.Equal(t, test.limitsAll, hasLimitedAll, test.name)
	}
}
