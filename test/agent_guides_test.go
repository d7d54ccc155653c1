package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// runGuide runs the first block of a page, and returns its output. The block and the shipped
// files get free addresses in place of addresses, and a temporary directory in place of /var/lib.
func runGuide(t *testing.T, page, program string, addresses ...string) string {
	t.Parallel()
	startWatchdog(t)
	testnode.FindProgram(t, program)
	cluster, err := testcluster.StartCluster(t.TempDir())
	require.NoError(t, err)
	defer func() { require.NoError(t, cluster.Stop()) }()
	directory := t.TempDir()
	replacements := []string{"/var/lib", t.TempDir()}
	for _, address := range addresses {
		replacements = append(replacements, address, testnode.ReserveAddress(t))
	}
	entries, err := os.ReadDir("../deploy/" + program)
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "deploy", program), 0o700))
	for _, entry := range entries {
		require.NoError(t, os.Chmod(writeShippedFile(t, program+"/"+entry.Name(), filepath.Join(directory, "deploy", program), replacements...), 0o700))
	}
	text, err := os.ReadFile("../docs/" + page)
	require.NoError(t, err)
	_, script, _ := strings.Cut(string(text), "```sh\n")
	script, _, _ = strings.Cut(script, "```")
	require.NoError(t, os.Symlink(executable, filepath.Join(directory, "tidemark")))

	shell := exec.CommandContext(t.Context(), "bash", "-ec", `trap 'kill $(jobs -p); wait' EXIT; sleep() { ((SECONDS < 60)) && command sleep "$1"; }
		`+strings.NewReplacer(replacements...).Replace(script))
	shell.Dir = directory
	shell.Env = []string{"PATH=" + directory + ":" + os.Getenv("PATH"), "HOME=" + directory, "TIDEMARK_ENDPOINT=" + cluster.Endpoints[0]}
	output, err := shell.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestGuideForOPAWorksWhenPastedWhole(t *testing.T) {
	require.Regexp(t, `(?s)\{"result":true\}.*1 of 1 agents.*\{"result":false\}`, runGuide(t, "agents-opa.md", "opa", "127.0.0.1:7471", "127.0.0.1:8181"))
}

func TestGuideForTraefikWorksWhenPastedWhole(t *testing.T) {
	require.Regexp(t, `(?s)1 418.*1 of 1 agents.*1 404`, runGuide(t, "agents-traefik.md", "traefik", "127.0.0.1:8000", "127.0.0.1:8080"))
}
