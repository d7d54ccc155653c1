package devcluster

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// newUnstartedCluster saves a layout with six voters, whose search for ports begins at firstOffset.
func newUnstartedCluster(t *testing.T, firstOffset int) *Cluster {
	c := &Cluster{options: Options{Directory: t.TempDir()}, ports: newPortAllocator()}
	c.ports.nextOffset = firstOffset
	require.NoError(t, c.createVoters())
	require.NoError(t, c.saveLayout())
	t.Cleanup(func() { require.NoError(t, c.Stop()) })
	return c
}

func TestNewClusterAvoidsThePortsOfRunningAndStoppedClusters(t *testing.T) {
	firstOffset := newPortAllocator().nextOffset
	stopped := newUnstartedCluster(t, firstOffset)
	require.NoError(t, stopped.Stop())

	isUsed := map[string]bool{}
	for _, c := range []*Cluster{stopped, newUnstartedCluster(t, firstOffset), newUnstartedCluster(t, firstOffset)} {
		for _, node := range c.GetNodes() {
			isUsed[node.Address], isUsed[node.HTTPAddress] = true, true
		}
	}
	require.Len(t, isUsed, 3*6*2)
}

func TestRegistryForgetsADeletedCluster(t *testing.T) {
	allocator, deletedDirectory := portAllocator{registryDirectory: t.TempDir()}, t.TempDir()
	require.NoError(t, allocator.updateRegistry(deletedDirectory))
	require.NoError(t, os.Remove(deletedDirectory))
	require.NoError(t, allocator.updateRegistry(t.TempDir()))

	links, err := os.ReadDir(allocator.registryDirectory)
	require.NoError(t, err)
	require.Len(t, links, 1)
}
