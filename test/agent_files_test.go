package test

import (
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// K680. The subshell holds the write end of a FIFO, so the end of that file proves that no process of the command remains.
func TestReloadCommandEndsWithItsKilledAgent(t *testing.T) {
	c := startSecuredCluster(t)
	directory := t.TempDir()
	fifoPath := filepath.Join(directory, "fifo")
	require.NoError(t, syscall.Mkfifo(fifoPath, 0o600))
	agent := c.startAgent("files", "--prefix", "policy/", "--output-dir", directory, "--reload-timeout", "1h",
		"--reload-command", `(sleep 60; echo "the command has outlived its agent") >"$TIDEMARK_OUTPUT_DIR/fifo"; true`)
	fifo, err := os.Open(fifoPath)
	require.NoError(t, err)
	defer fifo.Close()

	agent.stopProcess(syscall.SIGKILL)
	require.NoError(t, fifo.SetReadDeadline(time.Now().Add(testnode.Timeout)))
	_, err = fifo.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

// K681. The TTL ends after the mirror's lease of 5 s.
func TestAgentWithoutALeaseRemovesTheFileOfAKeyWhoseTTLEnds(t *testing.T) {
	c := startSecuredCluster(t)
	directory := t.TempDir()
	c.startAgent("files", "--prefix", "policy/", "--output-dir", directory)
	c.runScript(exitSuccess, "tidemark put policy/lasting 1; tidemark put policy/later 1 --ttl 1h; tidemark put policy/temporary 1 --ttl 9s --wait-fleet")
	require.FileExists(t, filepath.Join(directory, "current/policy/temporary"))
	c.replica.stopNode()
	for _, voter := range c.voters {
		voter.stopNode()
	}
	testnode.WaitUntil(t, "the file is removed", func() bool {
		_, err := os.Stat(filepath.Join(directory, "current/policy/temporary"))
		return os.IsNotExist(err)
	})
	require.FileExists(t, filepath.Join(directory, "current/policy/lasting"))
	require.FileExists(t, filepath.Join(directory, "current/policy/later"))
}
