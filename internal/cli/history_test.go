package cli

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/node/voternode"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
)

func maskTimes(text string) string {
	return regexp.MustCompile(`\d{4}-\d\d-\d\dT[\d:.]+Z`).ReplaceAllString(text, "TIME")
}

// getTestAuthor returns the author of the changes of a testShell.
func getTestAuthor() string {
	if testtls.Current == nil {
		return ""
	}
	return "test"
}

func TestHistoryPrintsChangesNewestFirstUntilTheyArePurged(t *testing.T) {
	shell := startTestShell(t)
	for _, commandLine := range []string{"put a/1 old", "put a/1 new", "put a/2 other", "put b unrelated", "delete a/1"} {
		shell.runCommand(commandLine, "", exitSuccess)
	}
	suffix := `,"author":"` + getTestAuthor() + `","time":"TIME"}` + "\n"
	require.Equal(t, `{"type":"delete","key":"a/1","version":6,"cursor":6`+suffix+
		`{"type":"put","key":"a/1","value":"new","version":3,"cursor":3`+suffix+
		`{"type":"put","key":"a/1","value":"old","version":2,"cursor":2`+suffix,
		maskTimes(shell.runCommand("history a/1 -o json", "", exitSuccess)))

	listCursors := func(commandLine string) string {
		return strings.Join(regexp.MustCompile(`(?m)^\d+`).FindAllString(shell.runCommand(commandLine, "", exitSuccess), -1), " ")
	}
	for commandLine, expected := range map[string]string{
		"history a/":                    "",
		"history a/ --prefix":           "6 4 3 2",
		"history a/ --prefix --limit 3": "6 4 3",
		"history a/ --prefix --from-cursor 2 --to-cursor 5": "4 3",
		"history a/1 --since 1h":                            "6 3 2",
		"history a/1 --until 1h":                            "",
		"history a/1 --until 1960-01-01T00:00:00Z":          "",
		"history a/1 --since 9999-01-01T00:00:00+02:00":     "",
	} {
		require.Equal(t, expected, listCursors(commandLine), commandLine)
	}
	require.Regexp(t, "^5\tTIME\t(test|-)\tput\tb\tunrelated\n$", maskTimes(shell.runCommand("history b", "", exitSuccess)))
	shownTime := strings.Fields(shell.runCommand("history b", "", exitSuccess))[1]
	require.Equal(t, "5", listCursors("history b --since "+shownTime+" --until "+shownTime), "K1140")
	require.Contains(t, shell.runCommand("history a --since yesterday", "", exitUsage), "--since")
	require.Contains(t, shell.runCommand("history a --to-cursor 0", "", exitUsage), "--to-cursor is 0")

	require.Equal(t, `{"purged_cursor":6}`+"\n", shell.runCommand("admin purge-history -o json", "", exitSuccess))
	shell.runCommand("put a/1 later", "", exitSuccess)
	testnode.WaitUntil(t, "the history is purged", func() bool { return listCursors("history a/1") == "7" })
	require.Contains(t, shell.runCommand("history a/1", "", exitSuccess), "no voter that answered has the changes at cursor 6")
}

func TestVoterWithoutSpaceForItsArchiveSaysSo(t *testing.T) {
	t.Parallel()
	cluster, err := testcluster.NewCluster(t.TempDir())
	require.NoError(t, err)
	shell := newTestShell(t, cluster)
	for _, settings := range cluster.Voters {
		require.NoError(t, voternode.FormatVoter(settings))
	}
	cluster.Voters[0].History.MinFreeBytes = 1 << 60
	require.NoError(t, cluster.Start())
	shell.endpoint = cluster.Endpoints[0]
	shell.runCommand("put a 1", "", exitSuccess)
	require.Contains(t, shell.runCommand("history a", "", exitSuccess), "\tput\ta\t1\n", "another voter has the change")
	testnode.WaitUntil(t, "the status warns", func() bool {
		return strings.Contains(shell.runCommand("status", "", exitSuccess), "keeps less history")
	})
}
