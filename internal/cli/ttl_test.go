package cli

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestEditsKeepATTLThatReadsShow(t *testing.T) {
	t.Parallel()
	shell := testShell{t: t, endpoint: testnode.Start(t, testnode.Options{}).Address}
	const shownTTL, shownWithoutTTL = "remaining TTL 1h0m0s,", "version 6, read at"
	for _, step := range []struct {
		commandLine, input string
		status             int
		expected           string
	}{
		{"put a 1 --ttl 1h", "", exitSuccess, "cursor 2"},
		{"put a 2 --if-version 2", "", exitSuccess, "cursor 3"},
		{"put a 3 --keep-ttl", "", exitSuccess, "cursor 4"},
		{"txn -", `{"operations":[{"type":"put","key":"a","value":"4","keep_ttl":true}]}`, exitSuccess, "cursor 5"},
		{"get a --linearizable", "", exitSuccess, shownTTL},
		{"list --linearizable -o json", "", exitSuccess, `"version":5,"has_lease":true,"ttl_ms":3600000}`},
		{"put b 1 --keep-ttl", "", exitRefused, "is absent"},
		{"put a 1 --keep-ttl --ttl 1h", "", exitUsage, "keep-ttl"},
		{"txn -", `{"operations":[{"type":"put","key":"a","value":"","ttl":null}]}`, exitFailure, `"operations/0/ttl": it is null`},
		{"txn -", `{"operations":[{"type":"put","key":"a","value":"","keep_ttl":null}]}`, exitFailure, `"operations/0/keep_ttl": it is null`},
		{"txn -", `{"operations":[{"type":"increment","key":"a","by":null}]}`, exitFailure, `"operations/0/by": it is null`},
		{"txn -", `{"conditions":null,"operations":[{"type":"delete","key":"a"}]}`, exitFailure, `"conditions": it is null`},
		{"txn -", `{"operations":[{"type":"put","key":"a","value":"","keep_ttl":"yes"}]}`, exitFailure, "must be true or false"},
		{"txn -", `{"operations":[{"type":"increment","key":"a","by":"2"}]}`, exitFailure, "must be a number"},
		{"txn -", `{"operations":[{"type":"put","key":"a","value":"","keep_ttl":true,"ttl":"1h"}]}`, exitFailure, "both"},
		{"put a 5 --if-version 5 --keep-ttl=false", "", exitSuccess, "cursor 6"},
		{"get a", "", exitSuccess, shownWithoutTTL},
	} {
		require.Contains(t, shell.runCommand(step.commandLine, step.input, step.status), step.expected, step.commandLine)
	}
}

func TestRestoreSuspendsKeysWithATTL(t *testing.T) {
	original, backupPath := startTestShell(t), filepath.Join(t.TempDir(), "backup")
	for _, commandLine := range []string{"put short admin --ttl 1h", "put long deny --ttl 720h", "put permanent allow", "backup " + backupPath} {
		original.runCommand(commandLine, "", exitSuccess)
	}
	restored := startRestoredShell(t, backupPath)
	restored.runCommand("get permanent", "", exitSuccess)
	require.Contains(t, restored.runCommand("get long", "", exitFailure), "admin resume-ttls")
	require.Contains(t, restored.runCommand("put new admin --ttl 1h", "", exitRefused), "admin resume-ttls")

	restored.runCommand("admin resume-ttls", "", exitUsage)
	restored.runCommand("admin resume-ttls --outage 24h", "", exitSuccess)
	restored.runCommand("get short --linearizable", "", exitNotFound)
	require.Contains(t, restored.runCommand("get long --linearizable", "", exitSuccess), "remaining TTL 695h")
}
