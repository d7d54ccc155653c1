package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// A mount on the working directory has the same effect on a relative path as this change of the directory.
func TestRelativeDataDirectoryIsResolvedAtTheStart(t *testing.T) {
	c := startRestartableCluster(t, 3)
	t.Chdir(c.directory)
	require.NoError(t, c.stops[2]())
	c.voters[2].DataDirectory = filepath.Base(c.voters[2].DataDirectory)
	c.startVoter(2)
	settings := c.newStaleReplicaSettings()
	settings.DataDirectory = filepath.Base(settings.DataDirectory)
	replica, _ := c.startOpenedNode(node.OpenReplica(settings, c.environment))
	waitUntilServing(t, replica)

	t.Chdir(t.TempDir())
	require.NoError(t, c.stops[1]()) // A write now needs the sync of the third voter, and its confirmation that of the replica.
	cursor := c.putValue("billing/rule", "v")
	_, err := c.connectClient("billing", c.voters[0].Listen).WaitFleet(testnode.NewContext(t), cursor, settings.Region)
	require.NoError(t, err)
}

func TestRelativeDataDirectoryStartsAtThePhysicalWorkingDirectory(t *testing.T) {
	c := startRestartableCluster(t, 3)
	physical, link := filepath.Join(c.directory, "release"), filepath.Join(t.TempDir(), "current")
	require.NoError(t, os.Mkdir(physical, 0o700))
	require.NoError(t, os.Symlink(physical, link))
	t.Chdir(link)
	require.NoError(t, c.stops[2]())
	c.voters[2].DataDirectory = filepath.Join("..", filepath.Base(c.voters[2].DataDirectory))
	c.startVoter(2)
	require.NoDirExists(t, filepath.Join(link, c.voters[2].DataDirectory))

	settings := c.newStaleReplicaSettings()
	settings.DataDirectory = "data"
	replica, _ := c.startOpenedNode(node.OpenReplica(settings, c.environment))
	waitUntilServing(t, replica)
	require.NoError(t, os.Remove(link))
	require.NoError(t, os.Symlink(t.TempDir(), link))
	cursor := c.putValue("billing/rule", "v")
	_, err := c.connectClient("billing", c.voters[0].Listen).WaitFleet(testnode.NewContext(t), cursor, settings.Region)
	require.NoError(t, err)
}
