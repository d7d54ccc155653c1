package driver

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/topology"
	"github.com/dosmark/tidemark/internal/testing/bench"
)

func writeManifest(t *testing.T) Manifest {
	path := filepath.Join(t.TempDir(), "cluster.json")
	content := `{"nodes": [{"name": "running", "region": "east", "role": "voter"}, {"name": "later", "region": "west", "role": "joiner"}]}`
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return Manifest{Path: path}
}

func TestListedJoinerIsAddedOnce(t *testing.T) {
	cluster, err := attachTidemark(TidemarkOptions{Manifest: writeManifest(t)}, nil)
	require.NoError(t, err)
	require.Len(t, cluster.GetNodes(), 1)
	joiner, err := cluster.AddReplica(t.Context(), "west")
	require.NoError(t, err)
	require.Equal(t, "later", joiner.Name)
	require.NoError(t, cluster.RemoveReplica(t.Context(), joiner))
	require.ErrorIs(t, cluster.RemoveReplica(t.Context(), cluster.GetNodes()[0]), errors.ErrUnsupported)
	_, err = cluster.AddReplica(t.Context(), "west")
	require.ErrorIs(t, err, errors.ErrUnsupported)
}

func TestEtcdManifestMustMatchTheTopology(t *testing.T) {
	options := bench.ClusterOptions{Topology: topology.Topology{Voters: []string{"west", "east"}}}
	_, err := AttachEtcd(writeManifest(t)).Start(t.Context(), options)
	require.ErrorContains(t, err, "in the regions [west east]")
}
