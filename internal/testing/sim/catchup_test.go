package sim

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnreachableCatchUpSourceDoesNotDelayTheBest(t *testing.T) {
	const drawCount = 500
	for name, testCase := range map[string]struct {
		brokenLinks     [][2]int
		minBatchSize    int
		hasFaults       bool
		expectedSources []string
	}{
		"RequestIsLost":        {brokenLinks: [][2]int{{0, 2}}, expectedSources: []string{"voter1"}},
		"ResponseIsLost":       {brokenLinks: [][2]int{{2, 0}}, expectedSources: []string{"voter1"}},
		"OnlyBatchesAreLost":   {brokenLinks: [][2]int{{0, 2}}, minBatchSize: 1, expectedSources: []string{"voter1", "voter2"}},
		"BothAreReachable":     {expectedSources: []string{"voter1", "voter2"}},
		"BestIsUnreachable":    {brokenLinks: [][2]int{{0, 1}}, expectedSources: []string{"voter1", "voter2"}},
		"BothAreUnreachable":   {brokenLinks: [][2]int{{0, 1}, {0, 2}}, expectedSources: []string{"voter1", "voter2"}},
		"RandomFaultsContinue": {brokenLinks: [][2]int{{0, 2}}, hasFaults: true, expectedSources: []string{"voter1", "voter2"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(*firstSeed, nil)
			o := &outage{links: map[link]bool{}, minBatchSize: testCase.minBatchSize}
			s.hasFaults, s.outages = testCase.hasFaults, []*outage{o}
			for _, region := range regions {
				m := s.addMachine("voter", region)
				m.process = &process{machine: m, sim: s}
			}
			for _, indexes := range testCase.brokenLinks {
				o.links[link{s.machines[indexes[0]], s.machines[indexes[1]]}] = true
			}
			drawCounts := map[string]int{}
			for range drawCount {
				drawCounts[s.machines[0].process.drawCatchUpSource([]string{"voter1:1", "voter2:1"}).name]++
			}
			require.Equal(t, testCase.expectedSources, slices.Sorted(maps.Keys(drawCounts)))
		})
	}
}
