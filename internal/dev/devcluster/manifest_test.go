package devcluster

import (
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoppedClusterInTheWorkingDirectoryHidesTheLastCluster(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	control := httptest.NewServer(nil)
	defer control.Close()
	last := Cluster{options: Options{Directory: t.TempDir()}}
	require.NoError(t, writeJSON(filepath.Join(last.options.Directory, manifestFileName), Manifest{ControlURL: control.URL}))
	require.NoError(t, last.MakeDefault())
	_, err := FindManifest()
	require.NoError(t, err)

	require.NoError(t, os.Mkdir(DefaultDirectory, 0o700))
	_, err = FindManifest()
	require.ErrorContains(t, err, "no local cluster is running in "+DefaultDirectory)
}
