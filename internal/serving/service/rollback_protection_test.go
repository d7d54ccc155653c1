package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
)

func TestStatusSaysHowToGainRollbackProtection(t *testing.T) {
	describeCluster := func(voterCount int, formatVersion uint32) string {
		return describeRollbackProtection(&batch.Membership{Voters: make([]batch.Voter, voterCount)}, batch.Cluster{FormatVersion: formatVersion}.GetFeatures())
	}
	require.Equal(t, "one reverted voter loses no saved write", describeCluster(6, batch.FormatVersion4))
	require.Regexp(t, "^none: .*; run tidemark admin add-voter", describeCluster(5, batch.FormatVersion4))
	require.Regexp(t, "^none: .*; run tidemark admin upgrade, and then tidemark admin add-voter", describeCluster(3, batch.FormatVersion3))
	require.Regexp(t, "^none: .*; run tidemark admin upgrade$", describeCluster(4, batch.FormatVersion3))
}
