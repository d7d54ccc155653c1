package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExcessIsSplitIntoForwardCommonAndOwnParts(t *testing.T) {
	t.Parallel()
	const punctualID, overtakenID = writesPerSample, 2 * writesPerSample
	writes := []orderedWrite{
		{id: overtakenID, version: 4, arrivalAt: 100 * time.Millisecond},
		{id: 1, version: 3, arrivalAt: 107 * time.Millisecond},
		{id: punctualID, version: 2, arrivalAt: 101 * time.Millisecond},
	}
	fastNode := []visibilitySample{{punctualID, 2000}, {overtakenID, 10_000}}
	slowNode := []visibilitySample{{punctualID, 22_000}, {overtakenID, 11_000}}
	attribution := newDelayAttribution(writes, [][]visibilitySample{slowNode, fastNode})
	getMilliseconds := func(sample visibilitySample) []int64 {
		forward, common, own := attribution.splitExcess(sample)
		return []int64{forward.Milliseconds(), common.Milliseconds(), own.Milliseconds()}
	}
	require.Equal(t, []int64{0, 2, 20}, getMilliseconds(slowNode[0]))
	require.Equal(t, []int64{7, 3, 1}, getMilliseconds(slowNode[1]))
	require.Equal(t, []int64{7, 3, 0}, getMilliseconds(fastNode[1]))
	require.Equal(t, []visibilitySample{{punctualID, 22_000}}, selectSlowestPercent(slowNode))
	require.Empty(t, selectSlowestPercent(nil))
}
