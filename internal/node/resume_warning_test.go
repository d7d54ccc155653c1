package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// K1340
func TestVoterWithoutAResumeFileHasAStatusWarning(t *testing.T) {
	t.Parallel()
	c := startRestartableCluster(t, 3)
	require.NotContains(t, fmt.Sprint(c.nodes[2].GetService().GetStatus().Warnings), "counts as a reboot")

	require.NoError(t, c.stops[2]())
	c.environment.ResumeDirectory = filepath.Join(t.TempDir(), "absent")
	c.startVoter(2)
	require.Regexp(t, "counts as a reboot.*absent", fmt.Sprint(c.nodes[2].GetService().GetStatus().Warnings))
}

// K1392.
func TestVoterWhoseResumeFileIsDeletedHasAStatusWarning(t *testing.T) {
	t.Parallel()
	c := startRestartableCluster(t, 3)
	require.NoError(t, os.RemoveAll(c.environment.ResumeDirectory))
	require.Contains(t, fmt.Sprint(c.nodes[2].GetService().GetStatus().Warnings), "counts as a reboot")
}
