package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/kv"
)

func writeTree(t *testing.T, files map[string]string) string {
	directory := t.TempDir()
	for name, content := range files {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	return directory
}

func (s testShell) readValues() map[string]string {
	var list struct{ Records []struct{ Key, Value string } }
	require.NoError(s.t, json.Unmarshal([]byte(s.runCommand("list --linearizable -o json", "", exitSuccess)), &list))
	values := map[string]string{}
	for _, record := range list.Records {
		values[record.Key] = record.Value
	}
	return values
}

func TestApplyWritesOnlyWhatDiffShows(t *testing.T) {
	shell := startTestShell(t)
	first := writeTree(t, map[string]string{"same": "1", "edited": "a\nb\n", "removed": "1\n", "team/café rules": "", ".git/config": "x", "same~": "x"})
	require.Equal(t, "saved at cursor 2\nignoring \"same~\"; --include selects such files\n4 put and 0 deleted in one write; cursor 1 has the state before this run\n",
		shell.runCommand("apply --prefix p/ "+first, "", exitSuccess))
	require.Contains(t, shell.runCommand("apply --prefix p/ --wait-fleet "+first, "", exitSuccess), "no key differs at cursor 2\n3 of 3 nodes confirmed cursor 2")
	shell.runCommand("put p/.hidden 1", "", exitSuccess)
	shell.runCommand("put p-old/a 1", "", exitSuccess)

	second := " --prefix p/ " + writeTree(t, map[string]string{"same": "1", "edited": "a\n\x1b[2J\n", "added": "\x00", "team/café rules": ""})
	require.Equal(t, `--- /dev/null
+++ p/added
binary value of 1 bytes, previously 0
--- p/edited	version 2
+++ p/edited
@@ -1,2 +1,2 @@
 a
-b
+"\x1b[2J"
--- p/removed	version 2
+++ /dev/null
@@ -1 +0,0 @@
-1
keeping "p/.hidden", because --prune spares ignored names
2 to put and 1 to delete, at cursor 4
`, shell.runCommand("diff --prune"+second, "", exitSuccess))
	require.Contains(t, shell.runCommand("diff --prune -o json"+second, "", exitSuccess), `{"type":"delete","key":"p/removed","previous":{"key":"p/removed","value":"1\n","version":2}}`)
	require.Contains(t, shell.runCommand("apply --prune --dry-run"+second, "", exitSuccess), "\ndelete\tp/removed\n")
	require.Contains(t, shell.runCommand("apply -o json"+second, "", exitSuccess),
		`{"outcome":"saved","cursor":5,"base_cursor":4,"put_count":2,"delete_count":0,"saved_count":2,"in_parts":false}`+"\n"+`no file for "p/.hidden", "p/removed"`)
	require.Regexp(t, `^{"outcome":"saved","cursor":6,"confirmed_count":3,.*"base_cursor":5,`, shell.runCommand("apply --prune --wait-fleet -o json"+second, "", exitSuccess))
	require.Equal(t, map[string]string{"p/same": "1", "p/edited": "a\n\x1b[2J\n", "p/added": "\x00", "p/team/café rules": "", "p/.hidden": "1", "p-old/a": "1"}, shell.readValues())

	shell.runCommand("put p/same 1 --ttl 1h", "", exitSuccess)
	require.Contains(t, shell.runCommand("apply --dry-run"+second, "", exitSuccess), `a file makes "p/same" permanent`)
	require.Contains(t, shell.runCommand("apply"+second, "", exitSuccess), "1 put and 0 deleted")
	require.NotContains(t, shell.runCommand("get p/same --linearizable", "", exitSuccess), "TTL")
}

func TestApplyRefusesAMistakeBeforeItWrites(t *testing.T) {
	shell := startTestShell(t)
	shell.runCommand("import -", formatRecords(0, 4, "1"), exitSuccess)
	shell.runCommand("admin schema set checked/ "+writeTree(t, map[string]string{"schema": `{"type":"string"}`})+"/schema", "", exitSuccess)
	checkedFiles := map[string]string{"y": `{"allow": [web`, "z": "1"}
	for i := range 6 {
		checkedFiles[fmt.Sprint(i)] = `"` + strings.Repeat("x", kv.MaxValueSize-2) + `"`
	}
	values, emptyDirectory := shell.readValues(), t.TempDir()
	for _, step := range []struct {
		arguments string
		status    int
		expected  string
	}{
		{"--prefix policy/ --prune " + emptyDirectory, exitRefused, "would delete 4 of the 4 keys"},
		{"--prefix policy/ --prune " + writeTree(t, map[string]string{"00000": "2", "a": "", "b": "", "c": ""}), exitRefused, "would delete 3 of the 4 keys"},
		{"--prefix policy/ --prune --dry-run " + emptyDirectory, exitSuccess, "pass --allow-mass-delete"},
		{"--prefix policy/ --prune " + emptyDirectory + "/absent", exitFailure, "no such file or directory; nothing was changed"},
		{"--prefix checked/ --in-parts " + writeTree(t, checkedFiles), exitRefused, `a schema also refuses "checked/z"; nothing was changed`},
		{"--prefix policy " + emptyDirectory, exitUsage, `expected a trailing slash, as in "policy/"`},
		{emptyDirectory, exitUsage, "--prefix is missing"},
		{"--prefix policy/ --include [ " + emptyDirectory, exitUsage, `pattern is "["`},
		{"--prefix policy/ " + writeTree(t, map[string]string{"a": "", "large": strings.Repeat("x", kv.MaxValueSize+1)}), exitFailure, "large\" has 1048577 bytes"},
		{"--prefix policy/ --fleet-regions nowhere " + writeTree(t, map[string]string{"a": ""}), exitRefused, "nowhere"},
	} {
		require.Contains(t, shell.runCommand("apply "+step.arguments, "", step.status), step.expected)
	}
	require.Equal(t, values, shell.readValues())
	shell.runCommand("apply --prefix policy/ --prune "+writeTree(t, map[string]string{"00000": "1", "00001": "1"}), "", exitSuccess)
	shell.runCommand("apply --prefix policy/ --prune --allow-mass-delete "+emptyDirectory, "", exitSuccess)
	require.Empty(t, shell.readValues())
}

func TestApplyIsAtomicIfItFitsOnePushAndOtherwiseNeedsTheFlag(t *testing.T) {
	shell := startTestShell(t)
	smallFiles, largeFiles := map[string]string{}, map[string]string{}
	for i := range kv.MaxOperationCount + 1 {
		smallFiles[fmt.Sprint(i)] = "1"
	}
	for i := range 6 {
		largeFiles[fmt.Sprint(i)] = strings.Repeat("x", kv.MaxValueSize)
	}
	require.Contains(t, shell.runCommand("apply --prefix p/ --in-parts "+writeTree(t, smallFiles), "", exitSuccess), "saved at cursor 2\n1001 put and 0 deleted in one write")
	arguments := " --prefix p/ --prune --allow-mass-delete " + writeTree(t, largeFiles)
	require.Contains(t, shell.runCommand("apply"+arguments, "", exitRefused), "pass --in-parts")
	require.Contains(t, shell.runCommand("apply --in-parts"+arguments, "", exitSuccess), "6 put and 995 deleted in parts; cursor 2 has")
	require.Contains(t, shell.runCommand("apply"+arguments, "", exitSuccess), "no key differs")
}
