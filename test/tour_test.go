package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// The commands run without a pause, as when the block is pasted.
func TestTourOfTheReadmeWorksWhenPastedWhole(t *testing.T) {
	t.Parallel()
	startWatchdog(t)
	readme, err := os.ReadFile("../README.md")
	require.NoError(t, err)
	_, tour, _ := strings.Cut(string(readme), "go build -o bin/ ./cmd/...\n")
	tour, _, _ = strings.Cut(tour, "```")
	home := newCommand(t.Context(), t).Dir
	require.NoError(t, os.Mkdir(filepath.Join(home, "bin"), 0o700))
	require.NoError(t, os.Symlink(executable, filepath.Join(home, "bin", "tidemark")))
	startDev(t, t.TempDir())

	var script strings.Builder
	for line := range strings.Lines(tour) {
		script.WriteString(line + "echo status $?\n")
	}
	shell := exec.CommandContext(testnode.NewContext(t), "bash", "-c", script.String()+"kill $(jobs -p); wait")
	shell.Dir, shell.Env = home, []string{"HOME=" + home}
	output, err := shell.CombinedOutput()
	require.NoError(t, err, "%s", output)
	var statuses string
	for _, match := range regexp.MustCompile(`(?m)^status (\d+)$`).FindAllSubmatch(output, -1) {
		statuses += string(match[1])
	}
	require.Equal(t, "00003060000", statuses, "%s", output)
	require.Contains(t, string(output), "unconfirmed: "+remoteReplica)
	require.Contains(t, string(output), "1 of 1 agents confirmed")
	require.DirExists(t, filepath.Join(home, "bin/gateway/current")+"/")
	require.NoFileExists(t, filepath.Join(home, "bin/gateway/current/policy/checkout/payments"))
}
