package cli

import (
	"io"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestRestoreAfterAnUpgradeAppliesNoRequestIDTwice(t *testing.T) {
	t.Parallel()
	original := newTestShell(t, startFixtureCluster(t, "0.1.0.zip"))
	// The archive has a write with the first ID, so the original cluster refuses this other one.
	const earlierWrite, laterWrite = "put policy allow --request-id remembered", "put policy deny --request-id later"
	testnode.WaitUntil(t, "every voter answers, and the cluster is upgraded", func() bool {
		return Run(original.buildArguments("admin upgrade"), nil, io.Discard, io.Discard) == exitSuccess
	})
	laterCursor := original.runWrite(laterWrite)
	backupPath := filepath.Join(t.TempDir(), "backup")
	original.runCommand("backup "+backupPath, "", exitSuccess)
	original.runCommand(earlierWrite, "", exitRefused)

	restored := startRestoredShell(t, backupPath)
	restored.runCommand(earlierWrite, "", exitUnknown)
	require.Equal(t, laterCursor, restored.runWrite(laterWrite))
	require.Contains(t, restored.runCommand("get policy --linearizable", "", exitSuccess), "deny")
}
