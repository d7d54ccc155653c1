package devcluster

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/node"
)

func TestFailedShutdownIsReported(t *testing.T) {
	const reportTimeout = `echo "$0"; exit 1`
	// The runs share a log, as those of one node do.
	logPath := filepath.Join(t.TempDir(), "log")
	for index, testCase := range []struct {
		handler                             string
		mayReportError, isDiskSlow, isClean bool
	}{
		{reportTimeout, true, false, false}, {reportTimeout, true, true, true},
		{"exit 0", false, false, true}, {"exit 1", false, false, false}, {"exit 1", true, false, true},
		{"exit 2", true, true, false}, {"kill -KILL $$", true, true, false},
	} {
		script := "trap '" + testCase.handler + "' TERM; echo ready; while sleep 0.01; do :; done"
		process, err := StartProcess(exec.Command("sh", "-c", script, node.ErrShutdownTimeout.Error()), logPath, nil)
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			output, _ := os.ReadFile(logPath)
			return strings.Count(string(output), "ready") > index
		}, time.Minute, time.Millisecond)
		process.terminateAndWait()
		require.Equal(t, testCase.isClean, process.checkTermination(testCase.mayReportError, testCase.isDiskSlow) == nil, "%+v", testCase)
	}
}
