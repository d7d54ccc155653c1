package cli

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const repositoryRoot = "../.."

// readFiles maps the path of each file with one of extensions, under roots, to its text.
func readFiles(t *testing.T, roots []string, extensions ...string) map[string]string {
	texts := map[string]string{}
	for _, root := range roots {
		require.NoError(t, filepath.WalkDir(filepath.Join(repositoryRoot, root), func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !slices.Contains(extensions, filepath.Ext(path)) {
				return err
			}
			data, err := os.ReadFile(path)
			texts[path] = string(data)
			return err
		}))
	}
	require.NotEmpty(t, texts)
	return texts
}

// visitManual calls visit with the groups of each match of pattern in the manual.
func visitManual(t *testing.T, pattern string, visit func(page string, groups []string)) {
	matchCount := 0
	for page, text := range readFiles(t, []string{"README.md", "CONTRIBUTING.md", "docs"}, ".md") {
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(strings.ReplaceAll(text, "\\\n", " "), -1) {
			matchCount++
			visit(page, match[1:])
		}
	}
	require.Positive(t, matchCount)
}

func TestManualShowsOnlyExistingCommandsAndFlags(t *testing.T) {
	visitManual(t, "(?m)(?:^ *|\\$ |`|bin/)tidemark ([a-z][^`|#&>\n]*)", func(page string, groups []string) {
		words := strings.Fields(groups[0])
		command, arguments, err := newRootCommand().Find(words)
		if !assert.NoError(t, err, "%s: %s", page, groups[0]) {
			return
		}
		if command.HasSubCommands() && len(arguments) > 0 {
			assert.NotRegexp(t, "^[a-z]", arguments[0], "%s: %s", page, groups[0])
		}
		command.InitDefaultHelpFlag()
		for _, flag := range regexp.MustCompile(` --([a-z-]+)`).FindAllStringSubmatch(groups[0], -1) {
			assert.NotNil(t, command.Flag(flag[1]), "%s: %s has no flag %s", page, command.CommandPath(), flag[1])
		}
	})
}

func TestManualNamesOnlyExistingSettingsAndFields(t *testing.T) {
	var source strings.Builder
	for path, text := range readFiles(t, []string{"api", "client", "internal"}, ".go") {
		if !strings.Contains(path, "/testing/") && !strings.HasSuffix(path, "_test.go") {
			source.WriteString(strings.ToLower(text))
		}
	}
	// These pages describe etcd or the test tools. The names of these metrics are composed when a node starts.
	otherPages, metricNames := []string{"etcd.md", "performance.md", "dev-cluster.md"}, regexp.MustCompile("^(tidemark|transport|admission)_")
	visitManual(t, "`([a-z][a-z0-9]*(?:_[a-z0-9]+)+)`", func(page string, groups []string) {
		if !slices.Contains(otherPages, filepath.Base(page)) && !metricNames.MatchString(groups[0]) {
			assert.True(t, strings.Contains(source.String(), groups[0]), "%s names %s", page, groups[0])
		}
	})
}
