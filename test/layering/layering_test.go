package layering

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const internalPrefix = "github.com/dosmark/tidemark/internal/"

func listDependencies(t *testing.T, pattern string) []string {
	output, err := exec.Command("go", "list", "-deps", pattern).Output()
	require.NoError(t, err)
	return strings.Fields(string(output))
}

// I2: the packages that hold unsaved batches are out of reach of all code that serves data.
func TestServingCodeCannotImportUnsavedData(t *testing.T) {
	voterDependencies := listDependencies(t, internalPrefix+"voter")
	for _, serving := range []string{"store/...", "serving/...", "replica/...", "cli/backup", "node/statuspage"} {
		dependencies := listDependencies(t, internalPrefix+serving)
		for _, unsaved := range []string{"voter/wal", "voter/consensus", "voter/sequencer", "voter"} {
			require.Contains(t, voterDependencies, internalPrefix+unsaved)
			require.NotContains(t, dependencies, internalPrefix+unsaved, "%s imports %s", serving, unsaved)
		}
	}
}

func TestProgramHoldsNoTestSupport(t *testing.T) {
	dependencies := listDependencies(t, "github.com/dosmark/tidemark/cmd/tidemark")
	for _, support := range []string{"testing/sim", "testing/testnode", "model/batch/batchtest", "testing/bench"} {
		require.NotContains(t, dependencies, internalPrefix+support)
	}
}

func TestLibrariesLinkNoTestingPackage(t *testing.T) {
	for _, library := range []string{"client", "embed"} {
		for _, dependency := range listDependencies(t, "github.com/dosmark/tidemark/"+library) {
			require.NotContains(t, dependency, internalPrefix+"testing/", "%s imports it", library)
		}
	}
}
