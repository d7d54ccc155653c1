package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/kv"
)

func formatRecords(firstNumber, count int, value string) string {
	var lines strings.Builder
	for number := range count {
		fmt.Fprintf(&lines, `{"key":"policy/%05d","value":%q}`+"\n", firstNumber+number, value)
	}
	return lines.String()
}

func TestAtomicImportIsOneWriteThatRevertUndoes(t *testing.T) {
	shell := startTestShell(t)
	const keyCount = 2 * kv.MaxOperationCount
	require.Equal(t, `{"outcome":"saved","cursor":2,"records":2000}`+"\n", shell.runCommand("import - --atomic -o json", formatRecords(0, keyCount, "good"), exitSuccess))
	export := shell.exportPolicies()
	require.Contains(t, shell.runCommand("import - --atomic", formatRecords(1, keyCount, "bad"), exitSuccess), "up to cursor 3")

	difference := shell.runCommand("revert policy/ --to-cursor 2 --dry-run", "", exitSuccess)
	require.Equal(t, keyCount, strings.Count(difference, "\n"))
	require.True(t, strings.HasPrefix(difference, "put\tpolicy/00001\tgood\n") && strings.HasSuffix(difference, "\ndelete\tpolicy/02000\n"))
	require.Equal(t, `{"type":"put","key":"policy/00001","value":"good"}`+"\n", shell.runCommand("revert policy/00001 --to-cursor 2 --dry-run -o json", "", exitSuccess))
	require.Equal(t, `{"outcome":"saved","cursor":4,"base_cursor":3,"put_count":1999,"delete_count":1,"saved_count":2000,"in_parts":false}`+"\n",
		shell.runCommand("revert policy/ --to-cursor 2 -o json", "", exitSuccess))
	require.Equal(t, export, shell.exportPolicies())
	require.Equal(t, "no key differs\n", shell.runCommand("revert policy/ --to-cursor 2 --dry-run", "", exitSuccess))

	require.Contains(t, shell.runCommand("import - --atomic", formatRecords(0, kv.MaxPushOperationCount+1, "x"), exitRefused), "with 10001 records, exceeds the limit")
	require.Contains(t, shell.runCommand("import - --atomic", formatRecords(0, 6, strings.Repeat("x", kv.MaxValueSize)), exitRefused), "exceeds the limit")
	require.Contains(t, shell.runCommand("import - --atomic", formatRecords(0, 2, "x")+"{", exitFailure), "nothing was imported")
	require.Contains(t, shell.runCommand("revert policy/", "", exitUsage), "--to-cursor is missing")
	require.Contains(t, shell.runCommand("revert policy/ --to-cursor 9", "", exitFailure), "to_cursor is 9, expected 1 to 4")
	require.Equal(t, export, shell.exportPolicies())
}

func TestRevertBeyondOnePushNeedsTheFlagAndRestoresEveryKey(t *testing.T) {
	shell := startTestShell(t)
	const keyCount = kv.MaxPushOperationCount
	goodValue := strings.Repeat("g", 200) // The changes need several pages.
	shell.runCommand("import - --atomic", formatRecords(0, keyCount, goodValue), exitSuccess)
	export := shell.exportPolicies()
	shell.runCommand("delete policy/0000 --prefix", "", exitSuccess)
	shell.runCommand("import -", formatRecords(1, keyCount+10, "bad"), exitSuccess)
	// The last page has a delete for each of these keys, which their first change overrides.
	shell.runCommand("delete policy/0002 --prefix", "", exitSuccess)
	shell.runCommand("import -", formatRecords(20, 1, goodValue)+formatRecords(21, 1, "bad"), exitSuccess)

	require.Contains(t, shell.runCommand("revert policy/ --to-cursor 2", "", exitRefused), "the change of 10010 keys exceeds one atomic push")
	require.Contains(t, shell.runCommand("revert policy/ --to-cursor 2 --dry-run", "", exitSuccess), "pass --in-parts")
	require.Contains(t, shell.runCommand("revert policy/ --to-cursor 2 --in-parts --wait-fleet", "", exitSuccess), "9999 put and 11 deleted in parts")
	require.True(t, export == shell.exportPolicies())
	require.Contains(t, shell.runCommand("revert policy/ --to-cursor 2 --in-parts", "", exitSuccess), "no key differs")
}

// K691: the key is absent, as the change at the cursor left it, but a later delete has the same result.
func TestRevertOfOneCursorKeepsALaterDeleteOfARecreatedKey(t *testing.T) {
	shell := startTestShell(t)
	for _, command := range []string{"put p/a/1 old", "put p/a/2 old", "put p/b old", "delete p/ --prefix", "put p/a/2 new", "delete p/a/2"} {
		shell.runCommand(command, "", exitSuccess)
	}
	require.Contains(t, shell.runCommand("revert p/ --cursor 5", "", exitRefused), `refused: "p/a/2" changed again after cursor 5`)
	require.Contains(t, shell.runCommand("revert p/a/2 --cursor 5", "", exitRefused), `refused: "p/a/2" changed again after cursor 5`)
	shell.runCommand("revert p/ --cursor 5 --skip-changed", "", exitSuccess)
	require.Equal(t, map[string]string{"p/a/1": "old", "p/b": "old"}, shell.readValues())

	shell.runCommand("delete p/b", "", exitSuccess)
	require.Contains(t, shell.runCommand("revert p/ --cursor 9", "", exitSuccess), "1 put and 0 deleted")
}

func TestRevertOfOneCursorKeepsLaterChanges(t *testing.T) {
	shell := startTestShell(t)
	submitOperations := func(operations ...string) {
		for i, operation := range operations {
			key, value, isPut := strings.Cut(operation, "=")
			operations[i] = fmt.Sprintf(`{"type":"delete","key":"p/%s"}`, key)
			if isPut {
				operations[i] = fmt.Sprintf(`{"type":"put","key":"p/%s","value":%q}`, key, value)
			}
		}
		shell.runCommand("txn -", `{"operations":[`+strings.Join(operations, ",")+`]}`, exitSuccess)
	}
	submitOperations("edited=1", "deleted=1", "edited-again=1", "deleted-later=1", "recreated=1", "repaired=1")
	submitOperations("edited=2", "deleted", "added=2", "edited-again=2", "deleted-later=2", "recreated", "repaired=2")
	submitOperations("unrelated=3", "edited-again=3", "deleted-later", "recreated=3", "repaired=1")

	require.Contains(t, shell.runCommand("revert p/ --cursor 3", "", exitRefused), `"p/deleted-later", "p/edited-again", "p/recreated" changed again after cursor 3`)
	require.Contains(t, shell.runCommand("revert p/ --cursor 3 --skip-changed", "", exitSuccess), "saved at cursor 5\nskipping")
	require.Equal(t, map[string]string{"p/deleted": "1", "p/edited": "1", "p/edited-again": "3", "p/recreated": "3", "p/repaired": "1", "p/unrelated": "3"}, shell.readValues())
	require.Contains(t, shell.runCommand("revert p/ --cursor 3 --skip-changed", "", exitSuccess), "no key differs at cursor 5")
	require.Contains(t, shell.runCommand("revert p/ --cursor 6", "", exitFailure), "the newest cursor is 5")
	require.Contains(t, shell.runCommand("revert p/ --cursor 1", "", exitUsage), "expected at least 2")
}

// exportPolicies omits standard error, which has a note if the node was stale for a moment.
func (s testShell) exportPolicies() string {
	s.t.Helper()
	var stdout, stderr strings.Builder
	require.Equal(s.t, exitSuccess, Run(s.buildArguments("export policy/"), strings.NewReader(""), &stdout, &stderr), stderr.String())
	return stdout.String()
}
