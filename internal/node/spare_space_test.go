package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAVoterReservesSpaceForAnArchive(t *testing.T) {
	n := &Node{minFreeBytes: 1 << 60}
	n.settings.DataDirectory = t.TempDir()
	require.Positive(t, n.getSpareDiskSize())
	n.identity.IsVoter = true
	require.Negative(t, n.getSpareDiskSize())
}
