// Package layering tests the import rules that docs/architecture.md describes.
package layering

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const modulePrefix = "github.com/dosmark/tidemark/"

// allowedImports lists what each directory of internal may import besides itself.
var allowedImports = map[string][]string{
	"platform":  {},
	"config":    {"platform"},
	"model":     {"platform"},
	"store":     {"platform", "model"},
	"transport": {"platform", "model"},
	"mirror":    {"model", "api"},
	"replica":   {"platform", "model", "store", "transport"},
	"serving":   {"platform", "model", "store", "transport", "replica/liveness", "replica/roster", "config", "api"},
	"voter":     {"platform", "model", "store", "transport", "replica/liveness", "replica/roster/ownership", "serving/admission", "serving/auth", "serving/forward", "config"},
	"node":      {"platform", "config", "model", "store", "transport", "replica", "serving", "voter", "api"},
	"agent":     {"platform", "model", "mirror/recordset", "transport/rpc", "serving", "api", "client"},
	"dev":       {"platform", "config", "transport", "serving/auth", "voter", "node", "api", "client"},
	"cli":       {"platform", "config", "model", "store", "transport", "replica", "serving", "voter", "node", "agent", "dev", "api", "client"},
	"testing":   {"platform", "config", "dev", "model", "store", "transport", "replica", "serving", "voter", "node", "agent", "cli", "mirror", "api", "client", "embed"},
}

// listPackages maps each package in pattern to this module's packages in its field, Imports or Deps.
// Names are relative to internal, or else to the module.
func listPackages(t *testing.T, pattern, field string) map[string][]string {
	output, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .`+field+` " "}}`, modulePrefix+pattern).Output()
	require.NoError(t, err)
	packages := map[string][]string{}
	for line := range strings.Lines(string(output)) {
		var names []string
		for path := range strings.FieldsSeq(line) {
			if name, isInModule := strings.CutPrefix(path, modulePrefix); isInModule {
				names = append(names, strings.TrimPrefix(name, "internal/"))
			}
		}
		packages[names[0]] = names[1:]
	}
	require.NotEmpty(t, packages)
	return packages
}

func isInAny(name string, directories ...string) bool {
	return slices.ContainsFunc(directories, func(directory string) bool { return strings.HasPrefix(name+"/", directory+"/") })
}

func assertNoDependency(t *testing.T, pattern string, directories ...string) {
	for _, directory := range directories {
		require.DirExists(t, "../../internal/"+directory)
	}
	for name, dependencies := range listPackages(t, pattern, "Deps") {
		for _, dependency := range dependencies {
			assert.False(t, isInAny(dependency, directories...), "%s depends on %s", name, dependency)
		}
	}
}

func TestEachLayerImportsOnlyWhatItMay(t *testing.T) {
	for name, imports := range listPackages(t, "internal/...", "Imports") {
		layer, _, _ := strings.Cut(name, "/")
		require.Contains(t, allowedImports, layer)
		for _, imported := range imports {
			assert.True(t, isInAny(imported, layer) || isInAny(imported, allowedImports[layer]...), "%s imports %s", name, imported)
		}
	}
}

// I2: the packages that hold unsaved batches are out of reach of all code that serves data.
func TestServingCodeCannotImportUnsavedData(t *testing.T) {
	for _, serving := range []string{"store/...", "serving/...", "replica/...", "cli/backup", "node/statuspage"} {
		assertNoDependency(t, "internal/"+serving, "voter")
	}
}

func TestLibrariesLinkNoFaultOrTestPackage(t *testing.T) {
	assertNoDependency(t, "embed", "testing", "dev", "model/batch/batchtest")
	assertNoDependency(t, "client", "testing", "dev")
}

func TestTransportHoldsNoAuthorization(t *testing.T) {
	assertNoDependency(t, "internal/transport/...", "model/access")
}

func TestEmbeddedReplicaLinksNeitherTheVoterNorTheCommandLine(t *testing.T) {
	assertNoDependency(t, "embed", "voter", "cli")
}

func TestClientLinksNeitherCompressionNorErasureCoding(t *testing.T) {
	assertNoDependency(t, "client", "model/compression", "transport/datagram")
}

func TestProgramHoldsNoTestSupport(t *testing.T) {
	assertNoDependency(t, "cmd/tidemark", "testing", "model/batch/batchtest")
}

func TestLibrariesLinkNoTraceExporter(t *testing.T) {
	output, err := exec.Command("go", "list", "-deps", modulePrefix+"client", modulePrefix+"embed").Output()
	require.NoError(t, err)
	require.Contains(t, string(output), "go.opentelemetry.io/otel/trace\n")
	require.NotRegexp(t, `go.opentelemetry.io/otel/(sdk|exporters)`, string(output))
}
