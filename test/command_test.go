package test

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/devcluster"
)

// The documented exit statuses.
const (
	exitSuccess  = 0
	exitFailure  = 1
	exitUsage    = 2
	exitRefused  = 3
	exitNotFound = 5
)

type writeResult struct {
	Outcome string
	Cursor  uint64
}

type readResult struct {
	Value           string
	Version, Cursor uint64
	Stale           bool
}

// cacheDirectories holds a directory for each test, in place of the user's, so
// that a command finds only the local cluster of its own test.
var cacheDirectories sync.Map

func newCommand(ctx context.Context, t *testing.T, arguments ...string) *exec.Cmd {
	directory, exists := cacheDirectories.Load(t)
	if !exists {
		directory = t.TempDir()
		cacheDirectories.Store(t, directory)
	}
	command := exec.CommandContext(ctx, executable, arguments...)
	command.Dir = directory.(string)
	command.Env = []string{"HOME=" + command.Dir}
	return command
}

// runCommand runs tidemark and requires its exit status.
func runCommand(t *testing.T, expectedStatus int, arguments ...string) (stdout, stderr string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), progressTimeout)
	defer cancel()
	command := newCommand(ctx, t, arguments...)
	var output, errorOutput bytes.Buffer
	command.Stdout, command.Stderr = &output, &errorOutput
	err := command.Run()
	require.Equal(t, expectedStatus, command.ProcessState.ExitCode(), "tidemark %.100q: %v\n%s%s", arguments, err, &output, &errorOutput)
	return output.String(), errorOutput.String()
}

func runJSON(t *testing.T, expectedStatus int, result any, arguments ...string) {
	t.Helper()
	stdout, _ := runCommand(t, expectedStatus, append(arguments, "--output", "json")...)
	require.NoError(t, json.Unmarshal([]byte(stdout), result), stdout)
}

// devProcess is a running "tidemark dev".
type devProcess struct {
	t         *testing.T
	directory string
	command   *exec.Cmd
	// output may be read once the process has stopped.
	output bytes.Buffer
}

func startDev(t *testing.T, directory string) *devProcess {
	d := &devProcess{t: t, directory: directory, command: newCommand(context.Background(), t, "dev", "--dir", directory)}
	d.command.Stdout, d.command.Stderr = &d.output, &d.output
	require.NoError(t, d.command.Start())
	t.Cleanup(func() {
		if d.command.ProcessState == nil {
			require.NoError(t, d.stopWithSignal(syscall.SIGTERM), &d.output)
		}
	})
	require.Eventually(t, func() bool {
		_, err := devcluster.LoadManifest(directory)
		return err == nil
	}, progressTimeout, 20*time.Millisecond, "cluster.json did not appear")
	return d
}

func (d *devProcess) getNodes() []devcluster.NodeSpec {
	manifest, err := devcluster.LoadManifest(d.directory)
	require.NoError(d.t, err)
	return manifest.Nodes
}

func (d *devProcess) stopWithSignal(signal syscall.Signal) error {
	require.NoError(d.t, d.command.Process.Signal(signal))
	return d.command.Wait()
}

func writeFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}
