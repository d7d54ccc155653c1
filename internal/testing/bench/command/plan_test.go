package command

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/bench"
	"github.com/dosmark/tidemark/internal/testing/packetnet"
)

func executePlan(t *testing.T, systems ...bench.System) (string, error) {
	plan := plan{
		options:   options{repeatCount: 2, outputFormat: formatJSON, peerTimeout: time.Millisecond, directory: t.TempDir()},
		scenarios: []bench.Scenario{{Name: "main", Rates: []int{1000, 2000}}},
		systems:   systems,
		networks:  []*packetnet.Options{nil},
	}
	var output strings.Builder
	err := plan.executeRuns(t.Context(), &output)
	return output.String(), err
}

func TestStalledPeerIsReportedAsFailed(t *testing.T) {
	results, err := executePlan(t, bench.System{Name: "peer", IsPeer: true, Start: func(ctx context.Context, _ bench.ClusterOptions) (bench.Cluster, error) {
		<-ctx.Done()
		return nil, context.Cause(ctx)
	}})
	require.NoError(t, err)
	require.Contains(t, results, "exceeded --peer-timeout 1ms")
	summary, err := executeCommand(t, results, "summarize")
	require.NoError(t, err)
	require.Regexp(t, `main peer@1000 failed +2 `, summary)
	require.NotContains(t, summary, "@2000", "a failure ends the series of rates")
}

func TestFailedRunOfTidemarkFailsCommand(t *testing.T) {
	expected := errors.New("no quorum")
	results, err := executePlan(t, bench.System{Name: "tidemark", Start: func(context.Context, bench.ClusterOptions) (bench.Cluster, error) {
		return nil, expected
	}})
	require.ErrorIs(t, err, expected)
	require.Equal(t, 2, strings.Count(results, `"failure":"start tidemark: no quorum"`))
}
